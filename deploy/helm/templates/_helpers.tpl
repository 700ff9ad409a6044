{{/* The labels of a component's pods. Takes the root and the component. */}}
{{- define "holdfast.labels" -}}
{{- $root := index . 0 -}}
app.kubernetes.io/name: holdfast
app.kubernetes.io/instance: {{ $root.Release.Name }}
{{- with index . 1 }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{/* A pod's labels: the user's, and those by which it is selected. Takes the root and the latter. */}}
{{- define "holdfast.podLabels" -}}
{{ merge (fromYaml (index . 1)) ((index . 0).Values.podLabels | default dict) | toJson }}
{{- end }}

{{/* Which machines a pod may run on. A selector can only demand spot, so it becomes an affinity that prefers it. */}}
{{- define "holdfast.machines" -}}
{{- $key := "holdfast/capacity" }}
{{- if and .fallBackToOnDemand (eq (get .nodeSelector $key | toString) "spot") -}}
nodeSelector: {{ omit .nodeSelector $key | toJson }}
tolerations: {{ dict "key" $key "value" "on-demand" "effect" "NoSchedule" | append .tolerations | toJson }}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions: [{key: {{ $key }}, operator: In, values: [spot, on-demand]}]
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        preference:
          matchExpressions: [{key: {{ $key }}, operator: In, values: [spot]}]
{{- else -}}
nodeSelector: {{ toJson .nodeSelector }}
tolerations: {{ toJson .tolerations }}
{{- end }}
{{- end }}

{{- define "holdfast.image" -}}
{{ required "set image.repository" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "holdfast.serviceAccount" -}}
{{ .Values.serviceAccount.name | default .Release.Name }}
{{- end }}

{{- define "holdfast.cloud" -}}
{{- $version := toString .Capabilities.KubeVersion.Version }}
{{- $found := contains "-eks" $version | ternary "aws" (contains "-gke" $version | ternary "gcp" "none") }}
{{- $cloud := .Values.cloud | default $found }}
{{- if not (has $cloud (list "aws" "gcp" "azure" "none")) }}{{ fail "cloud must be aws, gcp, azure or none" }}{{ end }}
{{- $cloud }}
{{- end }}

{{/* The names of etcd's pods, with spaces. */}}
{{- define "holdfast.etcdPods" -}}
{{- range $n := until (int .Values.etcd.replicas) }}{{ if $n }} {{ end }}{{ $.Release.Name }}-etcd-{{ $n }}{{ end }}
{{- end }}

{{- define "holdfast.ledger" -}}
{{- $members := list }}
{{- range splitList " " (include "holdfast.etcdPods" .) }}
{{- $members = append $members (printf "%s.%s-etcd:2379" . $.Release.Name) }}
{{- end }}
{{- .Values.ledger | default (print "etcd://" (join "," $members)) }}
{{- end }}

{{/* Settings as a command line. A list repeats its option, and JSON keeps a large number from becoming 1e+06.
     False leaves a switch out. But YAML also reads a bare `off` as false, and that is a value of `reuse`. */}}
{{- define "holdfast.options" -}}
{{- range $name, $setting := . }}
{{- range kindIs "slice" $setting | ternary $setting (list $setting) }}
{{- if kindIs "string" . }}
- {{ printf "--%s=%s" $name . | quote }}
{{- else if not (kindIs "bool" .) }}
- --{{ $name }}={{ toJson . }}
{{- else if . }}
- --{{ $name }}
{{- else if eq $name "reuse" }}
- --reuse=off
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{- define "holdfast.podSecurity" -}}
# They would set HOLDFAST_PORT, ETCD_PORT and others, which the programs read as their own settings.
enableServiceLinks: false
automountServiceAccountToken: false
securityContext:
  {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
{{- with .Values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- end }}

{{- define "holdfast.containerSecurity" -}}
securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
{{- end }}

{{/* Spreads a component evenly over machines and zones. Takes its labels, and whether machines are a must. */}}
{{- define "holdfast.spread" -}}
topologySpreadConstraints:
  {{- range $key, $strict := dict "kubernetes.io/hostname" .strict "topology.kubernetes.io/zone" false }}
  - topologyKey: {{ $key }}
    maxSkew: 1
    whenUnsatisfiable: {{ $strict | ternary "DoNotSchedule" "ScheduleAnyway" }}
    labelSelector:
      matchLabels: {{- $.labels | nindent 8 }}
  {{- end }}
{{- end }}
