"""`lab` and `merge-reports`, with real processes and signals."""
import json
import random
import signal
import time

import pytest

from processes import BRAIDCAST, Process, find_child_ids, is_process_running, run_braidcast, wait_until

NO_VIOLATIONS = dict.fromkeys(["integrity", "deadline", "replication", "upload_cap", "live_edge", "recovery"], 0)
POOL = """
[stream]
bitrate_kbps = 2000

[[seeders]]
name = "edge"
count = 8
upload_cap_mbps = 20
rtt_ms = [0, 10]

[[viewers]]
name = "home"
count = 10
join_s = [0, 1]
loss_percent = [0, 4]
rtt_ms = [20, 120]
clock_offset_ms = [-3600000, 3600000]
clock_drift_ppm = [-100, 100]
"""


def write_scenario(directory, duration_s, faults=(), extra_text=""):
    path = directory / "scenario.toml"
    tables = "".join("\n[[faults]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fault.items())
                     for fault in faults)
    path.write_text(f"duration_s = {duration_s}\n{POOL}{extra_text}{tables}")
    return path


def run_for_report(directory, *arguments):
    result = run_braidcast(*arguments, "--report", directory / "report.json", timeout_s=90)
    assert result.returncode in (0, 1), result.stderr
    report = json.loads((directory / "report.json").read_text())
    assert report["passed"] == (result.returncode == 0)
    return report


@pytest.fixture
def start_lab(tmp_path):
    processes = []

    def start_process(*arguments):
        processes.append(Process([BRAIDCAST, "lab", *arguments], tmp_path / f"lab{len(processes)}"))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


def start_hosts(start_lab, scenario_path, host_count, *options, start_delay_ms=3000):
    network = f"127.{random.SystemRandom().randrange(1, 255)}.{random.SystemRandom().randrange(255)}"
    hosts = ",".join(f"{network}.{index + 1}" for index in range(host_count))
    start_time_ms = int(time.time() * 1000) + start_delay_ms
    return [start_lab(scenario_path, "--hosts", hosts, "--host-index", index, "--start-time-ms", start_time_ms,
                      "--output-directory", scenario_path.parent / f"output{index}", *options)
            for index in range(host_count)]


def test_every_fault_action_keeps_the_promises(tmp_path):
    path = write_scenario(tmp_path, 24, [
        dict(at_s=4.4, action="kill", target="edge", select="busiest", duration_s=3),
        dict(at_s=6.3, action="pause", target="edge", duration_s=3),
        dict(at_s=8.2, action="partition", target="edge", duration_s=3),
        dict(at_s=10.1, action="stop", target="edge", duration_s=2),
        dict(at_s=11.5, action="isolate_from_publisher", target="edge", count=2, duration_s=3),
        dict(at_s=13.0, action="corrupt", target="edge", corrupt_percent=20, duration_s=2),
        dict(at_s=14.0, action="set_link", target="edge", loss_percent=20, duration_s=2),
        dict(at_s=15.0, action="rebind", target="home", count=5),
        dict(at_s=19.4, action="kill", target="publisher", duration_s=1)])
    report = run_for_report(tmp_path, "lab", path, "--html", tmp_path / "report.html")
    assert report["violations"] == NO_VIOLATIONS, report["first_violations"]
    assert report["passed"] and report["recovery_checked_count"] >= 10 and report["viewer_segments"] >= 200
    assert set(report["skips_by_reason"]) == {"never_published"}, report["first_skips"]
    assert report["diagnostics"]["audits"]["count"] > 0
    assert (tmp_path / "report.html").read_text().count("<svg") == 4


def test_viewer_faults_count_as_skips_and_exceed_the_limit(tmp_path):
    path = write_scenario(tmp_path, 12, [dict(at_s=5.5, action=action, target="home", duration_s=4)
                                         for action in ("kill", "stop", "pause")], "max_skip_ratio = 0\n")
    report = run_for_report(tmp_path, "lab", path)
    assert report["violations"] == NO_VIOLATIONS, report["first_violations"]
    # Two viewers miss the deadlines at 7, 8 and 9 s. The segment that is due at 6 s was released at 5.2 s.
    assert report["skips_by_reason"]["viewer_down"] == 6 and report["viewers_with_skips"] >= 3
    assert not report["passed"] and "max_skip_ratio" in report["exceeded_limits"][0]


def test_two_hosts_merge_into_one_report(tmp_path, start_lab):
    path = write_scenario(tmp_path, 8, [dict(at_s=4.4, action="kill", target="edge", select="busiest", count=2)])
    for host in start_hosts(start_lab, path, 2):
        assert host.wait(timeout=60) == 0, host.read_log()
    report = run_for_report(tmp_path, "merge-reports", tmp_path / "output0", tmp_path / "output1")
    assert report["passed"] and report["violations"] == NO_VIOLATIONS, report
    assert report["viewer_count"] == 10 and report["skipped_segments"] == 0 and report["recovery_checked_count"] > 0
    assert 0.2 < report["diagnostics"]["machines"]["cross_machine_traffic_ratio"] < 0.8
    assert report["diagnostics"]["machines"]["jumbo_datagram_host_count"] == 2
    assert report["diagnostics"]["machines"]["unconnected_pair_count"] == 0
    assert any("2 of 2 hosts sent jumbo datagrams" in note for note in report["notes"])

    records_path = tmp_path / "output1" / "host-1.records"
    records_path.write_bytes(records_path.read_bytes()[:-20])
    report = run_for_report(tmp_path, "merge-reports", tmp_path)
    assert not report["passed"] and "records of 1 hosts are missing" in report["exceeded_limits"][0]
    assert report["viewer_count"] == 5 and report["diagnostics"]["machines"]["unobserved_viewer_count"] == 5


