# Prometheus for the cluster in cluster.toml. Beyond loopback, nodes serve their metrics over HTTPS.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ledgerline
    scheme: https
    # Every node's certificate has this name, whatever its address.
    tls_config: { ca_file: ca.pem, server_name: node.ledgerline }
    static_configs:
      - labels: { zone: a }
        targets: [192.0.2.60:7401, 192.0.2.61:7401, 192.0.2.62:7401, 192.0.2.63:7401]
      - labels: { zone: b }
        targets: [192.0.2.110:7401, 192.0.2.111:7401, 192.0.2.112:7401, 192.0.2.113:7401]
      - labels: { zone: c }
        targets: [192.0.2.160:7401, 192.0.2.161:7401, 192.0.2.162:7401, 192.0.2.163:7401]
