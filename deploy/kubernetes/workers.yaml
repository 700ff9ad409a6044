# One capacity pool. For another, copy this file, and change the names, the pool and the node selector.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: holdfast-workers
spec:
  strategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector:
    matchLabels: {app: holdfast, role: worker}
  template:
    metadata:
      labels: {app: holdfast, role: worker}
    spec:
      nodeSelector: {holdfast/capacity: spot}
      tolerations:
        - {key: holdfast/capacity, value: spot, effect: NoSchedule}
      terminationGracePeriodSeconds: 30
      # They would set HOLDFAST_PORT and others, which the binary reads as its own settings.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: holdfast
          image: holdfast
          args: [worker, --pool, spot, --config, /etc/holdfast/holdfast.toml, --listen, "$(POD_IP):8080"]
          env:
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          envFrom:
            - secretRef: {name: holdfast-environment}
          ports:
            - {name: https, containerPort: 8080}
          readinessProbe:
            httpGet: {path: /v1/linked, port: https, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /v1/health, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: {cpu: "8", memory: 31Gi, ephemeral-storage: 200Gi}
            limits: {memory: 31Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: settings, mountPath: /etc/holdfast/holdfast.toml, subPath: holdfast.toml}
            - {name: users, mountPath: /etc/holdfast/users}
            - {name: tls, mountPath: /etc/holdfast/tls}
            - {name: scratch, mountPath: /scratch}
      volumes:
        - {name: settings, configMap: {name: holdfast}}
        - {name: users, secret: {secretName: holdfast-users}}
        - {name: tls, secret: {secretName: holdfast-tls}}
        - {name: scratch, emptyDir: {}}
---
# Needs an adapter that serves the coordinators' average holdfast_fleet_occupancy as an external metric.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: holdfast-workers
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: holdfast-workers}
  minReplicas: 4
  maxReplicas: 2500
  metrics:
    - type: External
      external:
        metric: {name: holdfast_fleet_occupancy}
        target: {type: Value, value: 600m}
  behavior:
    # Every removal is a drain, so shrink gently.
    scaleDown:
      stabilizationWindowSeconds: 600
      policies:
        - {type: Percent, value: 5, periodSeconds: 60}
