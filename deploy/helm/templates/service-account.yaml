{{- if .Values.serviceAccount.create }}
# A cloud can attach a role to it. Its only rights in Kubernetes are those of own-pod.yaml.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "holdfast.serviceAccount" . }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
{{- end }}
