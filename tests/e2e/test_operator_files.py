"""Configuration files, event files and failed writes."""
import base64
import json
import os
import resource
import subprocess

import pytest

from processes import BRAIDCAST, REPOSITORY, allocate_address, run_braidcast, wait_until

WATCH = ["watch", "--token-file", "keys/viewer.token", "--seeders", "127.0.0.1:1"]
TOKEN = ["token", "--key", "keys/publisher.key"]
SEED = ["seed", "--key", "keys/seeder.key", "--upload-cap-mbps", 10]
SIM = ["sim", REPOSITORY / "scenarios" / "match.toml"]
EVENT_LINE = '{"event":"stored","time_ms":1,"segment":1}\n'


def limit_file_size(size):
    return lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))


@pytest.mark.parametrize("text, arguments, token_count", [
    ("count = 3", [], 3), ("count = 3", ["--count", "010"], 10), ("count = 3", ["--count", " +010"], 10),
    ("count = 2\noperator = false\nmax-viewers = 2", [], 2), ("count = 2\nmax-viewers = 2", ["--operator"], 2)])
def test_piped_configuration_applies_below_the_command_line(deployment, text, arguments, token_count):
    result = run_braidcast(*TOKEN, "--config", "/dev/stdin", *arguments, input=text, cwd=deployment.directory)
    assert len(result.stdout.splitlines()) == token_count, result.stderr


def decode_viewer_limit(token):
    body = base64.urlsafe_b64decode(token.strip().split(".")[1] + "==")
    return body[32] >> 2  # The claims follow the publisher's public key.


@pytest.mark.parametrize("text, arguments, viewer_limit", [
    ("max_viewers = 2", ["--operator=false"], 2), ("max_viewers = 2", ["--operator", "--operator=0"], 2),
    ("max_viewers = 2\noperator = true", ["--operator=false"], 2), ('max_viewers = 2\noperator = "false"', [], 2),
    ("", ["--operator=false", "--max-viewers", 3], 3), ("operator = true", ["--max-viewers", 3], 3),
    ("max_viewers = 2", ["--operator"], 0)])
def test_false_flag_excludes_nothing(deployment, text, arguments, viewer_limit):
    result = run_braidcast(*TOKEN, "--config", "/dev/stdin", *arguments, input=text, cwd=deployment.directory)
    assert result.returncode == 0, result.stderr
    assert decode_viewer_limit(result.stdout) == viewer_limit
    assert ('overrides key "max-viewers"' in result.stderr) == (viewer_limit == 0)


@pytest.mark.parametrize("text, arguments, error", [
    ("max_viewers = 2\noperator = true", TOKEN, "excludes"), ("", [*TOKEN, "--operator=maybe"], "--operator"),
    ("", [*TOKEN, "--operator", "--max-viewers", 2], "excludes"),
    ("", ["lab", "absent.toml", "--dedicated-publisher"], "requires --hosts"),
    ("", ["lab", "absent.toml", "--dedicated-publisher=false"], "absent.toml"),
    ("", [*SEED, "--zero-copy=on", "--packet-ring=absent0"], "excludes"),
    ('packet_ring = "absent0"', [*SEED, "--zero-copy=off"], "absent0")])
def test_only_enabled_options_constrain_others(deployment, text, arguments, error):
    if arguments[0] == "seed":
        arguments = [*arguments, "--listen", allocate_address(), "--publisher", deployment.publisher_address]
    result = run_braidcast(*arguments, "--config", "/dev/stdin", input=text, cwd=deployment.directory)
    assert result.returncode == 2 and error in result.stderr, result.stderr


def test_scenario_options_are_decimal():
    result = run_braidcast(*SIM, "--scale", 0.01, "--duration-s", 2, "--seed", "09", "--threads", "08")
    assert "violations" in result.stdout, result.stderr
    result = run_braidcast("lab", "absent.toml", "--hosts", "127.0.0.1", "--host-index", 0, "--start-time-ms", "09",
                           "--output-directory", "absent")
    assert "absent.toml" in result.stderr


def test_event_file_with_an_incomplete_first_line_is_accepted(deployment):
    path = deployment.directory / "events"
    for content in EVENT_LINE[:21], f"{EVENT_LINE[:21]}\n{EVENT_LINE}":
        path.write_text(content)
        deployment.start_seeder("--events", path).wait_for_log("listening on")


@pytest.mark.parametrize("path", ["", "/dev/zero", "keys"])
def test_unusable_configuration_is_a_usage_error(deployment, path):
    result = run_braidcast(*TOKEN, "--config", path, cwd=deployment.directory)
    assert (result.returncode, result.stdout) == (2, "")


