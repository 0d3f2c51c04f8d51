"""`audience-report` agrees with the viewers of real processes, whatever happens to seeders and their disks."""
import fcntl
import json
import os
import signal

import pytest

from browser_site import start_seeders_behind_link
from processes import BRAIDCAST, allocate_address, fetch_metrics, run_braidcast, wait_until
from test_page_states import EMBED_SCRIPT
from test_page_transports import wait_for_transport
from tokens import issue_token

VIEWER_COUNT = 30


def start_load(deployment, name, *arguments):
    process = deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
        "--viewers", VIEWER_COUNT, "--duration-s", 100, "--report", deployment.directory / name, *arguments])
    process.report_path = deployment.directory / name
    return process


def finish_load(process):
    process.terminate()
    process.wait(30)
    return json.loads(process.report_path.read_text())


def make_report(directory, *arguments):
    result = run_braidcast("audience-report", *directory.glob("sessions*"), "--report", directory / "audience.json",
                           "--html", directory / "audience.html", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads((directory / "audience.json").read_text())


def test_report_equals_the_viewers_records_despite_killed_seeders_and_a_rotation(deployment, tmp_path,
                                                                                 long_sample_path):
    seeders = [deployment.start_seeder("--session-log", tmp_path / f"sessions{index}", "--upload-cap-mbps", 300,
                                       "--threads", 1 + index % 2) for index in range(7)]
    deployment.start_publisher(long_sample_path).wait_for_events("published", 3)
    token_id, token = issue_token(deployment, "fan", "--with-id").read_text().split()
    (tmp_path / "fan.token").write_text(token)
    fan = deployment.start_viewer("--token-file", tmp_path / "fan.token")
    loads = {"udp": start_load(deployment, "udp"), "webtransport": start_load(deployment, "web", "--webtransport")}
    for seeder in seeders[:2]:
        fan.wait_for_events("played", 3)
        seeder.kill()
    (tmp_path / "sessions2").rename(tmp_path / "sessions2.1")
    fan.send_signal(signal.SIGSTOP)
    seeders[-1].wait_for_events("stored", 6)
    fan.send_signal(signal.SIGCONT)
    fan.wait_for_events("played", 4)
    fan.terminate()
    fan.wait(30)
    truth = {name: finish_load(load) for name, load in loads.items()}
    for seeder in seeders[2:]:
        seeder.terminate()
    for seeder in seeders[2:]:
        assert seeder.wait(30) == 0

    fan_report = make_report(tmp_path, "--token-id", token_id)
    assert fan_report["played_segments"] == len(fan.read_events("played"))
    assert abs(fan_report["skipped_ms"] - sum(event["duration_ms"] for event in fan.read_events("skipped"))) < 10
    assert fan_report["fan"]["sessions"][0]["incidents"][0]["cause"] == "device"
    report = make_report(tmp_path)
    print(truth, report["transports"])
    assert (report["unique_tokens"], report["peak_viewers"], report["sessions"]) == (2, *[2 * VIEWER_COUNT + 1] * 2)
    for name, expected in truth.items():
        for key, expected_count in [("played_segments", expected["viewer_segments"] - expected["skipped_segments"]),
                                    ("skipped_segments", expected["skipped_segments"])]:
            assert report["transports"][name][key] - (fan_report[key] if name == "udp" else 0) == expected_count
    assert abs(report["transports"]["webtransport"]["startup_ms"]["p50"] - truth["webtransport"]["startup_ms"]["p50"]
               ) < 200
    assert abs(report["viewer_minutes"] * 60 / report["played_segments"] - 1) < 0.02
    text = "".join(path.read_text() for path in tmp_path.glob("sessions*"))
    assert "127.0.0.1" not in text and "braidcast-viewer" not in text and (tmp_path / "sessions2").stat().st_size > 0


@pytest.mark.parametrize("disk_state", ["blocked", "full"])
def test_blocked_and_full_disks_delay_no_media(deployment, tmp_path, long_sample_path, disk_state):
    """A viewer reports to one seeder of its choice, so all seeders have the same disk."""
    os.mkfifo(tmp_path / "blocked")
    with open(tmp_path / "blocked", "r+b", buffering=0) as pipe:
        pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
        addresses = [allocate_address() for _ in range(4)]
        for address in addresses:
            deployment.start_seeder("--session-log", "/dev/full" if disk_state == "full" else tmp_path / "blocked",
                                    "--metrics", address)

        def count_records(kind):
            metric = f"braidcast_seeder_session_log_{kind}_records_total"
            return sum(fetch_metrics(address)[metric] for address in addresses)

        deployment.start_publisher(long_sample_path).wait_for_events("published", 3)
        load = start_load(deployment, "load.json")
        deployment.seeders[0].wait_for_events("stored", 8)
        report = finish_load(load)
        assert report["passed"] and report["viewer_segments"] > 5 * VIEWER_COUNT and report["skipped_segments"] == 0
        assert count_records("written") == 0
        if disk_state == "full":
            wait_until(lambda: count_records("dropped"), "dropped records")
            assert max(seeder.read_log().count("No space left on device") for seeder in deployment.seeders) == 1
        else:
            os.set_blocking(pipe.fileno(), False)
            wait_until(lambda: (pipe.read(1 << 16), count_records("written"))[1], "queued records")


def test_segments_that_a_stalled_player_loses_count_as_skipped(deployment, tmp_path, long_sample_path):
    seeders = [deployment.start_seeder("--session-log", tmp_path / f"sessions{index}") for index in range(4)]
    deployment.start_publisher(long_sample_path).wait_for_events("published", 3)
    os.mkfifo(tmp_path / "player")
    with open(tmp_path / "player", "r+b", buffering=0):
        fan = deployment.start_viewer("--output", tmp_path / "player")
        fan.wait_for_events("skipped", 3, timeout_s=60)
        fan.terminate()
        fan.wait(30)
    for seeder in seeders:
        seeder.terminate()
    for seeder in seeders:
        seeder.wait(30)
    report = make_report(tmp_path)
    stalled_count = sum(event["reason"] == "player_stalled" for event in fan.read_events("skipped"))
    assert 3 <= report["skipped_segments"] <= stalled_count


def test_report_never_overwrites_a_log_or_repeats_a_token(deployment, tmp_path):
    (tmp_path / "log").write_text("")
    result = run_braidcast("audience-report", tmp_path / "log", "--report", tmp_path / "log")
    assert result.returncode == 2 and "expected two files" in result.stderr
    result = run_braidcast("audience-report", tmp_path / "log", "--token-id", deployment.token_path.read_text())
    assert result.returncode == 2 and "16 hex digits" in result.stderr and "braidcast-viewer" not in result.stderr


def test_browser_reports_one_session_across_a_change_of_transport(deployment, site, tmp_path, long_sample_path):
    site.write_websocket_config(start_seeders_behind_link(deployment, 5, "--session-log", tmp_path / "sessions"))
    deployment.start_publisher(long_sample_path)
    browser = site.start_browser("chromium")
    browser.wait_for_events("played", 6, timeout_s=60)
    deployment.link.send_signal(signal.SIGHUP)  # Blocks UDP.
    wait_for_transport(browser, "websocket")
    played_count = len(browser.wait_for_events("played", 6))
    for seeder in deployment.seeders:
        seeder.terminate()
    for seeder in deployment.seeders:
        seeder.wait(30)
    report = make_report(tmp_path)
    assert (report["sessions"], report["peak_viewers"]) == (1, 1)
    assert played_count - 4 <= report["played_segments"] <= len(browser.read_events("played")) + 1
    for name in ["webtransport", "websocket"]:
        assert report["transports"][name]["played_segments"] > 0 and report["transports"][name]["mean_rtt_ms"] >= 20


def test_browser_reports_what_its_blocked_page_has_dropped(deployment, site, browser, tmp_path, long_sample_path):
    seeders = [deployment.start_seeder("--session-log", tmp_path / f"sessions{index}") for index in range(4)]
    site.write_config(deployment.get_seeder_addresses())
    deployment.start_publisher(long_sample_path).wait_for_events("published", 3)
    browser.get(site.url + "page.css")
    browser.set_script_timeout(90)
    browser.execute_async_script(EMBED_SCRIPT, deployment.token_path.read_text().strip())
    browser.execute_script("for (const end = Date.now() + 7000; Date.now() < end;);")
    wait_until(lambda: browser.execute_script("return events.some(({ type }) => type === 'skipped')"), "a skip")
    seeders[0].wait_for_events("stored", 5)
    browser.execute_script("player.destroy()")
    for seeder in seeders:
        seeder.terminate()
    for seeder in seeders:
        seeder.wait(30)
    assert make_report(tmp_path)["skipped_segments"] >= 3
