import json
import re
import subprocess
import urllib.parse

import pytest

from processes import BRAIDCAST, REPOSITORY, allocate_address, fetch_metrics, fetch_url, run_braidcast, wait_until

ALERTS_PATH = REPOSITORY / "monitoring" / "alerts.yml"
SCRAPE_INTERVALS_S = [5, 10, 15, 30, 60, 120]
REFUSAL_ALERT = 'alertname="BraidcastViewersRefused"'
LOSS_ALERTS = 'alertname=~"BraidcastSeeder(LinkLossy|Avoided)"'
PUBLICATION_ALERT = 'alertname="BraidcastNothingPublished"'


def test_example_rules_and_configuration_pass_promtool():
    for arguments in ["test", "rules", "alerts_test.yml"], ["check", "config", "prometheus.yml"]:
        assert subprocess.run(["promtool", *arguments], cwd=ALERTS_PATH.parent).returncode == 0


def check_alert_states(directory, series, interval_s, alert_labels, is_firing_by_time_s):
    """`series` maps each metric to a function of the time in seconds."""
    times_s = range(0, max(is_firing_by_time_s) + interval_s, interval_s)
    test_path = directory / "test.yml"
    test_path.write_text(json.dumps({"rule_files": [str(ALERTS_PATH)], "evaluation_interval": "5s", "tests": [{
        "interval": f"{interval_s}s",
        "input_series": [{"series": name if name.startswith("up{") else f"braidcast_{name}",
                          "values": " ".join(str(get_value(each)) for each in times_s)}
                         for name, get_value in series.items()],
        "promql_expr_test": [{"expr": f'group(ALERTS{{alertstate="firing", {alert_labels}}})',
                              "eval_time": f"{time_s}s", "exp_samples": [{"labels": "{}", "value": 1}] * is_firing}
                             for time_s, is_firing in is_firing_by_time_s.items()]}]}))
    assert subprocess.run(["promtool", "test", "rules", test_path]).returncode == 0


def make_lossy_seeder_series(count_connections, has_probe_loss=False):
    """The loss starts at 120 s, and all viewers have left at 155 s. `count_connections` applies from then on."""
    return {
        'seeder_reported_excess_loss_ratio{instance="lossy"}': lambda time_s: 0.2 * (120 <= time_s < 160),
        'seeder_probe_loss{instance="lossy"}': lambda time_s: int(has_probe_loss and time_s >= 120),
        'healthy{instance="lossy"}': lambda _: 1,
        'seeder_viewer_hellos_total{instance="lossy"}': lambda time_s: time_s,
        'seeder_viewer_connections{instance="lossy"}':
            lambda time_s: 100 if time_s < 155 else count_connections(time_s),
        'seeder_viewer_connections{instance="other"}':
            lambda time_s: 100 if time_s < 155 else 200 - count_connections(time_s),
        'server_capacity_bytes_per_second{instance="lossy"}': lambda _: 1000,
        'server_capacity_bytes_per_second{instance="other"}': lambda _: 1000}


@pytest.mark.parametrize("has_probe_loss", [False, True])
@pytest.mark.parametrize("interval_s, first_time_s", [(5, 180), (15, 190), (60, 135)])
@pytest.mark.parametrize("retrying_viewer_count", [0, 2, 20])
def test_an_alert_keeps_firing_while_viewers_retry_a_lossy_seeder(tmp_path, retrying_viewer_count, interval_s,
                                                                  first_time_s, has_probe_loss):
    series = make_lossy_seeder_series(lambda time_s: retrying_viewer_count * (time_s == 240), has_probe_loss)
    states = dict.fromkeys(range(first_time_s, 400, 5), True)
    check_alert_states(tmp_path, series, interval_s, 'instance="lossy"', states)


@pytest.mark.parametrize("has_probe_loss", [False, True])
@pytest.mark.parametrize("interval_s, end_time_s", [(5, 260), (15, 260), (60, 300)])
def test_alerts_of_a_lossy_seeder_end_when_its_viewers_stay(tmp_path, interval_s, end_time_s, has_probe_loss):
    series = make_lossy_seeder_series(lambda time_s: 20 * (time_s >= 240), has_probe_loss)
    check_alert_states(tmp_path, series, interval_s, 'instance="lossy"', {235: True, end_time_s: False})


