# Example configuration. Each target is the --metrics address of one process.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: braidcast
    static_configs:
      - targets: ["127.0.0.1:9700", "127.0.0.1:9710", "127.0.0.1:9711", "127.0.0.1:9712"]
        # Give each stream its own entry and label, for its publishers and its seeders alike.
        labels: {stream: main}
