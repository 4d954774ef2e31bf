# Archive ${number}. It needs the secret `${name}`, with genesis.json, access.key and archive.key, which is number ${number} of the
# topology's `archive_keys`. Its record and its index are on its volume. The secret `${name}-settings` is its environment:
#   RIDGELINE_ARCHIVE_LISTEN=0.0.0.0:8446, and RIDGELINE_ARCHIVE_READERS with the public keys of the gateways' reader.key;
#   RIDGELINE_STORE and the AWS_ variables, to move the record to S3. No other archive may use that bucket.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: ${name}, namespace: ${namespace} }
spec:
  serviceName: archive-pods
  replicas: 1
  podManagementPolicy: Parallel
  # Or a new image would restart it before the validators. Delete the pod when an upgrade comes to the archives.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app.kubernetes.io/component: archive, app.kubernetes.io/instance: ${name} }
  template:
    metadata:
      labels: { app.kubernetes.io/name: ridgeline, app.kubernetes.io/component: archive, app.kubernetes.io/instance: ${name} }
    spec:
      terminationGracePeriodSeconds: 120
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
        # The openings are too large for a secret. Copy them to another name and then rename, so that they come whole.
        # `database` is the postgres:// URL of an archive of an earlier release. A pod can be replaced at any time, so that is
        # migrated only once the secret has the key `migrate` too.
        - name: keys
          image: "${image}"
          command:
            - /bin/sh
            - -ec
            - |
              install -m 600 /secret/genesis.json /secret/access.key /secret/archive.key .
              ln -sf /secret/contacts contacts
              until [ -d openings ]; do sleep 2; done
              if [ -f /secret/database ] && [ ! -f migrated ]; then
                [ -f /secret/migrate ] || echo 'Waiting for the key `migrate` in its secret: see "Migrating" in docs/archive.md'
                until [ -f /secret/migrate ]; do sleep 2; done
                RIDGELINE_ARCHIVE="`cat /secret/database`" ridgeline migrate-archive
                touch migrated
              fi
          volumeMounts:
            - { name: state, mountPath: /var/lib/ridgeline }
            - { name: secret, mountPath: /secret, readOnly: true }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      containers:
        - name: archive
          image: "${image}"
          command: [ridgeline, archive, --monitor, "0.0.0.0:8445"]
          envFrom:
            - secretRef: { name: ${name}-settings, optional: true }
          ports:
            - { name: monitor, containerPort: 8445 }
            - { name: readers, containerPort: 8446 }
          resources:
            requests: { cpu: "1", memory: 1Gi }
          livenessProbe: { httpGet: { path: /health, port: monitor }, timeoutSeconds: 5 }
          readinessProbe: { httpGet: { path: /ready, port: monitor }, timeoutSeconds: 5 }
          volumeMounts:
            - { name: state, mountPath: /var/lib/ridgeline }
            - { name: secret, mountPath: /secret, readOnly: true }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      volumes:
        - { name: secret, secret: { secretName: ${name} } }
  volumeClaimTemplates:
    - metadata: { name: state }
      spec:
        accessModes: [ReadWriteOncePod]
        storageClassName: "${storage_class}"
        resources:
          requests: { storage: ${storage_gib}Gi }