def test_a_seeder_with_reported_loss_is_not_also_unreachable(tmp_path):
    series = make_lossy_seeder_series(lambda time_s: 7 * (time_s % 15 > 0))
    series['seeder_reported_excess_loss_ratio{instance="lossy"}'] = lambda time_s: 0.08 * (time_s >= 120)
    states = dict.fromkeys(range(0, 400, 5), False)
    check_alert_states(tmp_path, series, 5, 'alertname="BraidcastSeederUnreachable"', states)


def test_a_seeder_stays_lossy_until_the_viewers_that_left_it_retry(tmp_path):
    series = make_lossy_seeder_series(lambda time_s: 20 * (time_s >= 200))
    check_alert_states(tmp_path, series, 5, LOSS_ALERTS,
                       {time_s: time_s < 215 for time_s in range(140, 300, 5)})


def test_an_alert_keeps_firing_after_viewers_left_a_lossy_seeder_at_the_longest_scrape_interval(tmp_path):
    series = make_lossy_seeder_series(lambda _: 0)
    check_alert_states(tmp_path, series, 120, 'instance="lossy"', dict.fromkeys(range(135, 600, 5), True))


@pytest.mark.parametrize("interval_s", [60, 120])
def test_one_sample_without_viewers_does_not_make_a_lossy_seeder_unreachable(tmp_path, interval_s):
    series = make_lossy_seeder_series(lambda time_s: 20 * (time_s > 120 + interval_s))
    states = dict.fromkeys(range(120, 500, 5), False)
    check_alert_states(tmp_path, series, interval_s, 'alertname="BraidcastSeederUnreachable"', states)


@pytest.mark.parametrize("earlier_count, loss_ratio, is_firing", [(4, 0, False), (4, 0.2, True), (10, 0, True)])
def test_a_seeder_that_a_few_viewers_have_left_has_an_alert_only_after_loss(tmp_path, earlier_count, loss_ratio,
                                                                            is_firing):
    series = make_lossy_seeder_series(lambda _: 0) | {
        'seeder_reported_excess_loss_ratio{instance="lossy"}': lambda time_s: loss_ratio * (120 <= time_s < 160),
        'seeder_viewer_connections{instance="lossy"}': lambda time_s: earlier_count * (time_s < 155),
        'seeder_viewer_connections{instance="other"}': lambda time_s: 12 - earlier_count * (time_s < 155)}
    check_alert_states(tmp_path, series, 5, 'instance="lossy"', {300: is_firing})


@pytest.mark.parametrize("interval_s", [5, 120])
@pytest.mark.parametrize("remaining_count", [0, 5])
def test_a_seeder_stays_lossy_through_the_longest_retry_delay(tmp_path, interval_s, remaining_count):
    states = dict.fromkeys(range(140, 760, 20), True) | {1200: False}
    series = make_lossy_seeder_series(lambda _: remaining_count)
    check_alert_states(tmp_path, series, interval_s, LOSS_ALERTS, states)


def test_a_seeder_that_viewers_leave_before_its_loss_has_lasted_is_lossy(tmp_path):
    series = make_lossy_seeder_series(lambda _: 0)
    series['seeder_reported_excess_loss_ratio{instance="lossy"}'] = lambda time_s: 0.03 * (time_s == 150)
    check_alert_states(tmp_path, series, 5, LOSS_ALERTS, {175: True, 600: True})
    states = dict.fromkeys(range(150, 600, 5), False)
    check_alert_states(tmp_path, series, 5, 'alertname="BraidcastSeederUnreachable"', states)


@pytest.mark.parametrize("interval_s", [5, 15, 60])
def test_a_lossy_seeder_becomes_unreachable_when_its_hellos_stop(tmp_path, interval_s):
    series = make_lossy_seeder_series(lambda _: 0)
    series['seeder_viewer_hellos_total{instance="lossy"}'] = lambda time_s: min(time_s, 160)
    check_alert_states(tmp_path, series, interval_s, 'instance="lossy"', dict.fromkeys(range(150, 900, 5), True))
    states = dict.fromkeys(range(200 + 2 * interval_s, 900, 20), True)
    check_alert_states(tmp_path, series, interval_s, 'alertname="BraidcastSeederUnreachable"', states)


