# One follower on each node of a Kubernetes cluster, which is one site of Epilog.
#
#   kubectl create secret generic epilog-follower --from-file=join.token --from-file=deployment/tls-ca.crt \
#     --from-file=deployment/servers/fra-pods/tls.crt --from-file=deployment/servers/fra-pods/tls.key
#   kubectl apply -f follower.yaml
#
# Set the upstreams and the image below. Pods read from their own node's follower, at epilog:7100 with a token.
apiVersion: v1
kind: ConfigMap
metadata:
  name: epilog-follower
data:
  follower.yaml: |
    upstream: fra-1.example.net:7100,fra-2.example.net:7100
    token-file: /etc/epilog/secret/join.token
    tls-ca: /etc/epilog/secret/tls-ca.crt
    http: 0.0.0.0:7100
    tls-cert: /etc/epilog/secret/tls.crt
    tls-key: /etc/epilog/secret/tls.key
    metrics: 0.0.0.0:7190
    # A node that is removed without a SIGTERM fails --wait for this long.
    ephemeral: 2m
    log-format: json
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: epilog-follower
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: epilog-follower}
  template:
    metadata:
      labels: {app.kubernetes.io/name: epilog-follower}
    spec:
      automountServiceAccountToken: false
      # A Service called epilog would otherwise set variables that start with EPILOG_.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: follower
          image: epilog:latest # Built from deploy/Dockerfile.
          args: [follower]
          env:
            - {name: EPILOG_CONFIG, value: /etc/epilog/config/follower.yaml}
            # The next pod on this node then takes over the entry of one that has crashed.
            - name: EPILOG_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          ports:
            - {name: http, containerPort: 7100}
            - {name: metrics, containerPort: 7190}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: 250m, memory: 2Gi} # For 3 GB of data; a scoped follower needs less.
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/epilog/config, readOnly: true}
            - {name: secret, mountPath: /etc/epilog/secret, readOnly: true}
            - {name: data, mountPath: /var/lib/epilog}
      volumes:
        - name: config
          configMap: {name: epilog-follower}
        - name: secret
          secret: {secretName: epilog-follower, defaultMode: 0440}
        # A new pod loads a snapshot. On a narrow link, use a hostPath that user 65532 owns.
        - name: data
          emptyDir: {}
---
apiVersion: v1
kind: Service
metadata:
  name: epilog
spec:
  selector: {app.kubernetes.io/name: epilog-follower}
  internalTrafficPolicy: Local
  ports:
    - {name: http, port: 7100, targetPort: http}
