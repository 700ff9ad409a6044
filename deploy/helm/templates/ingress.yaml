{{- with .Values.ingress }}
{{- if .host }}
{{- $ingress := . }}
{{- /* nginx would repeat a PUT that got no answer, which is not safe. So our API's submissions get an Ingress without repeats. */}}
{{- $noRepeats := merge (dict "nginx.ingress.kubernetes.io/proxy-next-upstream" "off") .annotations }}
{{- range list (list "" "/" .annotations) (list "-queries" "/v1/queries" $noRepeats) }}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ $.Release.Name }}{{ index . 0 }}
  annotations: {{ toJson (index . 2) }}
spec:
  {{- with $ingress.className }}
  ingressClassName: {{ quote . }}
  {{- end }}
  {{- /* One is enough for the host, and cert-manager would give each its own certificate. */}}
  {{- if not (index . 0) }}
  tls:
    - hosts: [{{ quote $ingress.host }}]
      secretName: {{ $ingress.tlsSecret | default $.Values.secrets.tls | quote }}
  {{- end }}
  rules:
    - host: {{ quote $ingress.host }}
      http:
        paths:
          - path: {{ index . 1 }}
            pathType: Prefix
            backend:
              service: {name: {{ $.Release.Name }}, port: {name: https}}
{{- end }}
{{- end }}
{{- end }}
