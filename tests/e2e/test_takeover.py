"""A publisher fails. Beside a standby, viewers get the encoder's exact bytes; without one, an exact report."""
import signal
import subprocess
import time
from pathlib import Path

import pytest

from feeds import DATAGRAM_SIZE, Feed
from processes import allocate_address, wait_until
from streams import make_encoder_command

MUX_RATE_BPS = 4_500_000
VIDEO_HEADER = b"\x47\x01\x00"


def encode_media(duration_s, keyframe_interval_s=1):
    """The mux rate is constant, so a byte count stands for a duration."""
    return subprocess.run([*make_encoder_command(duration_s, "128x72"), "-g", str(25 * keyframe_interval_s),
                           "-muxrate", str(MUX_RATE_BPS), "-"], check=True, capture_output=True).stdout


def start_redundant_feeds(deployment, kind):
    standby_address = allocate_address()
    deployment.start_seeders(4, "--publisher", f"{deployment.publisher_address},{standby_address}")
    feeds = [Feed(deployment, kind), Feed(deployment, kind, "--standby", address=standby_address)]
    feeds[0].publisher.wait_for_log("publishing with")
    feeds[1].publisher.wait_for_log("on standby")
    return feeds


def assert_identical_playback(viewer, media):
    """A player with a buffer of 200 ms does not stall. A network input releases its last frame only after a timeout."""
    wait_until(lambda: viewer.output_path.stat().st_size >= len(media) or viewer.read_events("skipped"), "all media")
    assert viewer.read_events("skipped") == []
    assert viewer.output_path.read_bytes() == media
    delays_ms, position_ms = [], 0
    for event in viewer.read_events("played"):
        if event["size_bytes"] > 100_000:
            delays_ms.append(event["time_ms"] - position_ms)
        position_ms += event["size_bytes"] * 8000 / MUX_RATE_BPS
    assert max(delays_ms) - delays_ms[0] < 200, delays_ms


def assert_reports_match_gap(viewer, media):
    """The output is the start of `media` with one gap, and the reports add up to that."""
    output = viewer.output_path.read_bytes()
    last_size = viewer.read_events("played")[-1]["size_bytes"]
    missing_size = media.index(output[-last_size:]) + last_size - len(output)
    assert missing_size > 0
    reported_ms = sum(event["duration_ms"] for event in viewer.read_events("skipped"))
    assert reported_ms == pytest.approx(missing_size * 8000 / MUX_RATE_BPS, abs=100)


@pytest.mark.parametrize(("kind", "failure", "standby_delay_s", "keyframe_interval_s"), [
    ("udp", signal.SIGKILL, 0.3, 2), ("srt", signal.SIGSTOP, -0.3, 1)])
def test_takeover_leaves_the_output_byte_identical(deployment, kind, failure, standby_delay_s, keyframe_interval_s):
    media = encode_media(6, keyframe_interval_s)
    primary, standby = start_redundant_feeds(deployment, kind)
    viewer = deployment.start_viewer()
    primary.start_sending(media, 6, 0.5)
    standby.start_sending(media, 6, 0.5 + standby_delay_s)
    primary.publisher.wait_for_events("published", 3)
    time.sleep(0.6)
    primary.publisher.send_signal(failure)
    standby.publisher.wait_for_events("published")
    if failure == signal.SIGSTOP:
        primary.publisher.send_signal(signal.SIGCONT)
        primary.publisher.wait_for_log("steps down to standby")
    assert_identical_playback(viewer, media)


def test_datagram_that_one_path_loses_comes_from_the_other(deployment):
    media = encode_media(8, 2)
    feeds = start_redundant_feeds(deployment, "udp")
    viewer = deployment.start_viewer()
    for feed, loss_time_s in zip(feeds, (2.5, 6.5)):
        offset = int(loss_time_s * MUX_RATE_BPS / 8) // DATAGRAM_SIZE * DATAGRAM_SIZE
        while not media.startswith(VIDEO_HEADER, offset):
            offset += DATAGRAM_SIZE
        feed.start_sending(media[:offset] + media[offset + DATAGRAM_SIZE:], 8, 0.5)
    for feed in feeds:
        feed.publisher.wait_for_log("lost packets; passing the stream")
    assert_identical_playback(viewer, media)


