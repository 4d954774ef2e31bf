global:
  scrape_interval: 5s
  scrape_timeout: 4s
  evaluation_interval: 5s

rule_files: [alerts.yml, "*-pods.yml"]

# A standby that is made later must be added here, and a validator that has retired taken out.
scrape_configs:
  - job_name: ridgeline-validator
    ${validators}
  - job_name: ridgeline-gateway
    ${gateways}
  - job_name: ridgeline-archive
    ${archives}
  # Merchants run these, so no topology has them. List each by its --monitor: [{ targets: ["refunds-1.example:8446"] }]
  - job_name: ridgeline-refund-service
    static_configs: []
