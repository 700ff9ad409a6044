{{- range $isStable := list true false }}
{{- $component := $isStable | ternary "stable-coordinator" "coordinator" }}
{{- $labels := include "holdfast.labels" (list $ $component) }}
{{- $size := $.Values.coordinators }}
{{- $machines := $isStable | ternary $.Values.stable $.Values.spot }}
{{- $settings := dict
  "stable" $isStable
  "ledger" (include "holdfast.ledger" $)
  "tables" (required "set tables" $.Values.tables) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $component }}s
spec:
  replicas: {{ $isStable | ternary $size.stableReplicas $size.spotReplicas }}
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "holdfast.spread" (dict "labels" $labels "strict" $isStable) | nindent 6 }}
      {{- include "holdfast.node" (dict "root" $ "role" "coordinator" "machines" $machines "size" $size "settings" $settings) | nindent 6 }}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-stable-coordinators
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "holdfast.labels" (list . "stable-coordinator") | nindent 6 }}
