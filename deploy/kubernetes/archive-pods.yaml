# Prometheus finds every archive by it.
apiVersion: v1
kind: Service
metadata: { name: archive-pods, namespace: ${namespace} }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/component: archive }
  ports:
    - { name: monitor, port: 8445 }
