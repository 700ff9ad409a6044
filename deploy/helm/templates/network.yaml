# The front door. Clients reach only the stable coordinators, and workers learn of all the others from them.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "holdfast.labels" (list . "stable-coordinator") | nindent 4 }}
  ports:
    - {name: https, port: 8080, targetPort: https}
---
# Nothing outside the cluster has business with the other nodes, except whatever scrapes their metrics.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}-internal
spec:
  podSelector:
    matchLabels: {{- include "holdfast.labels" (list . "") | nindent 6 }}
    matchExpressions:
      - {key: app.kubernetes.io/component, operator: In, values: [coordinator, worker]}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {{- include "holdfast.labels" (list . "") | nindent 14 }}
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: {{ .Values.monitoring.namespace }}}
