import json
import re
import subprocess
import urllib.parse

import pytest

from processes import REPOSITORY, allocate_address, fetch_metrics, fetch_url, run_braidcast, wait_until

ALERTS_PATH = REPOSITORY / "monitoring" / "alerts.yml"


def test_example_rules_and_configuration_pass_promtool():
    for arguments in ["test", "rules", "alerts_test.yml"], ["check", "config", "prometheus.yml"]:
        assert subprocess.run(["promtool", *arguments], cwd=ALERTS_PATH.parent).returncode == 0


@pytest.mark.parametrize("retrying_viewer_count", [0, pytest.param(2, marks=pytest.mark.xfail(
    strict=True, reason="a retry ends SeederUnreachable, and is too short to raise SeederLinkLossy"))])
def test_an_alert_keeps_firing_while_viewers_retry_a_lossy_seeder(tmp_path, retrying_viewer_count):
    """Samples are 5 s apart. The loss starts at 125 s, all viewers have left at 155 s, and some retry at 240 s."""
    series = {
        'seeder_reported_excess_loss_ratio{instance="lossy"}': "0x24 0.2x6 0x35",
        'seeder_probe_loss{instance="lossy"}': "0x67",
        'healthy{instance="lossy"}': "1x67",
        'seeder_viewer_hellos_total{instance="lossy"}': "0+5x67",
        'seeder_viewer_connections{instance="lossy"}': f"100x30 0x16 {retrying_viewer_count} 0x18",
        'seeder_viewer_connections{instance="other"}': "100x30 200x36",
        'server_capacity_bytes_per_second{instance="lossy"}': "1000x67",
        'server_capacity_bytes_per_second{instance="other"}': "1000x67"}
    test_path = tmp_path / "test.yml"
    test_path.write_text(json.dumps({"rule_files": [str(ALERTS_PATH)], "evaluation_interval": "5s", "tests": [{
        "interval": "5s",
        "input_series": [{"series": f"braidcast_{name}", "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": 'group(ALERTS{alertstate="firing", instance="lossy"})', "eval_time": f"{time_s}s",
                              "exp_samples": [{"labels": "{}", "value": 1}]} for time_s in range(180, 300, 5)]}]}))
    assert subprocess.run(["promtool", "test", "rules", test_path]).returncode == 0


def start_prometheus(deployment, targets_by_stream):
    """Returns a function that evaluates a query and returns its results, or False if Prometheus is not ready."""
    config_path = deployment.directory / "prometheus.yml"
    config_path.write_text(json.dumps({
        "global": {"scrape_interval": "2s", "evaluation_interval": "1s"}, "rule_files": [str(ALERTS_PATH)],
        "scrape_configs": [{"job_name": "braidcast", "static_configs": [
            {"targets": targets, "labels": {"stream": stream}} for stream, targets in targets_by_stream.items()]}]}))
    address = allocate_address()
    deployment.start_process("prometheus", ["prometheus", f"--config.file={config_path}",
                                            f"--storage.tsdb.path={deployment.directory / 'tsdb'}",
                                            f"--web.listen-address={address}"])

    def has_result(query):
        status, text = fetch_url(f"http://{address}/api/v1/query?query={urllib.parse.quote(query)}")
        return status == 200 and json.loads(text)["data"]["result"]
    return has_result


def wait_for_health(address, status, text):
    def has_expected_health():
        actual_status, actual_text = fetch_url(f"http://{address}/health")
        return actual_status == status and text in actual_text
    wait_until(has_expected_health, f"status {status} and {text!r} from {address}")


def test_prometheus_scrapes_every_role_and_raises_an_alert(deployment, long_sample_path):
    addresses = publisher_address, viewer_address, *seeder_addresses = [allocate_address() for _ in range(5)]
    has_result = start_prometheus(deployment, {"main": addresses})
    deployment.start_seeder("--metrics", seeder_addresses[0])
    wait_for_health(seeder_addresses[0], 503, "not registered")
    deployment.start_publisher(long_sample_path, "--metrics", publisher_address)
    wait_for_health(publisher_address, 503, "1 seeders are live; expected at least 3")
    deployment.start_viewer("--metrics", viewer_address)
    wait_for_health(viewer_address, 503, "not playing")
    for address in seeder_addresses[1:]:
        deployment.start_seeder("--metrics", address)

    names = set()
    for address in addresses:
        wait_for_health(address, 200, "ok")
        text = fetch_url(f"http://{address}/metrics")[1]
        assert subprocess.run(["promtool", "check", "metrics"], input=text, text=True).returncode == 0
        names |= set(fetch_metrics(address))
    assert set(re.findall(r"(?<!:)braidcast_\w+", ALERTS_PATH.read_text())) <= names
    assert set(re.findall(r"braidcast_\w+", (REPOSITORY / "docs" / "monitoring.md").read_text())) == names

    for query in ["sum(braidcast_healthy) == 5", "braidcast_viewer_played_segments_total > 0",
                  "sum(braidcast_seeder_reported_played_segments_total) > 0"]:
        wait_until(lambda: has_result(query), query)
    alert = 'ALERTS{alertname="BraidcastTooFewHolders", alertstate="firing"}'
    deployment.seeders[0].kill()
    wait_until(lambda: has_result(alert), alert)


def test_status_lists_the_pool_from_one_seeder(deployment, publisher, tmp_path):
    arguments = ["status", "--seeders", deployment.seeders[0].address, "--duration-s", 1, "--token-file"]
    killed = deployment.seeders.pop()
    deployment.start_seeder("--threads", 3).wait_for_events("stored", 3)
    killed.kill()
    pool = json.loads(run_braidcast(*arguments, deployment.token_path, "--json").stdout)
    live_addresses = {seeder["address"] for seeder in pool["seeders"] if seeder["state"] != "silent"}
    assert live_addresses == {seeder.address for seeder in deployment.seeders}
    assert (pool["live_seeders"], pool["upload_cap_mbps"]) == (5, 500)
    assert 3 < pool["stream_mbps"] < 5
    assert min(seeder["available_mbps"] for seeder in pool["seeders"] if seeder["state"] != "silent") > 50
    assert 60 < pool["spare_viewers"] < 500 / pool["stream_mbps"]
    assert "5 live seeders" in run_braidcast(*arguments, deployment.token_path).stdout

    run_braidcast("keygen", tmp_path / "other")
    result = run_braidcast(*arguments, tmp_path / "other" / "viewer.token")
    assert (result.returncode, result.stdout) == (1, "") and "another key" in result.stderr
    arguments[2] = killed.address
    result = run_braidcast(*arguments, deployment.token_path)
    assert result.returncode == 1 and "no seeder answered" in result.stderr