def test_publisher_and_standby_each_have_a_dedicated_host(tmp_path, start_lab):
    path = write_scenario(tmp_path, 7, [dict(at_s=3.6, action="kill", target="publisher")],
                          "\n[publisher]\nstandby = true\n")
    for host in start_hosts(start_lab, path, 3, "--dedicated-publisher", "--max-packets-per-datagram", 1):
        assert host.wait(timeout=60) == 0, host.read_log()
    report = run_for_report(tmp_path, "merge-reports", tmp_path)
    assert report["passed"] and report["skipped_segments"] == 0, report
    assert report["diagnostics"]["machines"]["jumbo_datagram_host_count"] == 0
    assert run_for_report(tmp_path, "merge-reports", tmp_path / "output2")["viewer_count"] == 10


def test_killed_host_leaves_no_process_and_is_reported(tmp_path, start_lab):
    hosts = start_hosts(start_lab, write_scenario(tmp_path, 14), 3)
    hosts[2].wait_for_log("10 s of")
    worker_ids = find_child_ids(hosts[2].pid)
    hosts[2].kill()
    assert len(worker_ids) == 3
    wait_until(lambda: not any(map(is_process_running, worker_ids)), "the end of the workers")
    assert run_braidcast(*hosts[2].args[1:]).returncode == 2  # A restart would replace its records.
    assert [host.wait(timeout=60) for host in hosts] == [0, 0, -signal.SIGKILL]
    report = run_for_report(tmp_path, "merge-reports", tmp_path)
    assert report["violations"] == NO_VIOLATIONS, report["first_violations"]
    assert "cut short" in report["exceeded_limits"][0]
    assert set(report["skips_by_reason"]) == {"viewer_down"} and report["viewers_with_skips"] == 3


def test_late_host_counts_what_its_viewers_missed(tmp_path, start_lab):
    start_hosts(start_lab, write_scenario(tmp_path, 60), 1, start_delay_ms=-50_000)[0].wait(timeout=60)
    assert run_for_report(tmp_path, "merge-reports", tmp_path)["skipped_segments"] > 10 * 40


def test_interrupt_ends_the_workers_and_fails_the_run(tmp_path, start_lab):
    lab = start_lab(write_scenario(tmp_path, 600), "--report", tmp_path / "report.json")
    lab.wait_for_log("the stream starts")
    worker_ids = find_child_ids(lab.pid)
    lab.send_signal(signal.SIGINT)
    assert lab.wait(timeout=30) == 1
    assert len(worker_ids) == 10 and not any(map(is_process_running, worker_ids))
    assert "cut short" in (tmp_path / "report.json").read_text()


@pytest.mark.parametrize("arguments, expected_text", [
    (["--host-index", 0], "--hosts"),
    (["--hosts", "127.0.0.2", "--host-index", 1, "--start-time-ms", 1, "--output-directory", "."], "--host-index is 1"),
    (["--hosts", "127.0.0.2", "--host-index", 0, "--start-time-ms", 1, "--output-directory", "."], "-ms is 1,"),
    (["--report", "missing/report.json"], "--report is missing/report.json")])
def test_usage_errors_name_the_option(tmp_path, arguments, expected_text):
    result = run_braidcast("lab", write_scenario(tmp_path, 5), *arguments, cwd=tmp_path)
    assert result.returncode == 2 and expected_text in result.stderr


def test_merge_needs_records(tmp_path):
    result = run_braidcast("merge-reports", tmp_path)
    assert result.returncode == 2 and "no readable records file" in result.stderr


def test_sole_holder_restores_three_holders_without_a_publisher(tmp_path):
    # The window is 18 Mbit, and the holder can send 32 Mbit in 2 s: not even two copies for the four that restart.
    path = tmp_path / "scenario.toml"
    path.write_text("""
        duration_s = 21
        stream = {bitrate_kbps = 1000}
        seeders = [{name = "edge", count = 5, upload_cap_mbps = 16, rtt_ms = [0, 10], loss_percent = [0, 1]}]
        viewers = [{name = "home", count = 1}]
        faults = [{at_s = 16.4, action = "kill", target = "publisher"},
                  {at_s = 16.4, action = "kill", target = "edge", count = 4, duration_s = 1}]
        """)
    report = run_for_report(tmp_path, "lab", path)
    assert report["violations"] == NO_VIOLATIONS, report["first_violations"]
    assert report["viewer_segments"] - report["skipped_segments"] >= 12
