"""Expected failures of the alerts, the metrics and the verdicts."""
import json
import subprocess

import pytest

from processes import REPOSITORY, allocate_address, fetch_metrics, run_braidcast


@pytest.mark.xfail(reason="the seeder's own probes see no loss, and viewers that have left report none", strict=True)
def test_loss_towards_viewers_raises_an_alert_after_all_have_left(tmp_path):
    series = {'seeder_reported_excess_loss_ratio{instance="a"}': "0x24 0.2x6 0x60",
              'seeder_probe_loss{instance="a"}': "0x92",
              'healthy{instance="a"}': "1x92",
              'seeder_viewer_hellos_total{instance="a"}': "0+5x92",
              'seeder_viewer_connections{instance="a"}': "100x30 0x61",
              'seeder_viewer_connections{instance="b"}': "100x30 200x61",
              'server_capacity_bytes_per_second{instance="a"}': "1000x92",
              'server_capacity_bytes_per_second{instance="b"}': "1000x92"}
    path = tmp_path / "test.yml"
    path.write_text(json.dumps({
        "rule_files": [str(REPOSITORY / "monitoring" / "alerts.yml")], "evaluation_interval": "5s", "tests": [{
            "interval": "5s",
            "input_series": [{"series": f"braidcast_{name}", "values": values} for name, values in series.items()],
            "promql_expr_test": [{"expr": 'group(ALERTS{alertstate="firing", instance="a"})', "eval_time": time,
                                  "exp_samples": [{"labels": "{}", "value": 1}]} for time in ("155s", "6m")]}]}))
    assert subprocess.run(["promtool", "test", "rules", path]).returncode == 0


@pytest.mark.xfail(reason="a viewer does not repeat the counts of a lost request", strict=False)
def test_audience_metrics_count_segments_despite_lost_requests(deployment, long_sample_path):
    addresses = [allocate_address() for _ in range(3)]
    for address in addresses:
        deployment.start_seeder("--metrics", address)
    deployment.start_publisher(long_sample_path)
    viewers = [deployment.start_viewer("--emulate-link", "loss_percent=15") for _ in range(6)]
    viewers[0].wait_for_events("played", 12)
    for viewer in viewers:
        viewer.terminate()
        viewer.wait(30)
    played_count = sum(len(viewer.read_events("played")) for viewer in viewers)
    deployment.seeders[0].wait_for_events("stored", 2)
    # A viewer may exit before it reports its last segment.
    assert played_count - len(viewers) <= sum(
        fetch_metrics(address)["braidcast_seeder_reported_played_segments_total"] for address in addresses)


@pytest.mark.xfail(reason="existing scenario files rely on a max_skip_ratio of 0.5 to permit refusals", strict=True)
def test_high_skip_limit_does_not_permit_unstarted_viewers(tmp_path):
    scenario_path = tmp_path / "scenario.toml"
    scenario_path.write_text("""
        name = "full"
        seed = 1
        duration_s = 15
        stream = {bitrate_kbps = 4000}
        seeders = [{name = "edge", count = 4, upload_cap_mbps = 50}]
        viewers = [{name = "all", count = 60, join_s = [0, 2], rtt_ms = 20, max_skip_ratio = 0.9}]
        """)
    result = run_braidcast("sim", scenario_path, "--report", tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["unstarted_viewers"] == 0 or result.returncode == 1
