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
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-workers-{{ $name }}
spec:
  {{- if not $autoscales }}
  replicas: {{ $pool.replicas }}
  {{- else }}
  {{- /* Kubernetes sets `replicas` to 1 when an upgrade leaves it out, so the present number is given again. */}}
  {{- with lookup "apps/v1" "Deployment" $.Release.Namespace (print $.Release.Name "-workers-" $name) }}
  replicas: {{ .spec.replicas | int }}
  {{- end }}
  {{- end }}
  strategy:
    # One may be missing, so that an upgrade ends even if no machine has room for more.
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 1}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{ include "holdfast.podLabels" (list $ $labels) }}
      annotations: {{ toJson $.Values.podAnnotations }}
    spec:
      # It holds everywhere, and only replaces the scheduler's default. That spreads pods over machines, which would
      # outweigh the preference for spot.
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/os
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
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
  # These two govern the step to and from no workers.
  pollingInterval: 15
  cooldownPeriod: 60
  triggers:
    - type: prometheus
      metricType: AverageValue
      metadata:
        serverAddress: {{ $.Values.monitoring.prometheus | quote }}
        query: max(max_over_time(holdfast_wanted_cores{namespace={{ quote $.Release.Namespace }}}[30s])) * {{ $pool.share }}
        threshold: {{ quote $pool.cores }}
        # No figure is not the same as no load.
        ignoreNullValues: "false"
  advanced:
    horizontalPodAutoscalerConfig:
      # The metric is smoothed already, and the idlest workers go first. So the fleet follows it in one step.
      behavior:
        scaleUp:
          stabilizationWindowSeconds: 0
          policies:
            - {type: Pods, value: {{ $pool.maxReplicas }}, periodSeconds: 15}
        scaleDown:
          stabilizationWindowSeconds: 60
          policies:
            - {type: Percent, value: 100, periodSeconds: 15}
{{- end }}
{{- end }}
{{- end }}