@pytest.mark.parametrize("arguments, content", [
    ([*WATCH, "--events"], '{"version": 1}'), ([*SIM, "--events"], EVENT_LINE),
    ([*SIM, "--report"], '{"title": "a schema", "type": "object"}'), ([*SIM, "--html"], "\0" * 9000 + "an image")],
    ids=["settings", "events", "schema", "image"])
def test_output_option_refuses_a_similar_file(deployment, arguments, content):
    (deployment.directory / "file").write_text(content)
    result = run_braidcast(*arguments, "file", cwd=deployment.directory)
    assert result.returncode == 2 and "holds other data" in result.stderr
    assert (deployment.directory / "file").read_text() == content


def test_events_option_refuses_a_real_report_and_the_settings_of_a_page(deployment):
    address = allocate_address()
    report_path, settings_path = deployment.directory / "report.json", deployment.directory / "braidcast.json"
    run_braidcast(*SIM, "--scale", "0.01", "--duration-s", "2", "--report", report_path)
    settings_path.write_text(
        run_braidcast("page-config", "--key", deployment.seeder_key_path, "--seeders", address, check=True).stdout)
    seed = ["seed", "--key", deployment.seeder_key_path, "--publisher", address, "--upload-cap-mbps", "100",
            "--listen", allocate_address()]
    for arguments, path in (SIM, report_path), (seed, settings_path):
        content = path.read_text()
        result = run_braidcast(*arguments, "--events", path, cwd=deployment.directory)
        assert result.returncode == 2 and "holds other data" in result.stderr
        assert path.read_text() == content


def test_events_cannot_share_standard_output_with_media(deployment):
    result = run_braidcast(*WATCH, "--events", "/dev/stdout", cwd=deployment.directory)
    assert (result.returncode, result.stdout) == (2, "") and "expected two files" in result.stderr


@pytest.mark.parametrize("arguments", [["keygen", "other_keys"], [*TOKEN, "--output", "tokens"]])
def test_failed_write_is_no_usage_error(deployment, arguments):
    result = run_braidcast(*arguments, cwd=deployment.directory, preexec_fn=limit_file_size(10))
    assert result.returncode == 1 and "File too large" in result.stderr


def test_summary_that_cannot_be_printed_fails_the_run():
    with open("/dev/full", "w") as output:
        result = subprocess.run([BRAIDCAST, *SIM, "--scale", "0.01", "--duration-s", "2"], stdout=output,
                                stderr=subprocess.PIPE, text=True, timeout=60)
    assert result.returncode == 1 and "cannot write to standard output" in result.stderr


def test_events_stay_whole_lines_and_block_no_seeder(deployment, sample_path, tmp_path):
    limited_path, torn_path, fifo_path = (tmp_path / name for name in ("limited", "torn", "fifo"))
    limited_path.write_text(EVENT_LINE * 1000)
    torn_path.write_text(EVENT_LINE + EVENT_LINE[:20])
    os.mkfifo(fifo_path)
    limited_seeder = deployment.start_seeder("--events", limited_path,
                                             preexec_fn=limit_file_size(limited_path.stat().st_size + 20))
    for path in torn_path, fifo_path:
        deployment.start_seeder("--events", path)
    deployment.start_publisher(sample_path).wait_for_events("published", 2)  # Each needs all three seeders.

    limited_seeder.wait_for_log("cannot write")
    assert limited_path.read_text() == EVENT_LINE * 1000
    wait_until(lambda: torn_path.read_text().count("\n") >= 3, "an event after the incomplete line")
    assert torn_path.read_text().splitlines()[1] == EVENT_LINE[:20]
    with fifo_path.open() as fifo:
        assert json.loads(fifo.readline())["event"] == "stored"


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
    assert json.loads((tmp_path / "report.json").read_text())["unstarted_viewers"] > 0
    assert result.returncode == 1


@pytest.mark.parametrize("arguments", [[*SEED, "--config"], ["sim"], ["lab"]])
def test_deeply_nested_toml_key_is_refused(tmp_path, arguments):
    (tmp_path / "deep.toml").write_text(".".join(200_000 * "a") + " = 1\n")
    result = run_braidcast(*arguments, tmp_path / "deep.toml")
    assert result.returncode == 2 and "a key has over 16 dotted parts" in result.stderr


@pytest.mark.parametrize("arguments", [
    ["revoke", "--key", "keys/issuer.key", "--seeders", "127.0.0.1:1", "--token-file"], ["token", "--key"],
    [*TOKEN, "--config"], ["watch", "--output", "-", "--token-file"], ["sim"], ["lab"], ["merge-reports"]])
def test_endless_file_is_refused_within_bounded_memory(deployment, arguments):
    process = subprocess.Popen([BRAIDCAST, *arguments, "/dev/zero"], cwd=deployment.directory,
                               preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CPU, (2, 2)))
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    assert process.returncode == 2 and usage.ru_maxrss < 300_000
