"""An input delivers what it has received, and resumes by itself."""
import select
import signal
import socket
import subprocess
import time

from feeds import DATAGRAM_SIZE
from namespaces import Machine
from players import compute_frame_checksums, start_encoder
from processes import allocate_address, fetch_metrics, wait_until
from streams import FFMPEG, assert_same_bytes
from test_encoders import FRAME_RATE, run_cases, start_network_publisher

CLIP_DURATION_S = 6


def check_srt_close(deployment, viewer, path):
    address = allocate_address()
    publisher = start_network_publisher(deployment, f"srt://{address}?mode=listener&latency_ms=3000")
    assert start_encoder(deployment, path, "-f", "mpegts", f"srt://{address}").wait(60) == 0
    publisher.wait_for_log(r"(?s)connection with \S+ closed.*no input")
    wait_until(lambda: len(viewer.read_events("played")) == len(publisher.read_events("published")), "playback")
    frame_count = (CLIP_DURATION_S - 1) * FRAME_RATE  # ffmpeg may close before it has sent its last frames.
    assert compute_frame_checksums(viewer.output_path)[:frame_count] == compute_frame_checksums(path)[:frame_count]


def send_clip(address, media, start_s=0, end_s=CLIP_DURATION_S):
    host, port = address.split(":")
    interval_s = CLIP_DURATION_S * DATAGRAM_SIZE / len(media)
    with socket.socket(type=socket.SOCK_DGRAM) as output:
        for index, offset in enumerate(range(0, len(media), DATAGRAM_SIZE)):
            if start_s <= index * interval_s < end_s:
                output.sendto(media[offset:offset + DATAGRAM_SIZE], (host, int(port)))
                time.sleep(interval_s)


def send_clip_through_two_relays(deployment, path, second_start_s):
    """The publisher calls a relay, which is replaced at 2.3 s of the clip."""
    srt_address, udp_address = allocate_address(), allocate_address()
    publisher = start_network_publisher(deployment, f"srt://{srt_address}")
    for start_s, end_s in ((0, 2.3), (second_start_s, CLIP_DURATION_S)):
        relay = deployment.start_process("srt", ["srt-live-transmit", f"udp://{udp_address}",
                                                 f"srt://{srt_address}?mode=listener"])
        relay.wait_for_log("Accepted SRT target connection")
        send_clip(udp_address, path.read_bytes(), start_s, end_s)
        if start_s == 0:
            relay.send_signal(signal.SIGKILL)
            publisher.wait_for_log(r"connection with \S+ closed")
    return publisher


def check_srt_repetition(deployment, viewer, path):
    """The second connection has the same address, and begins with media that has been published."""
    send_clip_through_two_relays(deployment, path, 1)
    wait_until(lambda: viewer.output_path.stat().st_size >= path.stat().st_size, "the whole stream")
    assert_same_bytes(viewer.output_path, path)


def check_srt_reconnection(deployment, viewer, path):
    """A relay restarts within a group of pictures, so neither connection's sequence numbers show the loss."""
    send_clip_through_two_relays(deployment, path, 2.7).wait_for_log("input has a gap")
    wait_until(lambda: len(viewer.read_events("played")) >= CLIP_DURATION_S - 1, "playback after the gap")
    assert viewer.read_events("skipped")


def check_srt_sender(deployment, viewer, path, options, outage_s=0):
    srt_address, udp_address = allocate_address(), allocate_address()
    publisher = start_network_publisher(deployment, f"srt://{srt_address}?mode=listener")
    sender = deployment.start_process("srt", ["srt-live-transmit", f"udp://{udp_address}",
                                              f"srt://{srt_address}?{options}"])
    sender.wait_for_log("SRT target connected")
    media = path.read_bytes()
    send_clip(udp_address, media)
    sender.send_signal(signal.SIGSTOP)
    time.sleep(outage_s)
    sender.send_signal(signal.SIGCONT)
    wait_until(lambda: viewer.output_path.stat().st_size >= len(media), "the whole stream")
    assert_same_bytes(viewer.output_path, path)
    assert "closed" not in publisher.read_log()


def test_srt_delivers_what_it_has_received(tmp_path):
    path = tmp_path / "clip.ts"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", f"testsrc2=size=128x72:rate={FRAME_RATE}", "-t", str(CLIP_DURATION_S),
                    "-c:v", "libx264", "-preset", "ultrafast", "-g", str(FRAME_RATE), "-b:v", "100k",
                    "-muxrate", "400k", path], check=True)
    checks = {
        "close": lambda *roles: check_srt_close(*roles, path),
        "reconnection": lambda *roles: check_srt_reconnection(*roles, path),
        "repetition": lambda *roles: check_srt_repetition(*roles, path),
        "untimed_delivery": lambda *roles: check_srt_sender(*roles, path, "tsbpdmode=0"),
        "outage": lambda *roles: check_srt_sender(*roles, path, "latency=10000&peeridletimeo=30000", outage_s=7),
    }
    run_cases(tmp_path, lambda deployment, viewer, name: checks[name](deployment, viewer), checks)


def test_srt_metrics_count_lost_and_repaired_packets(deployment, sample_path):
    srt_address, metrics_address = allocate_address(), allocate_address()
    deployment.start_publisher(f"srt://{srt_address}?mode=listener&latency_ms=2000", "--metrics",
                               metrics_address).wait_for_log("listening on")
    host, port = srt_address.split(":")
    listener, caller, data_count, lost_count = (host, int(port)), None, 0, 0
    with socket.socket(type=socket.SOCK_DGRAM) as relay:
        relay.bind((host, 0))
        encoder = start_encoder(deployment, sample_path, "-f", "mpegts", f"srt://{host}:{relay.getsockname()[1]}")
        while data_count < 150:
            assert encoder.poll() is None
            if not select.select([relay], [], [], 0.1)[0]:
                continue
            datagram, source = relay.recvfrom(2048)
            if source != listener:
                caller, is_data = source, datagram[0] < 0x80
                data_count += is_data
                if is_data and data_count % 10 == 0 and lost_count < 5:
                    lost_count += 1
                    continue
            relay.sendto(datagram, caller if source == listener else listener)
    metrics = {name.removeprefix("braidcast_publisher_srt_"): value
               for name, value in fetch_metrics(metrics_address).items()}
    assert lost_count == 5 and 3 <= metrics["lost_packets_total"] < metrics["received_packets_total"] <= data_count
    assert metrics["retransmitted_packets_total"] >= metrics["lost_packets_total"]
    assert metrics["dropped_packets_total"] == 0 and 0 < metrics["rtt_seconds"] < 2


def test_multicast_resumes_after_its_interface_is_created_again(deployment, sample_path, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.touch()
    host = Machine(deployment, hosts_path)
    Machine(deployment, hosts_path, neighbor=host)
    publisher = host.start_role("publish", "--key", deployment.publisher_key_path, "--listen", "127.0.0.1:7000",
                                "--input", "udp://239.1.1.1:5000?interface=eth0")
    publisher.wait_for_log("listening")
    host.configure_network("link delete eth0")
    encoder = Machine(deployment, hosts_path, neighbor=host)
    host.configure_network("address add 192.0.2.1/24 dev eth0")
    encoder.configure_network("address add 192.0.2.9/24 dev eth0", "route add default dev eth0")
    deployment.start_process("encoder", [*encoder.prefix, *FFMPEG, "-re", "-stream_loop", "-1", "-i", sample_path, "-c",
                                         "copy", "-f", "mpegts", "udp://239.1.1.1:5000"])
    publisher.wait_for_log("receiving input from 192.0.2.9")
