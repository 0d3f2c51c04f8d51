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
        # The label `stream` names a pool. Give all of a pool's publishers and seeders one value, however many streams it carries.
        labels: {stream: main}
