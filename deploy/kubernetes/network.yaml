# The front door. Clients reach only the stable coordinators, and workers learn of all the others from them.
apiVersion: v1
kind: Service
metadata:
  name: holdfast
spec:
  selector: {app: holdfast, role: stable-coordinator}
  ports:
    - {name: https, port: 8080, targetPort: https}
---
# Nothing outside the cluster has business with the other nodes, except whatever scrapes their metrics.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: holdfast-internal
spec:
  podSelector:
    matchLabels: {app: holdfast}
    matchExpressions:
      - {key: role, operator: NotIn, values: [stable-coordinator]}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector: {matchLabels: {app: holdfast}}
        - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: monitoring}}
