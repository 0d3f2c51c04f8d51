"""`load` never reports a failure as a success."""
import json
import subprocess

from processes import BRAIDCAST, allocate_address, run_braidcast
from streams import FFMPEG


def test_unstarted_viewers_and_a_publisher_outage_count_as_skipped(deployment, tmp_path, sample_path):
    deployment.start_seeders(4, "--upload-cap-mbps", 10)[0].wait_for_log("listening on")
    loads = {name: deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
        "--viewers", 20, "--join-rate", 10, "--duration-s", 14, "--report", tmp_path / name, *arguments])
        for name, arguments in {"strict": [], "tolerant": ["--expect-refusals"]}.items()}
    publisher = deployment.start_publisher(sample_path)
    publisher.wait_for_events("published", 4)
    publisher.kill()

    statuses = {name: load.wait(30) for name, load in loads.items()}
    reports = {name: json.loads((tmp_path / name).read_text()) for name in loads}
    assert statuses["strict"] == 1
    for name, report in reports.items():
        # The pool carries at most 9 viewers, and no segment is due in the last 4 s.
        assert report["unstarted_viewers"] >= 11
        assert report["viewers_with_skips"] == 20
        assert report["skipped_segments"] >= 11 * 6 + 9 * 3
        assert f"{report['unstarted_viewers']} never started" in loads[name].read_log()
        assert any("never started" in limit for limit in report["exceeded_limits"]) == (name == "strict")
        assert any("skip_ratio" in limit for limit in report["exceeded_limits"]) == (
            name == "strict" or report["unstarted_viewers"] < 20)
        assert statuses[name] == (0 if report["passed"] else 1)


def test_refused_viewers_fail_a_short_run(deployment, tmp_path, long_sample_path):
    deployment.start_seeders(4, "--upload-cap-mbps", 10)
    deployment.start_publisher(long_sample_path).wait_for_events("published", 2)
    result = run_braidcast("load", "--token-file", deployment.token_path, "--seeders", deployment.seeders[0].address,
                           "--viewers", 30, "--join-rate", 30, "--duration-s", 5, "--report", tmp_path / "report")
    assert result.returncode == 1 and "viewers were refused" in result.stderr


def test_signal_before_all_viewers_have_joined_fails_the_run(deployment, tmp_path):
    load = deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", allocate_address(), "--viewers", 100,
        "--join-rate", 1, "--duration-s", 600, "--report", tmp_path / "report"])
    load.wait_for_log("warning")
    load.terminate()
    assert load.wait(30) == 1 and "viewers joined before the end" in load.read_log()


def test_all_browsers_of_a_small_stream_start_while_the_caps_suffice(deployment, tmp_path):
    source_path = tmp_path / "small.ts"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "color=size=64x36:duration=60", "-c:v", "libx264", "-g", "25",
                    source_path], check=True)
    deployment.start_seeders(3, "--upload-cap-mbps", 50)
    deployment.start_publisher(source_path).wait_for_events("published")
    run_braidcast("load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
                  "--viewers", 400, "--join-rate", 100, "--duration-s", 14, "--browser", "chromium",
                  "--first-address", "127.1.0.1", "--report", tmp_path / "report", timeout_s=60)
    assert json.loads((tmp_path / "report").read_text())["unstarted_viewers"] == 0
