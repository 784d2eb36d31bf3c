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
        targets: [10.0.1.10:7401, 10.0.1.11:7401, 10.0.1.12:7401, 10.0.1.13:7401]
      - labels: { zone: b }
        targets: [10.0.2.10:7401, 10.0.2.11:7401, 10.0.2.12:7401, 10.0.2.13:7401]
      - labels: { zone: c }
        targets: [10.0.3.10:7401, 10.0.3.11:7401, 10.0.3.12:7401, 10.0.3.13:7401]
