"""A real Prometheus answers every query of the Grafana dashboard from the metrics of real processes."""
import json
import math
import re
import urllib.parse

from processes import REPOSITORY, allocate_address, fetch_url, wait_until

DASHBOARD = json.loads((REPOSITORY / "monitoring" / "dashboard.json").read_text())
SEEDER_COUNT = 4
VIEWER_COUNT = 3
RATE_INTERVAL_S = 6


def query_prometheus(address, expression, pool="main"):
    """Returns the series as pairs of labels and value."""
    expression = expression.replace("$pool", pool).replace("$__rate_interval", f"{RATE_INTERVAL_S}s")
    status, text = fetch_url(f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}")
    if status in (None, 503):
        return []
    assert status == 200, f"{expression}: {text}"
    return [(series["metric"], float(series["value"][1])) for series in json.loads(text)["data"]["result"]]


def test_every_panel_has_data_and_the_overview_is_right(deployment, tmp_path, long_sample_path):
    targets = [allocate_address() for _ in range(SEEDER_COUNT + 2)]  # Nothing listens on the last.
    for target in targets[:SEEDER_COUNT]:
        deployment.start_seeder("--metrics", target)
    deployment.start_publisher(long_sample_path, "--metrics", targets[-2]).wait_for_events("published")
    viewers = [deployment.start_viewer() for _ in range(VIEWER_COUNT)]
    config = (REPOSITORY / "monitoring" / "prometheus.yml").read_text()
    config = re.sub(r"targets: \[.*\]", f"targets: {json.dumps(targets)}", config).replace("5s", "1s")
    (tmp_path / "prometheus.yml").write_text(config.replace("alerts.yml", str(REPOSITORY / "monitoring/alerts.yml")))
    address = allocate_address()
    deployment.start_process("prometheus", ["prometheus", "--config.file", tmp_path / "prometheus.yml",
                                            "--storage.tsdb.path", tmp_path / "data", "--web.listen-address", address])
    wait_until(lambda: len(query_prometheus(address, "up")) == len(targets), "a scrape of every target", 60)
    viewers[-1].wait_for_events("played", RATE_INTERVAL_S + 2)

    values = {}
    for panel in DASHBOARD["panels"]:
        for target in panel.get("targets", []):
            series = query_prometheus(address, target["expr"])
            assert series and all(math.isfinite(value) for _, value in series), (panel["title"], series)
            for name in re.findall(r"{{(\w+)}}", target["legendFormat"]):
                assert all(labels.get(name) for labels, _ in series), (panel["title"], name)
            assert not query_prometheus(address, target["expr"], pool="other"), panel["title"]
            values[panel["title"]] = series[0][1]
    assert abs(values["Viewers"] - VIEWER_COUNT) < 1 and abs(values["Viewers by stream"] - VIEWER_COUNT) < 1
    assert (values["Seeders"], values["Unhealthy or down"], values["Skip ratio"]) == (SEEDER_COUNT, 1, 0)
    assert 3e6 < values["Bitrate"] < 5e6
    assert 0.7 < values["Output"] / values["Bitrate"] / (SEEDER_COUNT + VIEWER_COUNT) < 1.5
    variable_query = DASHBOARD["templating"]["list"][1]["query"]
    metric, label = re.fullmatch(r"label_values\((\w+), (\w+)\)", variable_query).groups()
    assert {labels[label] for labels, _ in query_prometheus(address, metric)} == {"main"}
