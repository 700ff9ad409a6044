# On the machines that are never reclaimed, beside etcd. They serve clients, and give queries to the others to own.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: holdfast-stable-coordinators
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: holdfast, role: stable-coordinator}
  template:
    metadata:
      labels: {app: holdfast, role: stable-coordinator}
    spec:
      nodeSelector: {holdfast/capacity: stable}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: holdfast, role: stable-coordinator}}
      terminationGracePeriodSeconds: 30
      # They would set HOLDFAST_PORT and others, which the binary reads as its own settings.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: holdfast
          image: holdfast
          args: [coordinator, --stable, --config, /etc/holdfast/holdfast.toml, --listen, "$(POD_IP):8080"]
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          envFrom:
            - secretRef: {name: holdfast-environment}
          ports:
            - {name: https, containerPort: 8080}
          readinessProbe:
            httpGet: {path: /v1/health, port: https, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /v1/health, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          # Time for the Service to stop sending clients here, before the node starts to leave.
          lifecycle: {preStop: {sleep: {seconds: 4}}}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: settings, mountPath: /etc/holdfast/holdfast.toml, subPath: holdfast.toml}
            - {name: users, mountPath: /etc/holdfast/users}
            - {name: tls, mountPath: /etc/holdfast/tls}
      volumes:
        - {name: settings, configMap: {name: holdfast}}
        - {name: users, secret: {secretName: holdfast-users}}
        - {name: tls, secret: {secretName: holdfast-tls}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: holdfast-stable-coordinators
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: holdfast, role: stable-coordinator}
