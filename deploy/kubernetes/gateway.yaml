# It needs the secret `gateway`, with genesis.json, access.key, tokens.json, tls.crt and tls.key. For history, add reader.key and `database`:
# ridgeline://KEY@archive-0.archive-pods:8446,KEY2@archive2-0.archive-pods:8446?key=reader.key, with each archive's public key.
apiVersion: v1
kind: Service
metadata: { name: gateway, namespace: ${namespace} }
spec:
  selector: { app.kubernetes.io/component: gateway }
  ports:
    - { name: https, port: 443, targetPort: https }
---
# For Prometheus, which asks each of them.
apiVersion: v1
kind: Service
metadata: { name: gateway-pods, namespace: ${namespace} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/component: gateway }
  ports:
    - { name: monitor, port: 8444 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: gateway, namespace: ${namespace} }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/component: gateway }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: gateway, namespace: ${namespace} }
spec:
  replicas: ${replicas}
  strategy:
    rollingUpdate: { maxUnavailable: 0, maxSurge: 1 }
  selector:
    matchLabels: { app.kubernetes.io/component: gateway }
  template:
    metadata:
      labels: { app.kubernetes.io/name: ridgeline, app.kubernetes.io/component: gateway }
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/component: gateway }
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        # A secret's files can be read by the group, and such a key is refused.
        # A new pod has no checkpoint, so it needs `contacts` in the secret once the validators of the genesis are gone.
        - name: keys
          image: "${image}"
          command:
            - /bin/sh
            - -ec
            - |
              install -m 600 /secret/genesis.json /secret/access.key .
              if [ -f /secret/reader.key ]; then install -m 600 /secret/reader.key .; fi
              ln -sf /secret/contacts contacts
          volumeMounts:
            - { name: state, mountPath: /var/lib/ridgeline }
            - { name: secret, mountPath: /secret, readOnly: true }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      containers:
        - name: gateway
          image: "${image}"
          args:
            - gateway
            - --listen=0.0.0.0:8443
            - --monitor=0.0.0.0:8444
            - --tls-cert=/secret/tls.crt
            - --tls-key=/secret/tls.key
            - --tokens=/secret/tokens.json
          env:
            - name: RIDGELINE_ARCHIVE
              valueFrom:
                secretKeyRef: { name: gateway, key: database, optional: true }
            # It would take the node's cores for its own.
            - name: RIDGELINE_GATEWAY_CORES
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports:
            - { name: https, containerPort: 8443 }
            - { name: monitor, containerPort: 8444 }
          # Strangers who hold reads open on all the connections that they may have could take it to 1.2 GB.
          resources:
            requests: { cpu: "1", memory: 1536Mi }
          livenessProbe: { httpGet: { path: /health, port: monitor }, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { path: /ready, port: monitor }, timeoutSeconds: 5 }
          volumeMounts:
            - { name: state, mountPath: /var/lib/ridgeline }
            - { name: secret, mountPath: /secret, readOnly: true }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      volumes:
        - { name: state, emptyDir: { medium: Memory } }
        - { name: secret, secret: { secretName: gateway } }
