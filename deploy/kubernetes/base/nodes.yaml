# For clients.
apiVersion: v1
kind: Service
metadata: {name: windlass}
spec:
  ipFamilyPolicy: PreferDualStack
  selector: {app: windlass}
  ports: [{name: http, port: 8181}]
---
# Gives each node a name, by which the others reach it when they check certificates.
apiVersion: v1
kind: Service
metadata: {name: windlass-nodes}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  ipFamilyPolicy: PreferDualStack
  selector: {app: windlass}
  ports: [{name: peer, port: 8581}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: windlass}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app: windlass}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: windlass}
spec:
  replicas: 6
  serviceName: windlass-nodes
  # Otherwise a rollback waits for ever for the pod that never got ready. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: windlass}}
  template:
    metadata: {labels: {app: windlass}}
    spec:
      # A drain lets running queries finish.
      terminationGracePeriodSeconds: 180
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # A node holds nothing of its own, so it had better run in a crowded zone than not at all.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: windlass}}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: {app: windlass}}
      containers:
        - name: windlass
          image: windlass
          args: [serve]
          # Settings are variables, which an older release passes over, so that a rollback starts.
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: WINDLASS_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: WINDLASS_HOST, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - name: WINDLASS_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: WINDLASS_LISTEN, value: "[::]:8181"}
            - {name: WINDLASS_DIR, value: /cache}
            - {name: WINDLASS_MEMORY, value: 2GiB}
            # Within the volume's sizeLimit, which a node cannot see.
            - {name: WINDLASS_DISK, value: 9GiB}
            - {name: WINDLASS_DISK_CACHE, value: 8GiB}
            # Long enough for load balancers to hear that the pod is going.
            - {name: WINDLASS_GRACE, value: 10s}
            - name: WINDLASS_STORE
              value: http://windlass-store-0.windlass-store.$(NAMESPACE).svc:9000,http://windlass-store-1.windlass-store.$(NAMESPACE).svc:9000,http://windlass-store-2.windlass-store.$(NAMESPACE).svc:9000
            # The cache does not outlast the pod, so only this tells a new pod that a bucket is the wrong one.
            - name: WINDLASS_CLUSTER_ID
              valueFrom: {configMapKeyRef: {name: windlass, key: cluster-id, optional: true}}
            - {name: WINDLASS_TOKEN, valueFrom: {secretKeyRef: {name: windlass, key: token}}}
            - {name: WINDLASS_PEER_SECRET, valueFrom: {secretKeyRef: {name: windlass, key: peer-secret}}}
            - {name: WINDLASS_STORE_ACCESS_KEY, valueFrom: {secretKeyRef: {name: windlass, key: access-key}}}
            - {name: WINDLASS_STORE_SECRET_KEY, valueFrom: {secretKeyRef: {name: windlass, key: secret-key}}}
          ports: [{name: http, containerPort: 8181}, {name: peer, containerPort: 8581}]
          readinessProbe: {httpGet: {path: /ready, port: http}, periodSeconds: 1}
          livenessProbe: {httpGet: {path: /health, port: http}, timeoutSeconds: 5, failureThreshold: 6}
          resources: {requests: {cpu: "1", memory: 2560Mi}, limits: {memory: 2560Mi}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: [{name: cache, mountPath: /cache}]
      volumes: [{name: cache, emptyDir: {sizeLimit: 10Gi}}]
