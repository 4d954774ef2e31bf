# Prometheus finds pods by DNS, so where none exists no target is down.
groups:
  - name: ridgeline-archive-pods
    rules:
      - alert: NoArchivePod
        expr: absent(up{job="ridgeline-archive"})
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "No archive has a pod"
          runbook: docs/runbooks.md#an-archive-is-behind
