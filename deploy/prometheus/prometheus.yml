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
