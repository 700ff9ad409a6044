{{- if .Values.serviceAccount.create }}
# It has no rights in Kubernetes. It is there for a cloud to attach a role to.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "holdfast.serviceAccount" . }}
  annotations: {{ toJson .Values.serviceAccount.annotations }}
{{- end }}
