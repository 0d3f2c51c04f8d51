"""`publish --input rtmp://`, with ffmpeg as the encoder."""
import signal
import socket
from contextlib import ExitStack, suppress

from players import compute_frame_checksums, start_encoder
from processes import allocate_address, wait_until

STREAM_KEY = "secret-key"
RTMP_VERSION = b"\x03"
HANDSHAKE_SIZE = 1536


def start_rtmp_publisher(deployment):
    deployment.start_seeders(3)
    viewer, address = deployment.start_viewer(), allocate_address()
    publisher = deployment.start_publisher(f"rtmp://{address}/live/{STREAM_KEY}")
    publisher.wait_for_log("publishing with")
    return publisher, viewer, address


def wait_for_playback(publisher, viewer):
    publisher.wait_for_log(r"(?s)closed.*no input")
    wait_until(lambda: len(viewer.read_events("played")) == len(publisher.read_events("published")), "playback")


def test_only_the_right_stream_key_is_published_and_no_frame_changes(deployment, sample_path):
    publisher, viewer, address = start_rtmp_publisher(deployment)
    for path in ("live/wrong", f"live/{STREAM_KEY}x", f"live/{STREAM_KEY[:-1]}", f"other/{STREAM_KEY}", "\x7f/\x7f"):
        assert start_encoder(deployment, sample_path, "-f", "flv", f"rtmp://{address}/{path}").wait(30) != 0
    publisher.wait_for_log("its application or stream key differs")
    url = f"rtmp://{address}/live/{STREAM_KEY}"
    assert start_encoder(deployment, sample_path, "-c:v", "flv1", "-f", "flv", url).wait(30) != 0
    publisher.wait_for_log("its codec is flv1; expected H.264")
    assert not publisher.read_events("published")

    host, port = address.split(":")
    with socket.create_connection((host, int(port))):  # An idle client must not keep the encoder out.
        assert start_encoder(deployment, sample_path, "-f", "flv", url).wait(60) == 0
    wait_for_playback(publisher, viewer)
    assert compute_frame_checksums(viewer.output_path) == compute_frame_checksums(sample_path)
    assert not viewer.read_events("skipped") and STREAM_KEY not in publisher.read_log()
    publisher.terminate()
    assert publisher.wait(10) == 0


def test_reconnection_beside_a_silent_connection_is_a_reported_gap(deployment, sample_path):
    publisher, viewer, address = start_rtmp_publisher(deployment)
    url = f"rtmp://{address}/live/{STREAM_KEY}"
    encoder = start_encoder(deployment, sample_path, "-output_ts_offset", "100", "-f", "flv", url)
    publisher.wait_for_events("published", 2)
    encoder.send_signal(signal.SIGSTOP)
    publisher.wait_for_log(r"(?s)receiving input.*no input")
    assert start_encoder(deployment, sample_path, "-f", "flv", url).wait(60) == 0
    wait_for_playback(publisher, viewer)
    expected = compute_frame_checksums(sample_path)
    assert compute_frame_checksums(viewer.output_path)[-len(expected):] == expected
    assert sum(event["duration_ms"] for event in viewer.read_events("skipped")) >= 2900
    assert viewer.read_events("gap")


def test_accepts_simultaneous_connections(deployment):
    host, port = start_rtmp_publisher(deployment)[2].split(":")
    with ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection((host, int(port)), 30)) for _ in range(6)]
        for connection in connections:
            connection.sendall(RTMP_VERSION + bytes(HANDSHAKE_SIZE))
            assert connection.recv(1) == RTMP_VERSION


def test_idle_connections_neither_exclude_nor_displace_an_encoder(deployment, sample_path):
    publisher, viewer, address = start_rtmp_publisher(deployment)
    host, port = address.split(":")
    with ExitStack() as stack:
        def open_idle_connections():
            return [stack.enter_context(socket.create_connection((host, int(port)), 30)) for _ in range(300)]

        oldest_connection, *other_connections = open_idle_connections()
        for connection in other_connections:
            with suppress(ConnectionError):
                connection.sendall(RTMP_VERSION + bytes(2 * HANDSHAKE_SIZE))
        encoder = start_encoder(deployment, sample_path, "-f", "flv", f"rtmp://{address}/live/{STREAM_KEY}")
        publisher.wait_for_events("published")
        assert oldest_connection.recv(1) == b""
        open_idle_connections()
        assert encoder.wait(60) == 0
    wait_for_playback(publisher, viewer)
    assert compute_frame_checksums(viewer.output_path) == compute_frame_checksums(sample_path)
