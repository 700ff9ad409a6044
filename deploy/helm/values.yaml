# docs/kubernetes.md has the steps. Any option of docs/settings.md can go under a `settings` here, without its dashes.

image:
  # Required: where you have pushed the image of deploy/Dockerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Required: s3://BUCKET/PREFIX. It belongs to this release's ledger alone. If you move either,
# run `holdfast adopt` before the coordinators start (docs/restore.md).
store: ""
# The catalog `holdfast`: s3://BUCKET/PREFIX, or the URL of an Iceberg REST catalog. Set this, `catalogs` or both.
tables: ""
# Each catalog's URL by its name, as in docs/catalogs.md.
catalogs: {}
# etcd://HOST:PORT,... for an etcd of your own. If it is empty, the chart runs one.
ledger: ""

# The text of the access rules (docs/access-rules.md). Without any, every user reads and only admins write.
access: ""
# The text of the limits for queries (docs/sharing.md).
limits: ""

# The names of secrets that you have made.
secrets:
  # HOLDFAST_CLUSTER_SECRET, and any AWS_* variables.
  environment: holdfast-environment
  # users.toml
  users: holdfast-users
  # tls.crt, tls.key and ca.crt. The certificate must bear `tls-name`, and the name that clients use.
  tls: holdfast-tls

serviceAccount:
  create: true
  # The default is the release's name.
  name: ""
  # To give the nodes a role in the cloud in place of keys, such as eks.amazonaws.com/role-arn.
  annotations: {}

# aws, gcp, azure or none. Nodes ask its metadata service for notices and for their zone. If it is empty, EKS and GKE
# are recognized by Kubernetes' version, and any other counts as none.
cloud: ""

# The seconds that SIGTERM stands for. Keep it below the time that a pod has on a machine that is being reclaimed. The
# default is 100 on aws and 25 on azure. Elsewhere it is 13, since GKE leaves a pod only 15.
noticeSeconds: null

# For every node.
settings:
  tls-name: nodes.holdfast.internal

# For every node, in Kubernetes' own form. They can bring a catalog's credentials, or a certificate authority.
extraVolumes: []
extraVolumeMounts: []
podAnnotations: {}
# For etcd's pods too, which read the store. Azure's Workload Identity needs azure.workload.identity/use: "true".
podLabels: {}

# Where etcd and the stable coordinators run: machines that are never reclaimed.
stable:
  nodeSelector: {holdfast/capacity: stable}
  tolerations: []

# Where the other coordinators and the workers run.
spot:
  nodeSelector: {holdfast/capacity: spot}
  tolerations:
    - {key: holdfast/capacity, value: spot, effect: NoSchedule}
  # A pod for which no spot machine has room runs on one with holdfast/capacity=on-demand. With false it waits.
  fallBackToOnDemand: true

coordinators:
  # These serve clients, and give queries to the others to own.
  stableReplicas: 3
  spotReplicas: 2
  cores: 4
  memoryGiB: 8
  settings: {}

workers:
  # Each worker sets its own pod's deletion cost, so that the idlest go first, and deletes that pod to return from an
  # on-demand machine to spot. It takes a ClusterRole to read nodes, and a ValidatingAdmissionPolicy that confines each
  # worker to its own pod. Set it to false if you may install neither. Kubernetes then picks which workers go.
  manageOwnPod: true
  # A pool is machines that tend to be reclaimed together: one instance type in one zone. Each may override any of
  # `defaults`. To do without the pool `spot`, set it to null.
  pools:
    spot: {}
  defaults:
    # Added to that of `spot`.
    nodeSelector: {}
    cores: 8
    # The container's limit. The worker gets nine tenths, because the limit also counts the kernel's buffers.
    memoryGiB: 31
    diskGiB: 200
    replicas: 4
    # Above `replicas`, which may be 0, KEDA moves between the two, following holdfast_wanted_cores in
    # `monitoring.prometheus`. That pays only for the workers that the load needs (docs/scale.md). Off because it needs
    # KEDA and Prometheus. Turn it on if the load varies. See journal/wanted-workers.md.
    maxReplicas: 0
    # This pool's part of the wanted cores, if there are several pools.
    share: 1
    settings: {}

etcd:
  image: quay.io/coreos/etcd:v3.6.18
  replicas: 3
  diskGiB: 20
  storageClass: ""
  # A member that has lost its disk has forgotten its votes, so none starts with an empty one unless you say so here.
  # True for the first installation only.
  # It gains a first start and nothing to measure. Left on, it can lose confirmed writes. See journal/packaging.md.
  bootstrap: false
  # The number of one that you have removed from the cluster and added again.
  replace: null
  # A member whose disk is older than the store waits for one that is not. If none is left, this lets them start, for
  # `holdfast adopt --accept-loss`. Left on, it can lose confirmed writes. See journal/old-disks.md.
  acceptOldDisks: false

service:
  type: ClusterIP
  annotations: {}

ingress:
  # The name that clients use. If it is empty, there is no Ingress.
  host: ""
  className: ""
  # The secret with the certificate that clients see. The default is `secrets.tls`.
  tlsSecret: ""
  # The controller must speak TLS to the coordinators, pass on large statements and headers, and leave a lost coordinator
  # quickly. Controllers other than these two need their own, after deploy/haproxy.cfg.
  annotations:
    # ingress-nginx makes no checks of its own, so a request that is under way on a lost machine waits for its client's timeout.
    nginx.ingress.kubernetes.io/backend-protocol: HTTPS
    nginx.ingress.kubernetes.io/proxy-body-size: "0"
    nginx.ingress.kubernetes.io/proxy-buffer-size: 128k
    nginx.ingress.kubernetes.io/proxy-connect-timeout: "1"
    nginx.ingress.kubernetes.io/proxy-next-upstream: error timeout
    # HAProxy's controller gets the rules of deploy/haproxy.cfg.
    haproxy.org/server-ssl: "true"
    haproxy.org/check: "true"
    haproxy.org/check-interval: 200ms
    haproxy.org/backend-config-snippet: |
      timeout connect 300ms
      timeout check 400ms
      option http-buffer-request
      option redispatch 1
      retry-on conn-failure empty-response
      http-request disable-l7-retry unless { method GET HEAD DELETE } { path_beg /v1/ /oauth2/token/ } || { method POST } { path /v1/statement }
      option httpchk
      http-check send meth GET uri /v1/ready
      http-check expect status 200 error-status L7OKC
      default-server inter 200ms fastinter 50ms fall 2 rise 2 on-marked-down shutdown-sessions

monitoring:
  # Its pods may reach the nodes.
  namespace: monitoring
  # Where KEDA asks for metrics.
  prometheus: http://prometheus-operated.monitoring:9090
  # Makes PodMonitors and a PrometheusRule, for the Prometheus operator.
  # They bring metrics and alerts, which is no gain to measure. Off because the chart cannot be installed with them
  # where that operator is missing. Turn it on where it runs. It has no journal entry of its own: journal/packaging.md
  # is on the chart.
  operator: false
  # By which your Prometheus selects them.
  labels: {}
  # With labels here, such as grafana_dashboard: "1", dashboard.json is put in a ConfigMap for Grafana's sidecar to find.
  dashboardLabels: {}
  # A secret with the key `token`: that of a user in users.toml. If the coordinators have `access` rules, give that user
  # `monitor = true`, or Prometheus gets 403 and KEDA has nothing to scale by.
  tokenSecret: holdfast-monitoring
