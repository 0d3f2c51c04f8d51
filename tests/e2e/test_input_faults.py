"""A paused publisher, feeds without usable media, and sockets on a machine with several networks."""
import signal
import socket
import subprocess
import time

from namespaces import Machine
from players import compute_frame_checksums, start_encoder
from processes import allocate_address, fetch_url, wait_until
from streams import FFMPEG
from test_encoders import FRAME_RATE, run_cases

NULL_PACKET = b"\x47\x1f\xff\x10" + bytes(184)
LONG_DELAY = ["--live-delay-ms", 8000]


def pause_publisher(publisher, duration_s):
    """Pauses after two segments, and returns the `published` events once four more have followed."""
    publisher.wait_for_events("published", 2)
    publisher.send_signal(signal.SIGSTOP)
    time.sleep(duration_s)
    publisher.send_signal(signal.SIGCONT)
    return publisher.wait_for_events("published", 4)


def assert_one_segment_per_second(events):
    """Dated by their read times, the segments of a backlog would be milliseconds apart."""
    times_ms = [event["ingest_time_ms"] for event in events[1:]]
    assert all(700 < later - earlier < 1300 for earlier, later in zip(times_ms, times_ms[1:])), times_ms


def check_paused_network_input(deployment, path, url):
    url = url.format(allocate_address())
    publisher = deployment.start_publisher(url, *LONG_DELAY)
    publisher.wait_for_log("publishing with")
    start_encoder(deployment, path, "-f", "mpegts", url.partition("?")[0])
    assert_one_segment_per_second(pause_publisher(publisher, 2.2))


def check_late_and_paused_pipe(deployment, path):
    encoder = start_encoder(deployment, path, "-muxrate", "4M", "-f", "mpegts", "-", stdout=subprocess.PIPE)
    time.sleep(0.5)
    with encoder.stdout:
        publisher = deployment.start_publisher("-", *LONG_DELAY, stdin=encoder.stdout)
    assert_one_segment_per_second(pause_publisher(publisher, 3)[2:])


def check_overflow(deployment, viewer, path):
    address = allocate_address()
    publisher = deployment.start_publisher(f"udp://{address}")
    publisher.wait_for_log("publishing with")
    start_encoder(deployment, path, "-f", "mpegts", f"udp://{address}")
    publisher.wait_for_events("published", 2)
    publisher.send_signal(signal.SIGSTOP)
    for size in 60_000, 100:  # Fills a receive buffer of up to 16 MiB.
        send_datagrams(address, bytes(size), 400)
    time.sleep(0.5)
    publisher.send_signal(signal.SIGCONT)
    publisher.wait_for_log("full receive buffer")
    gap_s = float(publisher.wait_for_log(r"input has a gap: ([\d.]+) s")[1])
    wait_until(lambda: len(viewer.read_events("played")) >= 5, "playback after the gap")
    viewer.terminate()
    viewer.wait()
    source = compute_frame_checksums(path)
    indexes = [source.index(checksum) for checksum in compute_frame_checksums(viewer.output_path)]
    jumps = [(earlier, later) for earlier, later in zip(indexes, indexes[1:]) if later != earlier + 1]
    assert [(later - earlier - 1, later % FRAME_RATE) for earlier, later in jumps] == [(round(gap_s * FRAME_RATE), 0)]


def send_datagrams(address, payload, count, interval_s=0):
    host, port = address.split(":")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for _ in range(count):
            sender.sendto(payload, (host, int(port)))
            time.sleep(interval_s)


def check_named_cause(deployment, payload, cause):
    address, metrics_address = allocate_address(), allocate_address()
    publisher = deployment.start_publisher(f"udp://{address}", "--metrics", metrics_address)
    publisher.wait_for_log("publishing with")
    send_datagrams(address, payload, 200, 0.02)
    status, body = fetch_url(f"http://{metrics_address}/health")
    assert status == 503 and cause in body and cause in publisher.read_log()
    assert not publisher.read_events("published")


