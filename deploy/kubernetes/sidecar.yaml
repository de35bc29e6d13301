# A follower in each pod of an autoscaled proxy. It needs the Secret of follower.yaml, but no certificate of its own,
# because the proxy reads from loopback. It starts before the proxy and stops after it.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: edge-proxy
spec:
  replicas: 3
  selector:
    matchLabels: {app.kubernetes.io/name: edge-proxy}
  template:
    metadata:
      labels: {app.kubernetes.io/name: edge-proxy}
    spec:
      enableServiceLinks: false
      securityContext: {fsGroup: 65532}
      initContainers:
        - name: follower
          image: epilog:latest # Built from deploy/Dockerfile.
          restartPolicy: Always
          args: [follower]
          env:
            - {name: EPILOG_CONFIG, value: ""}
            - {name: EPILOG_UPSTREAM, value: "fra-1.example.net:7100,fra-2.example.net:7100"}
            - {name: EPILOG_TOKEN_FILE, value: /etc/epilog/secret/join.token}
            - {name: EPILOG_TLS_CA, value: /etc/epilog/secret/tls-ca.crt}
            - {name: EPILOG_ETCD, value: "127.0.0.1:2379"}
            - {name: EPILOG_ETCD_MODE, value: local}
            - {name: EPILOG_ANONYMOUS_READ, value: traefik} # Traefik reads its root key without a slash.
            - {name: EPILOG_EPHEMERAL, value: 2m}
          startupProbe:
            exec:
              command: [wget, -q, -O, /dev/null, "http://127.0.0.1:7100/readyz"]
            periodSeconds: 1
            failureThreshold: 1800 # The first snapshot may take this many seconds.
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /etc/epilog/secret, readOnly: true}
            - {name: data, mountPath: /var/lib/epilog}
      containers:
        - name: proxy
          image: traefik:v3
          # Its Redis provider needs keyspace notifications, which Epilog refuses.
          args: ["--providers.etcd.endpoints=127.0.0.1:2379"]
      volumes:
        - name: secret
          secret: {secretName: epilog-follower, defaultMode: 0440}
        - name: data
          emptyDir: {}
