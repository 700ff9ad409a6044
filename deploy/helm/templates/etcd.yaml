{{- if not .Values.ledger }}
{{- $name := print .Release.Name "-etcd" }}
{{- $labels := include "holdfast.labels" (list . "etcd") }}
{{- $peers := list }}
{{- range splitList " " (include "holdfast.etcdPods" .) }}
{{- $peers = append $peers (printf "%s=http://%s.%s:2380" . . $name) }}
{{- end }}
# Apart from the pods' template, so that a change restarts no member.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
data:
  MAY_START_OLD: "{{ if .Values.etcd.acceptOldDisks }}{{ include "holdfast.etcdPods" . }}{{ end }}"
  {{- if .Values.etcd.bootstrap }}
  ETCD_INITIAL_CLUSTER_STATE: new
  MAY_START_EMPTY: {{ include "holdfast.etcdPods" . }}
  {{- else }}
  ETCD_INITIAL_CLUSTER_STATE: existing
  MAY_START_EMPTY: "{{ if not (kindIs "invalid" .Values.etcd.replace) }}{{ $name }}-{{ .Values.etcd.replace }}{{ end }}"
  {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  replicas: {{ .Values.etcd.replicas }}
  serviceName: {{ $name }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{ include "holdfast.podLabels" (list . $labels) }}
    spec:
      # With these, `check-disk` reaches the store as a node does.
      serviceAccountName: {{ include "holdfast.serviceAccount" . }}
      volumes: {{ toJson .Values.extraVolumes }}
      nodeSelector: {{ toJson .Values.stable.nodeSelector }}
      tolerations: {{ toJson .Values.stable.tolerations }}
      {{- include "holdfast.spread" (dict "labels" $labels "strict" true) | nindent 6 }}
      {{- include "holdfast.podSecurity" . | nindent 6 }}
      initContainers:
        # etcd's own image has no shell.
        - name: check-disk
          image: {{ include "holdfast.image" . }}
          command:
            - sh
            - -c
            - |
              test -d /var/lib/etcd/data/member && unchecked=$MAY_START_OLD || unchecked=$MAY_START_EMPTY
              case " $unchecked " in *" $POD_NAME "*) exit 0 ;; esac
              exec holdfast check-disk --etcd-data-dir=/var/lib/etcd/data "$@"
            - check-disk
          args:
            - --member=$(POD_NAME).{{ $name }}:2379
            - --ledger={{ include "holdfast.ledger" . }}
            - {{ print "--store=" (required "set store" .Values.store) | quote }}
          env: &env
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          envFrom:
            - configMapRef: {name: {{ $name }}}
            - secretRef: {name: {{ .Values.secrets.environment }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/etcd}
            {{- range .Values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
          {{ include "holdfast.containerSecurity" . }}
      containers:
        - name: etcd
          image: {{ .Values.etcd.image }}
          command: [etcd]
          args:
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/etcd/data
            - --pre-vote
            # etcd keeps so many transactions in memory, and a busy coordinator's are large.
            - --snapshot-count=5000
            # To etcd, 0.0.0.0 is every address of the pod, IPv6 included.
            - --listen-client-urls=http://0.0.0.0:2379
            - --listen-peer-urls=http://0.0.0.0:2380
            - --advertise-client-urls=http://$(POD_NAME).{{ $name }}:2379
            - --initial-advertise-peer-urls=http://$(POD_NAME).{{ $name }}:2380
            - --initial-cluster={{ join "," $peers }}
          env: *env
          envFrom:
            - configMapRef: {name: {{ $name }}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/etcd}
          {{ include "holdfast.containerSecurity" . }}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
          # No liveness probe: it would restart every member when there is no quorum.
          readinessProbe:
            httpGet: {path: /health, port: client, scheme: HTTP}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 4Gi}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.etcd.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.etcd.diskGiB }}Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  clusterIP: None
  # Members must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
# It has no TLS and no users, so this is all that guards it.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}
spec:
  podSelector:
    matchLabels: {{- $labels | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {{- include "holdfast.labels" (list . "") | nindent 14 }}
            matchExpressions:
              - {key: app.kubernetes.io/component, operator: In, values: [etcd, stable-coordinator, coordinator]}
{{- end }}
