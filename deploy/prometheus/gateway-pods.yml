# Prometheus finds pods by DNS, so where none exists no target is down.
groups:
  - name: ridgeline-gateway-pods
    rules:
      - alert: NoGatewayPod
        expr: absent(up{job="ridgeline-gateway"})
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No gateway has a pod"
          runbook: docs/runbooks.md#a-gateway-is-down
