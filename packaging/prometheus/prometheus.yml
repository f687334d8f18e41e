# Paths are relative to this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - handoff-alerts.yml
scrape_configs:
  - job_name: handoff
    scheme: https
    tls_config:
      ca_file: tls/ca.crt
      cert_file: tls/monitor/prometheus.crt
      key_file: tls/monitor/prometheus.key
    # Each daemon's metrics_listen address: [{"targets": ["10.0.0.1:7411", "10.0.1.1:7412"]}]
    file_sd_configs:
      - files: [handoff-targets.json]
