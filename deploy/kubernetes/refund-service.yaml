# A merchant's, so `ridgeline deploy` does not write it. Put in your image, and see docs/gates.md.
# It needs the secret `refund-service`, with genesis.json, access.key, till.key, tokens.json, tls.crt and tls.key; `merchant`; and
# `card`, the id of the merchant's card for till.key. For old fares, add reader.key and `database`, as for a gateway.
apiVersion: v1
kind: Service
metadata: { name: refund-service }
spec:
  selector: { app.kubernetes.io/component: refund-service }
  ports:
    - { name: https, port: 443, targetPort: https }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: refund-service }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/component: refund-service }
---
apiVersion: apps/v1
kind: Deployment
metadata: { name: refund-service }
spec:
  replicas: 2
  strategy:
    rollingUpdate: { maxUnavailable: 0, maxSurge: 1 }
  selector:
    matchLabels: { app.kubernetes.io/component: refund-service }
  template:
    metadata:
      labels: { app.kubernetes.io/name: ridgeline, app.kubernetes.io/component: refund-service }
    spec:
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/component: refund-service }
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
          image: ridgeline
          command:
            - /bin/sh
            - -ec
            - |
              install -m 600 /secret/genesis.json /secret/access.key /secret/till.key .
              if [ -f /secret/reader.key ]; then install -m 600 /secret/reader.key .; fi
              ln -sf /secret/contacts contacts
          volumeMounts:
            - { name: state, mountPath: /var/lib/ridgeline }
            - { name: secret, mountPath: /secret, readOnly: true }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      containers:
        - name: refund-service
          image: ridgeline
          args:
            - refund-service
            - --account=$(MERCHANT)
            - --under=$(CARD)
            - --till=till.key
            - --listen=0.0.0.0:8443
            - --monitor=0.0.0.0:8444
            - --tls-cert=/secret/tls.crt
            - --tls-key=/secret/tls.key
            - --tokens=/secret/tokens.json
          env:
            - name: MERCHANT
              valueFrom:
                secretKeyRef: { name: refund-service, key: merchant }
            - name: CARD
              valueFrom:
                secretKeyRef: { name: refund-service, key: card }
            - name: RIDGELINE_ARCHIVE
              valueFrom:
                secretKeyRef: { name: refund-service, key: database, optional: true }
            # It would take the node's cores for its own.
            - name: RIDGELINE_GATEWAY_CORES
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports:
            - { name: https, containerPort: 8443 }
            - { name: monitor, containerPort: 8444 }
          # Strangers who hold reads open on all the connections that they may have take it to about 600 MB.
          resources:
            requests: { cpu: "1", memory: 768Mi }
          livenessProbe: { httpGet: { path: /health, port: monitor }, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { path: /ready, port: monitor }, timeoutSeconds: 5 }
          volumeMounts:
            - { name: state, mountPath: /var/lib/ridgeline }
            - { name: secret, mountPath: /secret, readOnly: true }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      volumes:
        - { name: state, emptyDir: { medium: Memory } }
        - { name: secret, secret: { secretName: refund-service } }
