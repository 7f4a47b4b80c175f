apiVersion: v1
kind: Service
metadata: {name: windlass-store}
spec:
  clusterIP: None
  # A store process is ready only once it has reached its peers.
  publishNotReadyAddresses: true
  ipFamilyPolicy: PreferDualStack
  selector: {app: windlass-store}
  ports: [{name: s3, port: 9000}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: windlass-store}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: windlass-store}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: windlass-store}
spec:
  replicas: 3
  serviceName: windlass-store
  # The processes need each other to start. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: windlass-store}}
  template:
    metadata: {labels: {app: windlass-store}}
    spec:
      terminationGracePeriodSeconds: 30
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: windlass-store}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: windlass-store}}}
      containers:
        - name: windlass
          image: windlass
          args: [store]
          # This ConfigMap exists only while a new store is begun: see docs/operate/deploying.md.
          envFrom: [{configMapRef: {name: windlass-first-start, optional: true}}]
          # Settings are variables, which an older release passes over, so that a rollback starts.
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: WINDLASS_STORE_LISTEN, value: "[::]:9000"}
            - {name: WINDLASS_STORE_DIR, value: /data/store}
            - name: WINDLASS_STORE_PEERS
              value: windlass-store-0.windlass-store.$(NAMESPACE).svc:9000,windlass-store-1.windlass-store.$(NAMESPACE).svc:9000,windlass-store-2.windlass-store.$(NAMESPACE).svc:9000
            - name: WINDLASS_STORE_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: WINDLASS_STORE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: WINDLASS_STORE_ACCESS_KEY, valueFrom: {secretKeyRef: {name: windlass, key: access-key}}}
            - {name: WINDLASS_STORE_SECRET_KEY, valueFrom: {secretKeyRef: {name: windlass, key: secret-key}}}
            - {name: WINDLASS_STORE_REPLICA_SECRET, valueFrom: {secretKeyRef: {name: windlass, key: replica-secret}}}
          ports: [{name: s3, containerPort: 9000}]
          # It listens only once it has read its checkpoints and logs.
          startupProbe: {httpGet: {path: /health, port: s3}, periodSeconds: 1, failureThreshold: 600}
          readinessProbe: {httpGet: {path: /ready, port: s3}, periodSeconds: 1}
          livenessProbe: {httpGet: {path: /health, port: s3}, timeoutSeconds: 5, failureThreshold: 6}
          resources: {requests: {cpu: "1", memory: 2Gi}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: [{name: data, mountPath: /data}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
