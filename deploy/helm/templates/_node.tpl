{{/* The pod of a node. Takes the root, its role, the machines that it runs on, its size and its own settings. */}}
{{- define "holdfast.node" -}}
{{- $values := .root.Values -}}
{{- $isWorker := eq .role "worker" -}}
{{- $hasRules := and (not $isWorker) (or $values.access $values.limits) -}}
{{- $managesPod := and $isWorker $values.workers.manageOwnPod -}}
{{- $cloud := include "holdfast.cloud" .root -}}
{{- $byCloud := get (dict "aws" 100 "azure" 25) $cloud | default 13 -}}
{{- $noticeSeconds := kindIs "invalid" $values.noticeSeconds | ternary $byCloud $values.noticeSeconds -}}
{{- $common := dict
  "listen" "$(POD_IP):8080"
  "store" (required "set store" $values.store)
  "notice-seconds" $noticeSeconds
  "users" "/etc/holdfast/users/users.toml"
  "tls-cert" "/etc/holdfast/tls/tls.crt"
  "tls-key" "/etc/holdfast/tls/tls.key"
  "tls-ca" "/etc/holdfast/tls/ca.crt" -}}
{{- if ne $cloud "none" }}{{ $_ := set $common "notice-source" $cloud }}{{ end -}}
{{- if $managesPod -}}
{{- $_ := set $common "pod" (print .root.Release.Namespace "/$(POD_NAME)") -}}
{{- $_ := set $common "pod-credentials" "/var/run/secrets/kubernetes.io/serviceaccount" -}}
{{- end -}}
serviceAccountName: {{ include "holdfast.serviceAccount" .root }}
{{ include "holdfast.machines" .machines }}
terminationGracePeriodSeconds: {{ add $noticeSeconds 5 }}
{{ include "holdfast.podSecurity" .root }}
containers:
  - name: holdfast
    image: {{ include "holdfast.image" .root }}
    args:
      - {{ .role }}
      {{- include "holdfast.options" (mergeOverwrite $common $values.settings .settings .size.settings) | indent 6 }}
    env:
      - name: POD_IP
        valueFrom: {fieldRef: {fieldPath: status.podIP}}
      {{- if $managesPod }}
      - name: POD_NAME
        valueFrom: {fieldRef: {fieldPath: metadata.name}}
      {{- end }}
    envFrom:
      - secretRef: {name: {{ $values.secrets.environment }}}
    ports:
      - {name: https, containerPort: 8080}
    readinessProbe:
      {{- if $isWorker }}
      httpGet: {path: /v1/linked, port: https, scheme: HTTPS}
      periodSeconds: 2
      {{- else }}
      # It fails while a peer has the ledger or the store and this one has not. A restart would not help then.
      httpGet: {path: /v1/ready, port: https, scheme: HTTPS}
      periodSeconds: 1
      failureThreshold: 2
      {{- end }}
    livenessProbe:
      httpGet: {path: /v1/health, port: https, scheme: HTTPS}
      timeoutSeconds: 5
      failureThreshold: 6
    {{- if .settings.stable }}
    # Time for the Service to stop sending clients here, before the node starts to leave.
    lifecycle: {preStop: {sleep: {seconds: 4}}}
    {{- end }}
    resources:
      requests:
        cpu: {{ quote .size.cores }}
        memory: {{ .size.memoryGiB }}Gi
        {{- if $isWorker }}
        ephemeral-storage: {{ .size.diskGiB }}Gi
        {{- end }}
      limits: {memory: {{ .size.memoryGiB }}Gi}
    {{ include "holdfast.containerSecurity" . }}
    volumeMounts:
      - {name: users, mountPath: /etc/holdfast/users}
      - {name: tls, mountPath: /etc/holdfast/tls}
      - {name: scratch, mountPath: /scratch}
      {{- if $managesPod }}
      - {name: kubernetes, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
      {{- end }}
      {{- if $hasRules }}
      - {name: rules, mountPath: /etc/holdfast/rules}
      {{- end }}
      {{- range $values.extraVolumeMounts }}
      - {{ toJson . }}
      {{- end }}
volumes:
  - {name: users, secret: {secretName: {{ $values.secrets.users }}}}
  - {name: tls, secret: {secretName: {{ $values.secrets.tls }}}}
  - {name: scratch, emptyDir: {}}
  {{- if $managesPod }}
  - name: kubernetes
    projected:
      sources:
        - serviceAccountToken: {path: token}
        - configMap: {name: kube-root-ca.crt, items: [{key: ca.crt, path: ca.crt}]}
  {{- end }}
  {{- if $hasRules }}
  - {name: rules, configMap: {name: {{ .root.Release.Name }}-rules}}
  {{- end }}
  {{- range $values.extraVolumes }}
  - {{ toJson . }}
  {{- end }}
{{- end }}
