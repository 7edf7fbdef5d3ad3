# A Prometheus config for one node. `evencast token add prometheus --scope metrics` makes its token.
# Import dashboard.json into Grafana to see what it gathers.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: evencast
    scheme: https
    # If the certificate does not name the target below, add its name here as server_name.
    tls_config: { ca_file: api.crt }
    authorization: { credentials_file: prometheus.token }
    static_configs:
      - targets: ["127.0.0.1:7443"]
