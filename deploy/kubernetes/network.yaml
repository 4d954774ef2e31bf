apiVersion: v1
kind: Namespace
metadata:
  name: ${namespace}
  labels: { pod-security.kubernetes.io/enforce: restricted }
---
# The memory of whichever host a pod is on, for its bookmark. A restricted pod can reach that only through a claim.
apiVersion: v1
kind: PersistentVolume
metadata: { name: "${namespace}-memory" }
spec:
  accessModes: [ReadWriteMany]
  capacity: { storage: 16Mi }
  storageClassName: ""
  claimRef: { name: memory, namespace: ${namespace} }
  hostPath: { path: /dev/shm, type: Directory }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: memory, namespace: ${namespace} }
spec:
  accessModes: [ReadWriteMany]
  storageClassName: ""
  volumeName: "${namespace}-memory"
  resources:
    requests: { storage: 16Mi }
---
apiVersion: v1
kind: ConfigMap
metadata: { name: topology, namespace: ${namespace} }
data:
  topology.toml: |2
${topology}
---
# A standby that has taken a seat still has this label. Since only one of them goes at a time, and the shard that it sits
# in has at most six ready under its own label, and so lets none of those go, that shard keeps its quorum.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: standbys, namespace: ${namespace} }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/component: validator, ridgeline/shard: standby }
