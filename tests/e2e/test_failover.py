"""Publishers and seeders fail by real signals, and viewers continue."""
import signal
import time

import pytest

from processes import allocate_address, wait_until
from streams import FFMPEG, assert_consistent_output


def start_feed(deployment, sample_path, addresses):
    """Sends the same live stream to each UDP address."""
    outputs = "|".join(f"[f=mpegts:onfail=ignore]udp://{address}?pkt_size=1316" for address in addresses)
    return deployment.start_process(
        "ffmpeg", [*FFMPEG, "-re", "-i", sample_path, "-map", "0", "-c", "copy", "-f", "tee", outputs])


def wait_for_playback_from(viewer, publisher):
    """Waits until the viewer plays a segment that the publisher publishes from now on."""
    segment = publisher.wait_for_events("published")[-1]["segment"]
    wait_until(lambda: any(event["segment"] >= segment for event in viewer.read_events("played")),
               f"{viewer.name} to play segment {segment}")


def stop_and_check_viewer(viewer, publishers):
    viewer.terminate()
    viewer.wait(timeout=10)
    assert_consistent_output(viewer, publishers)


@pytest.mark.parametrize("failure_signal", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_standby_takes_over_and_repeats_no_media(deployment, long_sample_path, failure_signal):
    feed_addresses = [allocate_address(), allocate_address()]
    standby_address = allocate_address()
    deployment.start_seeders(4, "--publisher", f"{deployment.publisher_address},{standby_address}")
    primary = deployment.start_publisher(f"udp://{feed_addresses[0]}")
    primary.wait_for_log("publishing with")
    standby = deployment.start_publisher(f"udp://{feed_addresses[1]}", address=standby_address)
    standby.wait_for_log("on standby")
    viewer = deployment.start_viewer()
    start_feed(deployment, long_sample_path, feed_addresses)
    primary.wait_for_events("published", 2)

    primary.send_signal(failure_signal)
    first_event = standby.wait_for_events("published")[0]
    if failure_signal == signal.SIGSTOP:
        primary.send_signal(signal.SIGCONT)
        primary.wait_for_log("steps down to standby")
    wait_for_playback_from(viewer, standby)

    last_event = primary.read_events("published")[-1]
    assert last_event["segment"] < first_event["segment"]
    assert first_event["position_ms"] == last_event["position_ms"] + last_event["duration_ms"]
    assert viewer.read_events("skipped") == []
    stop_and_check_viewer(viewer, [primary, standby])


def test_publisher_restarts_with_only_its_key(deployment, long_sample_path):
    deployment.start_seeders(3)
    viewer = deployment.start_viewer()
    first_publisher = deployment.start_publisher(long_sample_path)
    first_publisher.wait_for_events("published", 2)
    first_publisher.kill()
    first_publisher.wait()

    second_publisher = deployment.start_publisher(long_sample_path)
    wait_for_playback_from(viewer, second_publisher)
    last_segment = first_publisher.read_events("published")[-1]["segment"]
    assert second_publisher.read_events("published")[0]["segment"] > last_segment
    stop_and_check_viewer(viewer, [first_publisher, second_publisher])


def test_rolling_restart_of_all_seeders_costs_no_skip(deployment, long_sample_path):
    seeders = deployment.start_seeders(4)
    viewer = deployment.start_viewer()
    publisher = deployment.start_publisher(long_sample_path)
    first_segment = publisher.wait_for_events("published")[0]["segment"]
    for seeder in seeders:
        seeder.terminate()
        assert seeder.wait(timeout=10) == 0
        successor = deployment.start_seeder(address=seeder.address)
        wait_until(lambda: first_segment in [event["segment"] for event in successor.read_events("stored")],
                   f"{successor.name} to fetch the window")
    wait_for_playback_from(viewer, publisher)
    assert viewer.read_events("skipped") == []
    stop_and_check_viewer(viewer, [publisher])


def test_publication_stops_below_three_seeders_and_resumes(deployment, long_sample_path):
    paused_seeder = deployment.start_seeders(3)[0]
    viewer = deployment.start_viewer()
    publisher = deployment.start_publisher(long_sample_path)
    publisher.wait_for_events("published")

    paused_seeder.send_signal(signal.SIGSTOP)
    publisher.wait_for_log(r"fewer than three seeders are live \(2 of")
    published_count = len(publisher.read_events("published"))
    time.sleep(2)  # Two more segments end.
    assert len(publisher.read_events("published")) == published_count

    paused_seeder.send_signal(signal.SIGCONT)
    wait_for_playback_from(viewer, publisher)
    published = publisher.read_events("published")
    assert all(event["holder_count"] == 3 for event in published)
    assert {event["segment"] for event in published} <= {event["segment"] for event in
                                                         paused_seeder.read_events("stored")}
    stop_and_check_viewer(viewer, [publisher])


def test_recording_of_a_file_continues_after_a_restart_of_all_roles(deployment, long_sample_path):
    publishers, viewers = [], []
    for _ in range(2):
        seeders = deployment.start_seeders(3)
        viewers.append(deployment.start_viewer("--output", deployment.directory / "match.ts"))
        viewers[-1].wait_for_log("the seeders answer")
        publishers.append(deployment.start_publisher(long_sample_path, "--state-directory", deployment.directory / "s"))
        viewers[-1].wait_for_events("played", 2)
        viewers[-1].terminate()
        assert viewers[-1].wait(10) == 0
        for server in [publishers[-1], *seeders]:
            server.kill()
        deployment.seeders.clear()
    first_hashes, second_hashes = ({event["sha256"] for event in viewer.read_events("played")} for viewer in viewers)
    assert not first_hashes & second_hashes
    assert not viewers[1].read_events("skipped")
