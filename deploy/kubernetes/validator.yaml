# An address that outlasts the pod. Peers must reach it before it is ready, or it never would be.
apiVersion: v1
kind: Service
metadata: { name: ${name}, namespace: ${namespace} }
spec:
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/instance: ${name} }
  ports:
    - { name: ledger, port: ${port} }
    - { name: monitor, port: ${monitor_port} }
---
# A set of its own, because it has a site of its own, and because governance replaces validators one by one.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: ${name}, namespace: ${namespace} }
spec:
  serviceName: ${name}
  replicas: 1
  # Or a new image would restart all seven of a shard at once. `ridgeline roll` deletes them in turn.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app.kubernetes.io/instance: ${name} }
  template:
    metadata:
      labels:
        app.kubernetes.io/name: ridgeline
        app.kubernetes.io/component: validator
        app.kubernetes.io/instance: ${name}
        ridgeline/shard: "${shard}"
    spec:
      nodeSelector: { topology.kubernetes.io/zone: "${site}" }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { ridgeline/shard: "${rivals}" }
      terminationGracePeriodSeconds: 10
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
        # Makes the key on the volume and prints its public half, then waits for a genesis that seats it.
        - name: keys
          image: "${image}"
          command:
            - /bin/sh
            - -ec
            - |
              if [ -e validators/${name}/validator.key ]; then chmod 600 validators/${name}/validator.key; fi
              if [ -e checked ]; then exit; fi
              ridgeline deploy keys --topology /etc/ridgeline/topology.toml --validator ${name}
              until ridgeline deploy check --topology /etc/ridgeline/topology.toml --validator ${name} >checking 2>&1; do
                sleep 2
              done
              mv checking checked
          volumeMounts:
            - { name: state, mountPath: /var/lib/ridgeline }
            - { name: memory, mountPath: /dev/shm, subPath: "ridgeline-${namespace}-${name}" }
            - { name: topology, mountPath: /etc/ridgeline, readOnly: true }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      containers:
        - name: validator
          image: "${image}"
          args: [node, validators/${name}]
          ports:
            - { name: ledger, containerPort: ${port} }
            - { name: monitor, containerPort: ${monitor_port} }
          # No limit on processor time: being throttled for 100 ms looks like a leader's silence.
          resources:
            requests: { cpu: ${millicores}m, memory: ${memory_mib}Mi }
          livenessProbe: { httpGet: { path: /health, port: monitor }, timeoutSeconds: 5, failureThreshold: 6 }
          readinessProbe: { httpGet: { path: /ready, port: monitor }, timeoutSeconds: 5, periodSeconds: 2, failureThreshold: 1 }
          volumeMounts:
            - { name: state, mountPath: /var/lib/ridgeline }
            - { name: memory, mountPath: /dev/shm, subPath: "ridgeline-${namespace}-${name}" }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
      volumes:
        - { name: topology, configMap: { name: topology } }
        # For its bookmark, which must outlast the pod: a roll is then no reboot, and a restored volume is noticed.
        - { name: memory, persistentVolumeClaim: { claimName: memory } }
  volumeClaimTemplates:
    - metadata: { name: state }
      spec:
        accessModes: [ReadWriteOncePod]
        storageClassName: "${storage_class}"
        resources:
          requests: { storage: ${storage_gib}Gi }