def test_late_standby_on_a_pipe_continues_when_the_other_encoder_dies(deployment):
    media = encode_media(8, 2)
    standby_address = allocate_address()
    deployment.start_seeders(4, "--publisher", f"{deployment.publisher_address},{standby_address}")
    primary = Feed(deployment, "pipe")
    primary.publisher.wait_for_log("publishing with")
    viewer = deployment.start_viewer()
    start_time = time.monotonic()
    primary.start_sending(media, 8)
    primary.publisher.wait_for_events("published", 3)
    standby = Feed(deployment, "pipe", "--standby", address=standby_address)
    # Its input begins inside the stream, where the first timestamp may precede the first PCR.
    offset = len(media) // 8 // 188 * 188
    standby.start_sending(media[offset:], 7, start_time + 1 - time.monotonic())
    primary.publisher.wait_for_events("published", 2)
    time.sleep(0.6)
    primary.is_lost = True

    assert [process.wait(timeout=20) for process in (primary.publisher, viewer, standby.publisher)] == [0, 0, 0]
    assert_identical_playback(viewer, media)


def test_restart_without_a_standby_reports_the_lost_duration(deployment):
    media = encode_media(12)
    deployment.start_seeders(3)
    feed = Feed(deployment, "udp")
    feed.publisher.wait_for_log("publishing with")
    viewer = deployment.start_viewer()
    feed.start_sending(media, 12)
    feed.publisher.wait_for_events("published", 2)
    time.sleep(0.5)
    feed.publisher.kill()
    time.sleep(1)
    last_segment = deployment.start_publisher(feed.location).wait_for_events("published", 2)[-1]["segment"]
    wait_until(lambda: last_segment in [event["segment"] for event in viewer.read_events("played")], "playback")
    viewer.terminate()
    viewer.wait(timeout=10)
    assert_reports_match_gap(viewer, media)


def test_service_does_not_repeat_a_file_that_was_published_late(deployment, sample_path):
    seeders = deployment.start_seeders(3)
    publisher = deployment.start_publisher(sample_path)
    publisher.wait_for_events("published")
    seeders[0].send_signal(signal.SIGSTOP)
    time.sleep(5)
    seeders[0].send_signal(signal.SIGCONT)
    assert publisher.wait(timeout=40) == 3
    assert "reached the seeders too late" in publisher.read_log()
    assert sum(event["size_bytes"] for event in publisher.read_events("published")) == sample_path.stat().st_size
    unit_path = Path(__file__).parents[2] / "packaging/braidcast.service.in"
    assert "RestartPreventExitStatus=3 4 5" in unit_path.read_text().splitlines()


def test_standby_exits_with_a_restartable_error_if_nothing_of_its_file_is_published(deployment, tmp_path):
    input_path = tmp_path / "input.ts"
    input_path.write_bytes(encode_media(2))
    seeders = deployment.start_seeders(3)
    standby = deployment.start_publisher(input_path, "--standby")
    standby.wait_for_log("on standby")
    for seeder in seeders:
        seeder.kill()
    assert standby.wait(60) == 1
    assert standby.read_events("published") == []


def test_file_of_still_pictures_causes_no_takeover(deployment, tmp_path):
    path = tmp_path / "slides.ts"
    path.write_bytes(b"".join(
        subprocess.run([*make_encoder_command(12, "128x72"), "-vf", f"trim=end=12,select='{selection}'",
                        "-fps_mode", "vfr", "-g", "1", "-"], check=True, capture_output=True).stdout
        for selection in ("eq(n,0)", "not(mod(n,50))")))
    standby_address = allocate_address()
    deployment.start_seeders(4, "--publisher", f"{deployment.publisher_address},{standby_address}")
    primary = deployment.start_publisher(path)
    standby = deployment.start_publisher(path, "--standby", address=standby_address)
    wait_until(lambda: standby.read_events("published") or primary.poll() is not None, "a takeover or an exit", 120)
    if standby.read_events("published"):
        pytest.fail("the standby has published a segment")


