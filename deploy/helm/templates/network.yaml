# The front door. Clients reach only the stable coordinators, and workers learn of all the others from them.
{{- /* Kubernetes takes most of a minute to notice a lost machine, so a cloud's load balancer checks for itself. */}}
{{- $checks := dict
  "aws" (dict
    "service.beta.kubernetes.io/aws-load-balancer-healthcheck-protocol" "HTTPS"
    "service.beta.kubernetes.io/aws-load-balancer-healthcheck-path" "/v1/ready"
    "service.beta.kubernetes.io/aws-load-balancer-healthcheck-interval" "5"
    "service.beta.kubernetes.io/aws-load-balancer-healthcheck-timeout" "2"
    "service.beta.kubernetes.io/aws-load-balancer-healthcheck-unhealthy-threshold" "2")
  "azure" (dict
    "service.beta.kubernetes.io/azure-load-balancer-health-probe-protocol" "https"
    "service.beta.kubernetes.io/azure-load-balancer-health-probe-request-path" "/v1/ready"
    "service.beta.kubernetes.io/azure-load-balancer-health-probe-interval" "5"
    "service.beta.kubernetes.io/azure-load-balancer-health-probe-num-of-probe" "2") }}
{{- $annotations := deepCopy .Values.service.annotations }}
{{- if eq .Values.service.type "LoadBalancer" }}
{{- $annotations = merge $annotations (get $checks (include "holdfast.cloud" .) | default dict) }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson $annotations }}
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
