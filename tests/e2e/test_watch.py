"""Recordings, restarts and diagnoses of `watch`."""
import functools
import re
import resource
import signal
import subprocess

import pytest

from players import start_encoder
from processes import allocate_address, fetch_url, wait_until
from streams import FFMPEG, assert_consistent_output


def fetch_playlist_numbers(address):
    text = fetch_url(f"http://{address}/stream.m3u8")[1]
    return [int(re.search(rf"#EXT-X-{tag}:(\d+)", text)[1])
            for tag in ("TARGETDURATION", "MEDIA-SEQUENCE", "DISCONTINUITY-SEQUENCE")]


def test_restarted_viewer_continues_its_recording_and_its_playlist(deployment, publisher):
    path, address = deployment.directory / "match.ts", allocate_address()
    full_disk = deployment.start_viewer("--output", "/dev/full")
    recording, numbers = b"", []
    for _ in range(2):
        viewer = deployment.start_viewer("--output", path, "--http", address)
        viewer.wait_for_events("played", 3)
        numbers.append(fetch_playlist_numbers(address))
        viewer.terminate()
        assert viewer.wait(10) == 0
        assert path.read_bytes().startswith(recording)
        assert_consistent_output(viewer, [publisher], path.read_bytes()[len(recording):])
        recording = path.read_bytes()
    before, after = numbers
    assert after[0] == before[0] and after[1] > before[1] and after[2] > before[2]
    assert full_disk.wait(10) == 1
    assert [event.get("reason") for event in full_disk.read_events()] == ["write_failed"]


def test_restarted_viewer_reports_the_gap_in_its_recording(deployment, publisher):
    viewers = []
    for missed_count in (0, 4):
        publisher.wait_for_events("published", missed_count)
        viewers.append(deployment.start_viewer("--output", deployment.directory / "match.ts"))
        viewers[-1].wait_for_events("played")
        viewers[-1].terminate()
        assert viewers[-1].wait(10) == 0
    before, after = (viewer.read_events("played") for viewer in viewers)
    gap = range(before[-1]["segment"] + 1, after[0]["segment"])
    missing_ms, reported_ms = (sum(event["duration_ms"] for event in events if event["segment"] in gap)
                               for events in (publisher.read_events("published"), viewers[1].read_events("skipped")))
    assert missing_ms > 0 and abs(reported_ms - missing_ms) <= 100


def sum_skipped_ms(viewers, segments):
    return sum(event["duration_ms"] for viewer in viewers for event in viewer.read_events("skipped")
               if event["segment"] in segments)


def test_restarted_viewer_does_not_repeat_the_skips_of_its_previous_runs(deployment, publisher):
    path = deployment.directory / "match.ts"
    viewers = []
    for is_disk_full in (False, True, True, False):
        if is_disk_full:
            limit_size = functools.partial(resource.setrlimit, resource.RLIMIT_FSIZE, 2 * (path.stat().st_size,))
            viewers.append(deployment.start_viewer("--output", path, preexec_fn=limit_size))
        else:
            viewers.append(deployment.start_viewer("--output", path))
            viewers[-1].wait_for_events("played")
            viewers[-1].terminate()
        assert viewers[-1].wait(30) == int(is_disk_full)
        publisher.wait_for_events("published", 2)
    gap = range(viewers[0].read_events("played")[-1]["segment"] + 1, viewers[-1].read_events("played")[0]["segment"])
    missing_ms = sum(event["duration_ms"] for event in publisher.read_events("published") if event["segment"] in gap)
    assert abs(sum_skipped_ms(viewers, gap) - missing_ms) <= 100


def test_restarted_viewer_reports_the_gap_after_a_restart_of_all_servers(deployment, long_sample_path):
    viewers = []
    for timestamp_offset_s in ("0", "1000"):  # The same bytes again would be a late copy.
        location = f"udp://{allocate_address()}"  # A file would lose no media.
        servers = [*deployment.start_seeders(3), deployment.start_publisher(location)]
        servers[-1].wait_for_log("publishing with")
        servers.append(start_encoder(
            deployment, long_sample_path, "-output_ts_offset", timestamp_offset_s, "-f", "mpegts", location))
        viewers.append(deployment.start_viewer("--output", deployment.directory / "match.ts"))
        viewers[-1].wait_for_events("played")
        viewers[-1].terminate()
        assert viewers[-1].wait(10) == 0
        for server in servers:
            server.kill()
        deployment.seeders.clear()
    last, first = viewers[0].read_events("played")[-1], viewers[1].read_events("played")[0]
    missing_ms = first["time_ms"] - last["time_ms"] - 1000
    assert abs(sum_skipped_ms(viewers, range(last["segment"], first["segment"])) - missing_ms) < missing_ms / 2
    gap, = viewers[1].read_events("gap")
    assert gap["segment"] == first["segment"] and gap["min_duration_ms"] <= missing_ms <= gap["max_duration_ms"]
    assert first["is_unverified"] and "input is unverified" in viewers[1].read_log()


@pytest.mark.parametrize("restart_count", [10, 12], ids=["before_end_marker", "after_end_marker"])
def test_restarted_viewer_reports_the_gap_before_the_end_of_the_stream(deployment, restart_count):
    clip_path, path = deployment.directory / "clip.ts", deployment.directory / "match.ts"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72:duration=12", "-c:v", "libx264", "-preset",
                    "ultrafast", "-g", "500", clip_path], check=True)
    deployment.start_seeders(3)
    viewers = [deployment.start_viewer("--output", path)]
    viewers[0].wait_for_log("no stream has started")
    publisher = deployment.start_publisher(clip_path)
    viewers[0].wait_for_events("played")
    viewers[0].terminate()
    assert viewers[0].wait(10) == 0
    wait_until(lambda: len(publisher.read_events("published")) >= restart_count, f"{restart_count} segments")
    viewers.append(deployment.start_viewer("--output", path))
    wait_until(lambda: viewers[1].read_events("skipped"), "the report of the gap")
    missing = publisher.read_events("published")[len(viewers[0].read_events("played")):]
    reported_ms = sum_skipped_ms(viewers, [event["segment"] for event in missing])
    assert abs(reported_ms - sum(event["duration_ms"] for event in missing)) <= 100