@pytest.mark.parametrize("interval_s", [5, 15])
def test_a_repaired_loss_does_not_explain_a_later_departure_of_all_viewers(tmp_path, interval_s):
    series = make_lossy_seeder_series(lambda time_s: 100 * (180 <= time_s < 270))
    states = {265: False} | dict.fromkeys(range(300, 600, 20), True)
    check_alert_states(tmp_path, series, interval_s, 'alertname="BraidcastSeederUnreachable"', states)


def make_large_pool_series(seeder_count, has_loss, candidate_count=None):
    """80 viewers probe the seeder `tested` in phase, once per cycle. It is unused, from 155 s on if `has_loss`."""
    candidate_count = candidate_count or min(seeder_count, 60)
    cycle_duration_s = 2.7 * (candidate_count - 4)
    series = {
        'seeder_reported_excess_loss_ratio{instance="tested"}': lambda time_s: 0.2 * has_loss * (120 <= time_s < 160),
        'healthy{instance="tested"}': lambda _: 1,
        'seeder_viewer_hellos_total{instance="tested"}': lambda time_s: 80 * (time_s // cycle_duration_s),
        'seeder_viewer_connections{instance="tested"}': lambda time_s: 28 * (has_loss and time_s < 155),
        'server_capacity_bytes_per_second{instance="tested"}': lambda _: 1000}
    for index in range(1, seeder_count):
        series[f'seeder_viewer_connections{{instance="{index}"}}'] = lambda _: 8
        series[f'server_capacity_bytes_per_second{{instance="{index}"}}'] = lambda _: 1000
    # One seeder stands for all that the probes reach.
    for name, factor in ("cyclic_probes", 1), ("cyclic_probe_candidates", candidate_count):
        series[f'seeder_{name}_total{{instance="1"}}'] = lambda time_s, factor=factor: 30 * factor * time_s
    return series


@pytest.mark.parametrize("interval_s", [5, 15, 60])
@pytest.mark.parametrize("seeder_count", [40, 60])
def test_a_seeder_of_a_large_pool_stays_lossy_between_probes(tmp_path, seeder_count, interval_s):
    series = make_large_pool_series(seeder_count, has_loss=True)
    states = dict.fromkeys(range(200, 600, 5), True)
    check_alert_states(tmp_path, series, interval_s, LOSS_ALERTS, states)


@pytest.mark.parametrize("seeder_count, interval_s", [(24, 5), (40, 5), (40, 15), (40, 60), (60, 120)])
def test_an_unused_seeder_of_a_large_pool_has_no_alert_between_probes(tmp_path, seeder_count, interval_s):
    series = make_large_pool_series(seeder_count, has_loss=False)
    check_alert_states(tmp_path, series, interval_s, 'instance="tested"', dict.fromkeys(range(0, 600, 5), False))


@pytest.mark.parametrize("seeder_count, stopped_seeder_count", [(100, 0), (14, 26)])
def test_an_unused_seeder_has_no_alert_if_viewers_probe_extra_candidates(tmp_path, seeder_count, stopped_seeder_count):
    series = make_large_pool_series(seeder_count, has_loss=False, candidate_count=seeder_count + stopped_seeder_count)
    check_alert_states(tmp_path, series, 5, 'instance="tested"', dict.fromkeys(range(0, 300, 5), False))


def test_an_unused_seeder_has_no_alert_if_all_viewers_are_browsers(tmp_path):
    series = make_large_pool_series(14, has_loss=False)
    series |= {name: lambda _: 0 for name in series if "cyclic_probe" in name or "hellos" in name}
    check_alert_states(tmp_path, series, 5, 'instance="tested"', dict.fromkeys(range(0, 300, 5), False))


@pytest.mark.parametrize("interval_s", [5, 60])
@pytest.mark.parametrize("is_reachable", [False, True])
def test_a_seeder_that_no_joining_browser_probes_is_unreachable(tmp_path, is_reachable, interval_s):
    """Each of the other five seeders gains one connection in 2 s, until 300 s."""
    series = {'healthy{instance="tested"}': lambda _: 1,
              'seeder_viewer_connections{instance="tested"}': lambda _: 0,
              'seeder_viewer_hellos_total{instance="tested"}': lambda time_s: is_reachable * min(time_s, 300),
              'seeder_cyclic_probes_total{instance="tested"}': lambda _: 0}
    for instance in "tested", *range(5):
        series[f'server_capacity_bytes_per_second{{instance="{instance}"}}'] = lambda _: 10 ** 8
        series.setdefault(f'seeder_viewer_connections{{instance="{instance}"}}', lambda time_s: min(time_s, 300) // 2)
    states = dict.fromkeys(range(100 + 2 * interval_s, 1200, 5), not is_reachable)
    check_alert_states(tmp_path, series, interval_s, 'alertname="BraidcastSeederUnreachable"', states)


@pytest.mark.xfail(strict=True, reason="browsers that already play probe no further seeder")
def test_known_issue_a_firewalled_seeder_raises_an_alert_while_no_browser_joins(tmp_path):
    series = make_large_pool_series(14, has_loss=False)
    series |= {name: lambda _: 0 for name in series if "cyclic_probe" in name or "hellos" in name}
    check_alert_states(tmp_path, series, 5, 'alertname="BraidcastSeederUnreachable"', {300: True})


@pytest.mark.parametrize("has_loss", [False, True])
@pytest.mark.parametrize("seeder_count, max_delay_s", [(40, 160), (60, 220), (200, 220)])
def test_a_seeder_of_a_large_pool_is_unreachable_after_a_missed_probe_cycle(tmp_path, seeder_count, max_delay_s,
                                                                            has_loss):
    series = make_large_pool_series(seeder_count, has_loss)
    series['seeder_viewer_hellos_total{instance="tested"}'] = lambda time_s: min(time_s, 200)
    states = {200: False} | dict.fromkeys(range(200 + max_delay_s, 600, 5), True)
    check_alert_states(tmp_path, series, 5, 'alertname="BraidcastSeederUnreachable"', states)


@pytest.mark.parametrize("interval_s", [30, 60])
@pytest.mark.parametrize("has_audience_left", [False, True])
def test_restarts_of_seeders_are_no_drop_of_an_audience_that_is_connected(tmp_path, interval_s, has_audience_left):
    """30 viewers play. The counter restarts 5 s before the scrape at 360 s."""
    def count_played_segments(time_s):
        return 30 * time_s if time_s < 360 else 0 if has_audience_left else 30 * (time_s - 355)
    series = {'seeder_reported_played_segments_total{instance="s"}': count_played_segments,
              'seeder_stream_viewers{instance="s"}':
                  lambda time_s: 30 * (time_s < 360 or time_s > 360 and not has_audience_left),
              'seeder_viewer_connections{instance="s"}': lambda time_s: 120 * (time_s < 360 or not has_audience_left)}
    states = dict.fromkeys(range(370, 480, 5), has_audience_left)
    check_alert_states(tmp_path, series, interval_s, 'alertname="BraidcastAudienceDropped"', states)


@pytest.mark.parametrize("has_probe_loss", [False, True])
def test_lossy_alert_ends_within_45_s_of_a_repair_before_any_viewer_retries(tmp_path, has_probe_loss):
    repair_time_s = 160
    series = make_lossy_seeder_series(lambda time_s: 20 * (time_s >= 240), has_probe_loss)
    series['seeder_loss_report_age_seconds{instance="lossy"}'] = lambda time_s: max(time_s - 155, 0)
    series['seeder_reported_excess_loss_ratio{instance="lossy"}'] = (
        lambda time_s: (time_s >= 120) * 0.3 * 0.5 ** (max(time_s - 155, 0) / 17))
    check_alert_states(tmp_path, series, 5, 'alertname="BraidcastSeederLinkLossy"',
                       {repair_time_s: True, repair_time_s + 45: has_probe_loss})
    check_alert_states(tmp_path, series, 5, 'alertname="BraidcastSeederAvoided"',
                       {repair_time_s: False, repair_time_s + 45: not has_probe_loss})


def make_takeover_series(interval_s, offset_s, takeover_time_s, standby_start_time_s=0, restarts=False):
    """The primary stops just before its scrape at 360 s. The standby is scraped `offset_s` after the primary."""
    def count_primary_segments(time_s):
        return "_" if time_s % interval_s else time_s + 1 if time_s < 360 else 0 if restarts else "stale"

    def count_standby_segments(time_s):
        is_scraped = time_s % interval_s == offset_s and time_s >= standby_start_time_s
        return max(time_s - takeover_time_s, 0) if is_scraped else "_"
    return {'publisher_published_segments_total{job="braidcast", instance="primary"}': count_primary_segments,
            'publisher_published_segments_total{job="braidcast", instance="standby"}': count_standby_segments,
            'up{job="braidcast", instance="standby"}':
                lambda time_s: int(time_s >= standby_start_time_s) if time_s % interval_s == offset_s else "_"}


@pytest.mark.parametrize("options", [{}, {"restarts": True}, {"standby_start_time_s": 360}])
@pytest.mark.parametrize("interval_s", SCRAPE_INTERVALS_S)
def test_a_takeover_does_not_raise_the_publication_alert(tmp_path, interval_s, options):
    for offset_s in 0, 3, interval_s - 1:
        series = make_takeover_series(interval_s, offset_s, takeover_time_s=363, **options)
        check_alert_states(tmp_path, series, 1, PUBLICATION_ALERT, dict.fromkeys(range(300, 700, 5), False))


@pytest.mark.parametrize("standby_start_time_s", [0, 1000])
@pytest.mark.parametrize("interval_s", SCRAPE_INTERVALS_S)
def test_a_failed_takeover_raises_the_publication_alert(tmp_path, interval_s, standby_start_time_s):
    for offset_s in 0, 3, interval_s - 1:
        series = make_takeover_series(interval_s, offset_s, 1000, standby_start_time_s)
        check_alert_states(tmp_path, series, 1, PUBLICATION_ALERT, dict.fromkeys(range(370 + interval_s, 900, 5), True))


@pytest.mark.parametrize("refusal_count", [1, 3])
@pytest.mark.parametrize("interval_s", SCRAPE_INTERVALS_S)
def test_a_momentary_refusal_raises_no_alert(tmp_path, interval_s, refusal_count):
    series = {"seeder_refused_retries_total": lambda time_s: 50 + refusal_count * (time_s >= 300)}
    check_alert_states(tmp_path, series, interval_s, REFUSAL_ALERT, dict.fromkeys(range(0, 600, 5), False))


@pytest.mark.parametrize("interval_s", SCRAPE_INTERVALS_S)
def test_one_viewer_that_retries_at_the_longest_delay_raises_the_refusal_alert(tmp_path, interval_s):
    series = {"seeder_refused_retries_total": lambda time_s: max(time_s - 294, 0) // 6}
    states = dict.fromkeys(range(335 + interval_s, 700, 5), True)
    check_alert_states(tmp_path, series, interval_s, REFUSAL_ALERT, states)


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


def list_origin_metric_names(deployment):
    """Those of a CDN origin with several streams, once it has added one."""
    token_path, secret_path = deployment.directory / "origin.token", deployment.directory / "cdn.secret"
    secret_path.write_text("s" * 32)
    run_braidcast("token", "--key", deployment.publisher_key_path, "--operator", "--streams", "*", "--output",
                  token_path, check=True)
    address = allocate_address()
    origin = deployment.start_process("origin", [
        BRAIDCAST, "watch", "--token-file", token_path, "--seeders", deployment.get_seeder_addresses(), "--streams",
        "*", "--cdn-origin", allocate_address(), "--cdn-secret-file", secret_path, "--metrics", address])
    origin.wait_for_log("added")
    names = {name.split("{")[0] for name in fetch_metrics(address)}
    origin.terminate()
    return names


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
    names |= list_origin_metric_names(deployment)
    assert set(re.findall(r"(?<!:)braidcast_\w+", ALERTS_PATH.read_text())) <= names
    assert set(re.findall(r"braidcast_\w+", (REPOSITORY / "docs" / "monitoring.md").read_text())) == names

    for query in ["sum(braidcast_healthy) == 5", "braidcast_viewer_played_segments_total > 0",
                  "sum(braidcast_seeder_reported_played_segments_total) > 0",
                  "min(braidcast_seeder_loss_report_age_seconds) < 5",
                  "sum(braidcast_seeder_cyclic_probe_candidates_total)"
                  " / sum(braidcast_seeder_cyclic_probes_total) == 3"]:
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
