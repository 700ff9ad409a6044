{{- range $name, $overrides := .Values.workers.pools }}
{{- if not (kindIs "invalid" $overrides) }}
{{- $pool := mergeOverwrite (deepCopy $.Values.workers.defaults) $overrides }}
{{- $labels := print (include "holdfast.labels" (list $ "worker")) "\nholdfast/pool: " (quote $name) }}
{{- $machines := mergeOverwrite (deepCopy $.Values.spot) (pick $pool "nodeSelector" "tolerations") }}
{{- $autoscales := gt (int $pool.maxReplicas) (int $pool.replicas) }}
{{- $settings := dict
  "pool" $name
  "join" (printf "https://%s:8080" $.Release.Name)
  "data-dir" "/scratch"
  "cores" $pool.cores
  "memory" (printf "%dMiB" (mulf $pool.memoryGiB 1024 0.9 | int)) }}
{{- $cloud := include "holdfast.cloud" $ }}
{{- if ne $cloud "none" }}{{ $settings = set $settings "notice-source" $cloud }}{{ end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-workers-{{ $name }}
spec:
  {{- if not $autoscales }}
  replicas: {{ $pool.replicas }}
  {{- end }}
  strategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      {{- include "holdfast.node" (dict "root" $ "role" "worker" "machines" $machines "size" $pool "settings" $settings) | nindent 6 }}
{{- if $autoscales }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ $.Release.Name }}-workers-{{ $name }}
spec:
  scaleTargetRef: {name: {{ $.Release.Name }}-workers-{{ $name }}}
  minReplicaCount: {{ $pool.replicas }}
  maxReplicaCount: {{ $pool.maxReplicas }}
  triggers:
    - type: prometheus
      metricType: AverageValue
      metadata:
        serverAddress: {{ $.Values.monitoring.prometheus | quote }}
        query: max(max_over_time(holdfast_wanted_workers{namespace={{ quote $.Release.Namespace }}}[1m])) * {{ $pool.share }}
        threshold: "1"
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        # Every removal is a drain, so shrink gently.
        scaleDown:
          stabilizationWindowSeconds: 600
          policies:
            - {type: Percent, value: 5, periodSeconds: 60}
{{- end }}
{{- end }}
{{- end }}