def test_viewer_that_is_refused_for_the_whole_stream_fails(deployment, sample_path):
    deployment.start_seeders(3, "--upload-cap-mbps", 10)
    viewers = [deployment.start_viewer() for _ in range(12)]
    for viewer in viewers:
        viewer.wait_for_log("no stream has started")
    deployment.start_publisher(sample_path)
    statuses = [viewer.wait(60) for viewer in viewers]
    assert statuses == [0 if viewer.output_path.stat().st_size else 1 for viewer in viewers]
    assert any("ended before any of it was played: the seeders had no capacity" in viewer.read_log()
               for viewer in viewers)


def test_restarted_viewer_reports_the_gap_after_the_last_deadline(deployment, sample_path):
    path = deployment.directory / "match.ts"
    deployment.start_seeders(3)
    recorder, other_viewer = deployment.start_viewer("--output", path), deployment.start_viewer()
    recorder.wait_for_log("no stream has started")
    publisher = deployment.start_publisher(sample_path)
    recorder.wait_for_events("played")
    recorder.terminate()
    assert recorder.wait(10) == 0 and other_viewer.wait(60) == 0
    viewer = deployment.start_viewer("--output", path, "--live-delay-ms", 2000)
    wait_until(lambda: viewer.read_events("skipped"), "the report of the gap")
    last_segment = recorder.read_events("played")[-1]["segment"]
    missing = [event for event in publisher.read_events("published") if event["segment"] > last_segment]
    reported_ms = sum_skipped_ms([recorder, viewer], [event["segment"] for event in missing])
    assert abs(reported_ms - sum(event["duration_ms"] for event in missing)) <= 100

    # The recording is now between two streams, so restarted seeders get no commit from it, and no further gap follows.
    for process in [viewer, *deployment.seeders]:
        process.terminate()
        assert process.wait(10) == 0
    deployment.seeders.clear()
    deployment.start_seeders(3)
    viewer = deployment.start_viewer("--output", path)
    viewer.wait_for_log("no stream has started")
    deployment.start_publisher(sample_path)
    assert viewer.wait(60) == 0 and not viewer.read_events("skipped")
    assert path.read_bytes().endswith(sample_path.read_bytes())


def test_restarted_viewer_with_a_longer_delay_does_not_report_an_input_gap_again(deployment, long_sample_path):
    path, address = deployment.directory / "match.ts", allocate_address()
    deployment.start_seeders(3)
    deployment.start_publisher(f"udp://{address}").wait_for_log("publishing with")
    viewer = deployment.start_viewer("--output", path)
    encoder = start_encoder(deployment, long_sample_path, "-f", "mpegts", f"udp://{address}")
    viewer.wait_for_events("played")
    encoder.kill()
    viewer.wait_for_events("played", 2)
    start_encoder(deployment, long_sample_path, "-f", "mpegts", f"udp://{address}")
    wait_until(lambda: viewer.read_events("skipped"), "the report of the input gap")
    viewer.terminate()
    assert viewer.wait(10) == 0
    restarted_viewer = deployment.start_viewer("--output", path, "--live-delay-ms", 10000)
    restarted_viewer.wait_for_events("played")
    assert sum_skipped_ms([restarted_viewer], [event["segment"] for event in viewer.read_events("skipped")]) == 0


def test_restart_gap_has_its_own_segment_number_after_other_skips(deployment, long_sample_path):
    path, address = deployment.directory / "match.ts", allocate_address()
    deployment.start_seeders(3)
    publisher = deployment.start_publisher(f"udp://{address}")
    publisher.wait_for_log("publishing with")
    viewer = deployment.start_viewer("--output", path)
    encoder = start_encoder(deployment, long_sample_path, "-f", "mpegts", f"udp://{address}")
    viewer.wait_for_events("played")
    viewer.terminate()
    assert viewer.wait(10) == 0
    other_viewer = deployment.start_viewer()
    other_viewer.wait_for_events("played")
    encoder.kill()
    other_viewer.wait_for_log("not playing")
    viewer = deployment.start_viewer("--output", path)
    viewer.wait_for_log("not playing")
    viewer.send_signal(signal.SIGSTOP)  # It skips the first segments after the input pause.
    start_encoder(deployment, long_sample_path, "-f", "mpegts", f"udp://{address}")
    publisher.wait_for_events("published", 6)
    viewer.send_signal(signal.SIGCONT)
    viewer.wait_for_events("played")
    segments = [event["segment"] for event in viewer.read_events("skipped")]
    assert segments == sorted(set(segments))


def test_events_are_not_written_into_the_recording(deployment):
    path = deployment.directory / "match.ts"
    viewer = deployment.start_viewer("--seeders", allocate_address(), "--output", path, "--events", path)
    assert viewer.wait(10) == 2 and "--output and --events" in viewer.read_log()


def test_too_short_live_delay_is_named_with_one_that_works(deployment, publisher):
    link = ("--emulate-link", "rtt_ms=100")
    viewer = deployment.start_viewer("--live-delay-ms", 1100, *link)
    delay_ms = int(viewer.wait_for_log(r"--live-delay-ms 1100 is too short.* use --live-delay-ms (\d+)")[1])
    assert delay_ms <= 2500
    deployment.start_viewer("--live-delay-ms", delay_ms, *link).wait_for_events("played", 2)