def test_declared_delay_keeps_a_late_standby_in_the_iteration_of_a_loop(deployment):
    media = encode_media(2) * 6
    standby_address = allocate_address()
    deployment.start_seeders(4, "--publisher", f"{deployment.publisher_address},{standby_address}")
    primary = Feed(deployment, "srt")
    standby = Feed(deployment, "srt", "--standby", "--feed-delay-ms", "2120", address=standby_address)
    primary.publisher.wait_for_log("publishing with")
    viewer = deployment.start_viewer()
    primary.start_sending(media, 12, 0.5)
    standby.start_sending(media, 12, 2.5)
    primary.publisher.wait_for_events("published", 7)
    primary.publisher.kill()
    standby.publisher.wait_for_log("at the next byte")
    wait_until(lambda: viewer.output_path.stat().st_size >= len(media), "all media")
    published = primary.publisher.read_events("published") + standby.publisher.read_events("published")
    assert sum(event["size_bytes"] for event in published) < len(media) * 7 // 6
    assert viewer.output_path.read_bytes() == media


def test_rtp_numbers_keep_a_late_standby_in_the_iteration_of_a_loop(deployment):
    media = encode_media(2) * 6
    primary, standby = start_redundant_feeds(deployment, "rtp")
    viewer = deployment.start_viewer()
    primary.start_sending(media, 12, 0.5)
    standby.start_sending(media, 12, 2.7)
    primary.publisher.wait_for_events("published", 7)
    primary.publisher.kill()
    wait_until(lambda: viewer.output_path.stat().st_size >= len(media) or viewer.read_events("gap"), "all media")
    assert viewer.read_events("gap") == []
    assert viewer.output_path.read_bytes() == media


def test_restart_on_a_loop_from_one_udp_sender_omits_only_its_downtime(deployment):
    deployment.start_seeders(4)
    feed = Feed(deployment, "udp")
    feed.publisher.wait_for_log("publishing with")
    viewer = deployment.start_viewer()
    feed.start_sending(encode_media(2) * 12, 24, 0.5)
    feed.publisher.wait_for_events("published", 6)
    feed.publisher.kill()
    deployment.start_publisher(feed.location)
    wait_until(lambda: viewer.read_events("gap"), "the restarted publisher's media", timeout_s=30)
    [gap] = viewer.read_events("gap")
    assert gap["max_duration_ms"] - gap["min_duration_ms"] <= 1501
    assert gap["max_duration_ms"] < 6000


def test_undeclared_delay_of_one_iteration_is_omitted_and_reported(deployment):
    iteration = encode_media(2)
    media = iteration * 12
    standby_address = allocate_address()
    deployment.start_seeders(4, "--publisher", f"{deployment.publisher_address},{standby_address}")
    primary = Feed(deployment, "srt")
    standby = Feed(deployment, "srt", "--standby", address=standby_address)
    primary.publisher.wait_for_log("publishing with")
    viewer = deployment.start_viewer()
    primary.start_sending(media, 24, 0.5)
    standby.start_sending(media, 24, 2.7)
    primary.publisher.wait_for_events("published", 7)
    primary.publisher.kill()
    wait_until(lambda: len(viewer.read_events("played")) >= 10, "the standby's media", timeout_s=40)
    # The standby has the next byte only 2.2 s after the primary, so an earlier segment repeats media.
    last, first = primary.publisher.read_events("published")[-1], standby.publisher.read_events("published")[0]
    missing_ms = first["ingest_time_ms"] - last["ingest_time_ms"] - last["duration_ms"] - 2200
    [gap] = viewer.read_events("gap")
    assert gap["min_duration_ms"] <= missing_ms <= gap["max_duration_ms"]
    assert "--feed-delay-ms" in standby.publisher.read_log()


def test_restart_of_all_servers_continues_a_named_file_and_never_repeats_it(deployment, tmp_path):
    path = tmp_path / "input.ts"
    path.write_bytes(encode_media(5))
    seeders = deployment.start_seeders(3)
    first = deployment.start_publisher(path, "--broadcast-id", "final")
    first.wait_for_events("published", 2)
    first.terminate()
    assert first.wait(timeout=20) == 0
    for seeder in seeders:
        seeder.kill()
    deployment.start_seeders(3)
    second = deployment.start_publisher(path, "--broadcast-id", "final")
    assert second.wait(timeout=40) == 0
    third = deployment.start_publisher(path, "--broadcast-id", "final")
    assert third.wait(timeout=40) == 0
    sizes = [event["size_bytes"] for each in (first, second, third) for event in each.read_events("published")]
    assert sum(sizes) == path.stat().st_size
