"""A viewer whose process, player, disk or network input misbehaves."""
import fcntl
import os
import random
import select
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from processes import wait_until
from streams import assert_consistent_output

LIVE_DELAY_MS = 4000


def assert_played_by_deadline(viewer, publisher):
    ingest_times = {event["segment"]: event["ingest_time_ms"] for event in publisher.read_events("published")}
    delays_ms = [event["time_ms"] - ingest_times[event["segment"]] for event in viewer.read_events("played")]
    assert max(delays_ms) <= LIVE_DELAY_MS


def stop_viewer(viewer):
    viewer.terminate()
    assert viewer.wait(30) == 0


def test_suspended_viewer_reports_what_it_missed_and_returns_to_the_live_edge(deployment, publisher):
    viewer = deployment.start_viewer()
    viewer.wait_for_events("played", 2)
    time.sleep(0.3)
    viewer.send_signal(signal.SIGSTOP)
    time.sleep(8)
    viewer.send_signal(signal.SIGCONT)
    viewer.wait_for_events("played", 3)
    stop_viewer(viewer)

    assert 6 <= len(viewer.read_events("skipped")) <= 11
    assert {event["reason"] for event in viewer.read_events("skipped")} == {"late"}
    assert_consistent_output(viewer, [publisher])
    assert_played_by_deadline(viewer, publisher)


def open_socket_pair():
    return [end.detach() for end in socket.socketpair()]


@pytest.mark.parametrize("open_descriptors", [os.pipe, open_socket_pair])
def test_viewer_that_is_suspended_during_a_write_plays_nothing_after_its_deadline(
        deployment, publisher, open_descriptors):
    read_descriptor, write_descriptor = open_descriptors()
    viewer = deployment.start_viewer("--output", "-", stdout=write_descriptor)
    os.close(write_descriptor)
    with open(read_descriptor, "rb") as output, ThreadPoolExecutor() as executor:
        # A segment exceeds the default buffer, so the first write cannot end until the output is read.
        assert select.select([output], [], [], 30)[0]
        viewer.send_signal(signal.SIGSTOP)
        time.sleep(LIVE_DELAY_MS / 1000 + 1)
        timely_size = len(output.read1(1 << 24))
        resumption_time_ms = int(time.time() * 1000)
        viewer.send_signal(signal.SIGCONT)
        executor.submit(output.read)
        try:
            wait_until(lambda: viewer.read_events("played"), "a played event")
        finally:
            viewer.kill()
    first_event = viewer.read_events("played")[0]
    if first_event["time_ms"] < resumption_time_ms and first_event["size_bytes"] > timely_size:
        pytest.fail(f"only {timely_size} bytes of {first_event} were written by the deadline")
    assert ("late_ms" in first_event) == (first_event["size_bytes"] > timely_size)


def test_stalled_player_costs_reported_skips_and_no_memory(deployment, publisher):
    # With glibc's adaptive threshold, up to 2.7 MB of freed segment buffers stay resident from time to time.
    environment = os.environ | {"MALLOC_MMAP_THRESHOLD_": "131072"}
    viewer = deployment.start_viewer("--output", "-", stdout=subprocess.PIPE, env=environment)
    viewer.wait_for_events("skipped", 2)
    memory_kib = viewer.read_memory_kib()
    skips = viewer.wait_for_events("skipped", 8)
    assert viewer.read_memory_kib() - memory_kib < 2000  # The 8 segments are 4,000 kB.
    assert {event["reason"] for event in skips} == {"player_stalled"}

    with ThreadPoolExecutor() as executor:
        output = executor.submit(viewer.stdout.read)
        try:
            viewer.wait_for_events("played", 2)
        finally:
            stop_viewer(viewer)
    assert_consistent_output(viewer, [publisher], output.result())


def test_player_that_never_reads_gets_exactly_the_segments_reported_as_played(deployment, publisher):
    viewer = deployment.start_viewer("--output", "-", stdout=subprocess.PIPE)
    viewer.wait_for_events("skipped", 1)
    viewer.terminate()
    assert viewer.wait(30) == 1
    assert_consistent_output(viewer, [publisher], viewer.stdout.read())


def test_output_failures_give_clear_errors_and_exit_status_1(deployment, publisher):
    full_disk = deployment.start_viewer("--output", "/dev/full")
    closed_pipe = deployment.start_viewer("--output", "-", stdout=subprocess.PIPE)
    unread_pipe = deployment.start_viewer("--output", "-", stdout=subprocess.PIPE)
    full_events = deployment.start_viewer("--events", "/dev/full")
    closed_pipe.stdout.read(188)
    closed_pipe.stdout.close()
    unread_pipe.wait_for_events("played")
    unread_pipe.terminate()
    full_events.wait_for_log("cannot write")
    size = full_events.output_path.stat().st_size
    wait_until(lambda: full_events.output_path.stat().st_size > size + 600_000, "output after the events file failed")
    full_events.terminate()

    for viewer, message in [(full_disk, "No space left on device"), (closed_pipe, "closed"),
                            (unread_pipe, "did not read"), (full_events, "No space left on device")]:
        assert viewer.wait(30) == 1
        assert message in viewer.read_log()


def test_stalled_log_and_events_readers_do_not_stop_playback(deployment, publisher, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    with open(tmp_path / "fifo", "r+b", buffering=0) as fifo:
        fifo.write(b"x" * fcntl.fcntl(fifo, fcntl.F_GETPIPE_SZ))
        viewer = deployment.start_viewer("--events", tmp_path / "fifo", stderr=fifo)
        wait_until(lambda: viewer.output_path.exists() and viewer.output_path.stat().st_size > 1_200_000,
                   "three segments of output")


def find_udp_port(process):
    sockets = {os.readlink(path) for path in Path(f"/proc/{process.pid}/fd").iterdir()}
    rows = [line.split() for line in Path("/proc/net/udp6").read_text().splitlines()[1:]]
    return next(int(row[1].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in sockets)


def test_random_datagrams_neither_disturb_a_viewer_nor_grow_memory(deployment, publisher):
    viewer = deployment.start_viewer()
    viewer.wait_for_events("played", 2)
    servers = [publisher, *deployment.seeders]
    ports = [find_udp_port(viewer), *(int(server.address.split(":")[1]) for server in servers)]
    memory_kib = [process.read_memory_kib() for process in (viewer, *servers)]
    start_time = time.monotonic()

    generator = random.Random(1)
    for _ in range(1000):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for port in ports * 20:
                size = generator.choice([0, 1, 40, generator.randrange(1232), 1232, 1232, 9000])
                message_type = bytes([generator.randrange(0x28)])
                sender.sendto((message_type + generator.randbytes(size))[:size], ("127.0.0.1", port))
        time.sleep(0.002)
    viewer.wait_for_events("played", 4)

    # Each process got 35 MB of random datagrams. A server's window is still filling, at 500 kB/s.
    limit_kib = 4000 + 550 * (time.monotonic() - start_time)
    assert max(process.read_memory_kib() - old for process, old in zip((viewer, *servers), memory_kib)) < limit_kib
    stop_viewer(viewer)
    assert viewer.read_events("skipped") == []
    assert_consistent_output(viewer, [publisher])