def test_pauses_and_unusable_feeds(tmp_path):
    path = tmp_path / "clip.ts"  # Small enough for a pause to fit in Linux's default receive buffer.
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", f"testsrc2=size=128x72:rate={FRAME_RATE}", "-t", "20", "-c:v",
                    "libx264", "-preset", "ultrafast", "-g", str(FRAME_RATE), "-b:v", "100k", path], check=True)
    checks = {
        "udp": lambda deployment, _: check_paused_network_input(deployment, path, "udp://{}"),
        "srt": lambda deployment, _: check_paused_network_input(deployment, path, "srt://{}?mode=listener"),
        "pipe": lambda deployment, _: check_late_and_paused_pipe(deployment, path),
        "overflow": lambda deployment, viewer: check_overflow(deployment, viewer, path),
        "null_packets": lambda deployment, _: check_named_cause(deployment, NULL_PACKET * 7, "only null packets"),
        "flv": lambda deployment, _: check_named_cause(deployment, b"FLV\x01" + bytes(1000), "is FLV"),
    }
    run_cases(tmp_path, lambda deployment, viewer, name: checks[name](deployment, viewer), checks)


def test_sockets_take_the_selected_stream(deployment, sample_path, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.touch()
    host = Machine(deployment, hosts_path)
    networks = {"red": ("192.0.2.", "2001:db8:1::"), "blue": ("198.51.100.", "2001:db8:2::")}
    encoders = {}
    for name, (ipv4, ipv6) in networks.items():
        encoders[name] = Machine(deployment, hosts_path, neighbor=host)
        host.configure_network("link set eth0 down", f"link set eth0 name {name} up",
                               f"address add {ipv4}1/24 dev {name}", f"address add {ipv6}1/64 dev {name} nodad")
        encoders[name].configure_network(f"address add {ipv4}9/24 dev eth0", f"address add {ipv4}8/24 dev eth0",
                                         f"address add {ipv6}9/64 dev eth0 nodad", "route add default dev eth0")
    expected_senders = {
        "udp://239.1.1.1:5000?interface=red": "192.0.2.9", "udp://239.1.1.1:5000?interface=blue": "198.51.100.9",
        "udp://[ff15::1]:5000?interface=red": "2001:db8:1::9", "udp://[ff15::1]:5000?interface=blue": "2001:db8:2::9",
        "udp://192.0.2.8@232.1.1.1:5000?interface=red": "192.0.2.8",
        "udp://232.1.1.1:5000?interface=red&sources=192.0.2.7,192.0.2.9": "192.0.2.9",
        "srt://0.0.0.0:9000": "192.0.2.9", "srt://[::]:9001?streamid=%23!::r=match": "192.0.2.9"}
    publishers = [host.start_role("publish", "--key", deployment.publisher_key_path, "--input", url, "--listen",
                                  f"127.0.0.1:{7000 + index}") for index, url in enumerate(expected_senders)]
    for publisher in publishers:
        publisher.wait_for_log("listening")
    host.configure_network("address add 192.0.2.2/24 dev red")

    def start_sender(name, *output):
        return deployment.start_process("encoder", [*encoders[name].prefix, *FFMPEG, "-re", "-i", sample_path, "-t", 2,
                                                    "-c", "copy", "-f", "mpegts", *output])

    senders = [start_sender(name, f"udp://{group}:5000") for name in networks for group in ("239.1.1.1", "[ff15::1]")]
    senders += [start_sender("red", f"udp://232.1.1.1:5000?localaddr=192.0.2.{number}") for number in (8, 9)]
    senders += [start_sender("red", "-srt_streamid", "#!::m=publish,r=match", f"srt://192.0.2.2:{port}")
                for port in (9000, 9001)]
    assert [sender.wait(30) for sender in senders] == [0] * len(senders)
    for publisher, sender in zip(publishers, expected_senders.values()):
        publisher.wait_for_log(rf"receiving input from \[?{sender}\]?:", timeout_s=1)
        assert "ignoring input" not in publisher.read_log()
