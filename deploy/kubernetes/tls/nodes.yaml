apiVersion: apps/v1
kind: StatefulSet
metadata: {name: windlass, namespace: windlass}
spec:
  template:
    spec:
      containers:
        - name: windlass
          env:
            # A patch's variables come first, and each can use only those before it.
            - {name: NAMESPACE}
            - {name: WINDLASS_NAME}
            - {name: WINDLASS_HOST, value: "$(WINDLASS_NAME).windlass-nodes.$(NAMESPACE).svc", valueFrom: null}
            - name: WINDLASS_STORE
              value: https://windlass-store-0.windlass-store.$(NAMESPACE).svc:9000,https://windlass-store-1.windlass-store.$(NAMESPACE).svc:9000,https://windlass-store-2.windlass-store.$(NAMESPACE).svc:9000
            - {name: WINDLASS_TLS_CERT, value: /tls/tls.crt}
            - {name: WINDLASS_TLS_KEY, value: /tls/tls.key}
            - {name: WINDLASS_PEER_CA, value: /tls/ca.crt}
            - {name: WINDLASS_STORE_CA, value: /tls/ca.crt}
          readinessProbe: {httpGet: {scheme: HTTPS}}
          livenessProbe: {httpGet: {scheme: HTTPS}}
          volumeMounts: [{name: tls, mountPath: /tls, readOnly: true}]
      volumes: [{name: tls, secret: {secretName: windlass-tls, defaultMode: 0440}}]
