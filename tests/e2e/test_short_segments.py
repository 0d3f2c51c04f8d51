"""A real encoder's stream in segments of 200 ms."""
import re
import signal

import pytest

from feeds import Feed
from players import start_http_viewer
from processes import allocate_address, fetch_url, wait_until
from test_takeover import encode_media

DURATION_S = 14


def test_short_segments_stay_byte_exact_through_a_takeover_and_serve_hls_and_an_automatic_delay(deployment):
    media = encode_media(DURATION_S, keyframe_interval_s=2)
    standby_address = allocate_address()
    deployment.start_seeders(4, "--publisher", f"{deployment.publisher_address},{standby_address}")
    primary = Feed(deployment, "udp", "--segment-duration-ms", 200)
    standby = Feed(deployment, "udp", "--segment-duration-ms", 200, "--standby", address=standby_address)
    primary.publisher.wait_for_log("publishing with")
    standby.publisher.wait_for_log("on standby")
    recorder, automatic = start_http_viewer(deployment), deployment.start_viewer("--live-delay-ms", "auto")
    for feed in (primary, standby):
        feed.start_sending(media, DURATION_S, 0.5)
    primary.publisher.wait_for_events("published", 30)
    primary.publisher.send_signal(signal.SIGKILL)

    wait_until(lambda: recorder.output_path.stat().st_size >= len(media) or recorder.read_events("skipped"), "media")
    assert recorder.output_path.read_bytes() == media
    assert len(recorder.read_events("played")) >= DURATION_S * 5
    durations = re.findall(r"#EXTINF:([\d.]+)", fetch_url(recorder.url + "stream.m3u8")[1])
    assert len(durations) >= 3 and set(durations) == {"2.000"}

    changes = automatic.read_events("live_delay")
    assert 200 < changes[0]["live_delay_ms"] < 2000
    published = {event["segment"]: event for feed in (primary, standby)
                 for event in feed.publisher.read_events("published")}
    assert len(automatic.read_events("played")) >= 20
    for played in automatic.read_events("played"):
        ingest_time_ms = published[played["segment"]]["ingest_time_ms"]
        delays_ms = [4000] + [change["live_delay_ms"] for change in changes if change["time_ms"] < ingest_time_ms]
        assert played["sha256"] == published[played["segment"]]["sha256"]
        assert played["time_ms"] - played.get("late_ms", 0) <= ingest_time_ms + delays_ms[-1] + 1


def test_distant_publisher_keeps_up_with_short_segments(deployment, long_sample_path):
    deployment.start_seeders(4)
    publisher = deployment.start_publisher(long_sample_path, "--segment-duration-ms", 100, "--emulate-link",
                                           "rtt_ms=300")
    publisher.wait_for_events("published", 151, timeout_s=60)
    first_segment = publisher.read_events("published")[0]["segment"]
    stalled_indexes = [int(number) - first_segment
                       for number in re.findall(r"is stalled.*? segment (\d+)", publisher.read_log())]
    assert len(stalled_indexes) == publisher.read_log().count("is stalled")
    assert all(index < 15 for index in stalled_indexes)
    if stalled_indexes:
        pytest.xfail("seeders learn the segment duration only from the stream's first part")
