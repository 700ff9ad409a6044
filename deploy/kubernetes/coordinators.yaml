# The owners of queries. On SIGTERM one hands its queries to the others; if it vanishes, they take them.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: holdfast-coordinators
spec:
  replicas: 6
  strategy:
    rollingUpdate: {maxSurge: 2, maxUnavailable: 0}
  selector:
    matchLabels: {app: holdfast, role: coordinator}
  template:
    metadata:
      labels: {app: holdfast, role: coordinator}
    spec:
      nodeSelector: {holdfast/capacity: spot}
      tolerations:
        - {key: holdfast/capacity, value: spot, effect: NoSchedule}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: holdfast, role: coordinator}}
      terminationGracePeriodSeconds: 30
      # They would set HOLDFAST_PORT and others, which the binary reads as its own settings.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: holdfast
          image: holdfast
          args: [coordinator, --config, /etc/holdfast/holdfast.toml, --listen, "$(POD_IP):8080"]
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
