{{- $own := .Values.coordinators.settings }}
{{- $catalogs := kindIs "string" $own.catalog | ternary (list $own.catalog) ($own.catalog | default list) }}
{{- range $name, $url := .Values.catalogs }}{{ $catalogs = append $catalogs (print $name "=" $url) }}{{ end }}
{{- if not (or .Values.tables $catalogs) }}{{ fail "set tables or catalogs" }}{{ end }}
{{- $shared := dict "catalog" $catalogs "tables" (.Values.tables | default list) }}
{{- range $name := list "access" "limits" }}
{{- if get $.Values $name }}{{ $shared = set $shared $name (printf "/etc/holdfast/rules/%s.toml" $name) }}{{ end }}
{{- end }}
{{- $most := 0 }}
{{- $autoscales := false }}
{{- range $overrides := .Values.workers.pools }}
{{- if not (kindIs "invalid" $overrides) }}
{{- $pool := mergeOverwrite (deepCopy $.Values.workers.defaults) $overrides }}
{{- $most = add $most (max $pool.replicas $pool.maxReplicas) }}
{{- $autoscales = or $autoscales (gt (int $pool.maxReplicas) (int $pool.replicas)) }}
{{- end }}
{{- end }}
{{- /* It also makes coordinators pack light load on few workers, which would only cost a fixed fleet its caches. */}}
{{- if $autoscales }}{{ $shared = set $shared "max-workers" (toString $most) }}{{ end }}
{{- range $isStable := list true false }}
{{- $component := $isStable | ternary "stable-coordinator" "coordinator" }}
{{- $labels := include "holdfast.labels" (list $ $component) }}
{{- $size := set (deepCopy $.Values.coordinators) "settings" (omit $own "catalog") }}
{{- $machines := $isStable | ternary $.Values.stable $.Values.spot }}
{{- $settings := dict
  "stable" $isStable
  "memory" (printf "%dMiB" (mulf $size.memoryGiB 1024 | int))
  "ledger" (include "holdfast.ledger" $) | merge (deepCopy $shared) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $component }}s
spec:
  {{- $replicas := $isStable | ternary $size.stableReplicas $size.spotReplicas | int }}
  replicas: {{ $replicas }}
  strategy:
    {{- if and $isStable (eq $replicas 1) }}
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
    {{- else }}
    # The machines may have no room for one more, so an old one goes without waiting for its successor.
    rollingUpdate: {maxSurge: {{ $isStable | ternary 0 1 }}, maxUnavailable: 1}
    {{- end }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{ include "holdfast.podLabels" (list $ $labels) }}
      annotations: {{ toJson $.Values.podAnnotations }}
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
