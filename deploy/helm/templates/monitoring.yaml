{{- if .Values.monitoring.operator }}
{{- range $name, $components := dict "" (list "coordinator" "stable-coordinator") "-workers" (list "worker") }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $.Release.Name }}{{ $name }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {{- include "holdfast.labels" (list $ "") | nindent 6 }}
    matchExpressions:
      - {key: app.kubernetes.io/component, operator: In, values: {{ toJson $components }}}
  podMetricsEndpoints:
    - port: https
      scheme: https
      {{- if not $name }}
      # The fleet grows no sooner than its coordinators are scraped.
      interval: 10s
      {{- end }}
      authorization:
        credentials: {name: {{ $.Values.monitoring.tokenSecret }}, key: token}
      tlsConfig:
        serverName: {{ index $.Values.settings "tls-name" }}
        ca:
          secret: {name: {{ $.Values.secrets.tls }}, key: ca.crt}
{{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec: {{- .Files.Get "alerts.yaml" | nindent 2 }}
{{- end }}
{{- with .Values.monitoring.dashboardLabels }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-dashboard
  labels: {{ toJson . }}
data:
  holdfast.json: {{ $.Files.Get "dashboard.json" | toJson }}
{{- end }}
