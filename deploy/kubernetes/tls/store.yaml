apiVersion: apps/v1
kind: StatefulSet
metadata: {name: windlass-store, namespace: windlass}
spec:
  template:
    spec:
      containers:
        - name: windlass
          env:
            - {name: WINDLASS_STORE_TLS_CERT, value: /tls/tls.crt}
            - {name: WINDLASS_STORE_TLS_KEY, value: /tls/tls.key}
            - {name: WINDLASS_STORE_TLS_CA, value: /tls/ca.crt}
          startupProbe: {httpGet: {scheme: HTTPS}}
          readinessProbe: {httpGet: {scheme: HTTPS}}
          livenessProbe: {httpGet: {scheme: HTTPS}}
          volumeMounts: [{name: tls, mountPath: /tls, readOnly: true}]
      volumes: [{name: tls, secret: {secretName: windlass-tls, defaultMode: 0440}}]
