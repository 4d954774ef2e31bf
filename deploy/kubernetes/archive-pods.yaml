# Prometheus finds every archive by it, and gateways reach them as archive-0.archive-pods and archive2-0.archive-pods.
apiVersion: v1
kind: Service
metadata: { name: archive-pods, namespace: ${namespace} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/component: archive }
  ports:
    - { name: monitor, port: 8445 }
    - { name: readers, port: 8446 }
