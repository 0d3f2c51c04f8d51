"""ffmpeg, GStreamer and nginx-rtmp each feed a primary and a standby through a reconnection and a takeover."""
import socket
import subprocess
import threading
from contextlib import suppress

import pytest

from players import compute_frame_checksums, start_encoder
from processes import allocate_address, wait_until
from streams import FFMPEG

PATH = "live/key"
KEYFRAME_INTERVAL = 25

NGINX_CONFIG = """
load_module /usr/lib/nginx/modules/ngx_rtmp_module.so;
daemon off; master_process off; pid {directory}/nginx.pid; error_log stderr;
events {{}}
rtmp {{
  access_log off;
  server {{ listen {address}; application live {{ live on; push_reconnect 1s; push {urls[0]}; push {urls[1]}; }} }}
}}
"""


class TcpRelay:
    """Forwards connections to `address` until the test breaks them."""

    def __init__(self, address):
        self.destination = (address.split(":")[0], int(address.split(":")[1]))
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"rtmp://127.0.0.1:{self.listener.getsockname()[1]}/{PATH}"
        self.connections = []
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with suppress(OSError):
            while True:
                pair = [self.listener.accept()[0], socket.create_connection(self.destination)]
                self.connections += pair
                for sockets in (pair, pair[::-1]):
                    threading.Thread(target=self.forward_bytes, args=sockets, daemon=True).start()

    @staticmethod
    def forward_bytes(source, destination):
        with suppress(OSError), source:
            while data := source.recv(65536):
                destination.sendall(data)

    def break_connections(self):
        for connection in list(self.connections):
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def start_ffmpeg(deployment, source_path, urls):
    options = "f=flv:onfail=ignore:use_fifo=1:fifo_options=" + r"\\:".join(
        ["attempt_recovery=1", "recover_any_error=1", "recovery_wait_time=0.5", "drop_pkts_on_overflow=1"])
    start_encoder(deployment, source_path, "-map", "0", "-f", "tee", "|".join(f"[{options}]{url}" for url in urls))


def start_gstreamer(deployment, source_path, urls):
    """Its sink does not reconnect, so a shell loop restarts each branch, which gets the live feed over UDP."""
    ports = [allocate_address().split(":")[1] for _ in urls]
    for port, url, sink in zip(ports, urls, ("rtmp2sink", "rtmpsink")):
        pipeline = (f"udpsrc address=127.0.0.1 port={port} buffer-size=4000000 ! tsdemux latency=0 name=input "
                    "input. ! h264parse ! queue ! output. input. ! aacparse ! queue ! output. "
                    f"flvmux name=output streamable=true latency=500000000 ! {sink} sync=false location={url}")
        script = f"while :; do setpriv --pdeathsig KILL gst-launch-1.0 {pipeline} >&2; done"
        branch = deployment.start_process("gstreamer", ["sh", "-c", script])
        branch.wait_for_log("PLAYING")
    outputs = "|".join(f"[f=mpegts:pes_payload_size=0]udp://127.0.0.1:{port}?pkt_size=188" for port in ports)
    start_encoder(deployment, source_path, "-map", "0", "-f", "tee", outputs)


def start_nginx(deployment, source_path, urls):
    address, config_path = allocate_address(), deployment.directory / "nginx.conf"
    config_path.write_text(NGINX_CONFIG.format(directory=deployment.directory, address=address, urls=urls))
    deployment.start_process("nginx", ["/usr/sbin/nginx", "-e", "stderr", "-c", config_path])

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0

    wait_until(is_listening, "nginx")
    start_encoder(deployment, source_path, "-f", "flv", f"rtmp://{address}/{PATH}")


@pytest.mark.parametrize("start_sender", [start_ffmpeg, start_gstreamer, start_nginx])
def test_no_picture_is_wrong_or_repeated_across_reconnections_and_takeovers(deployment, start_sender):
    source_path = deployment.directory / "source.flv"
    subprocess.run([*FFMPEG, *"-f lavfi -i testsrc2=size=160x96:rate=25 -f lavfi -i sine=r=48000 -t 120".split(),
                    *f"-c:v libx264 -preset superfast -g {KEYFRAME_INTERVAL} -sc_threshold 0 -c:a aac".split(),
                    "-aac_coder", "fast", source_path], check=True)
    indexes = {checksum: index for index, checksum in enumerate(compute_frame_checksums(source_path))}
    addresses = [deployment.publisher_address, allocate_address()]
    deployment.start_seeders(3, "--publisher", ",".join(addresses))
    viewer = deployment.start_viewer()
    publishers, relays = [], []
    for address, arguments in zip(addresses, ([], ["--standby"])):
        input_address = allocate_address()
        publishers.append(deployment.start_publisher(f"rtmp://{input_address}/{PATH}", *arguments, address=address))
        relays.append(TcpRelay(input_address))
        publishers[-1].wait_for_log("listening")
    publishers[0].wait_for_log("publishing with")
    start_sender(deployment, source_path, [relay.url for relay in relays])

    def wait_for_publication(count):
        """Returns the publisher that is the first to add `count` segments."""
        goals = {each: len(each.read_events("published")) + count for each in publishers}
        return wait_until(lambda: [each for each in goals if len(each.read_events("published")) >= goals[each]],
                          f"{count} more segments", timeout_s=45)[0]

    # The standby reconnects, then both do, and then the active publisher fails.
    wait_for_publication(2)
    relays[1].break_connections()
    publishers[1].wait_for_log("RTMP connection 1 closed")
    wait_for_publication(4)
    for relay in relays:
        relay.break_connections()
    wait_for_publication(5).kill()
    successor = wait_for_publication(3)
    last_segment = successor.read_events("published")[-1]["segment"]
    wait_until(lambda: any(event["segment"] >= last_segment for event in viewer.read_events("played")), "playback")
    viewer.terminate()
    viewer.wait(10)

    played_indexes = [indexes.get(checksum) for checksum in compute_frame_checksums(viewer.output_path)]
    assert None not in played_indexes
    assert played_indexes == sorted(set(played_indexes))
    assert len(played_indexes) >= 8 * KEYFRAME_INTERVAL
    resumed_indexes = [index for previous, index in zip(played_indexes, played_indexes[1:])
                       if index - previous > 4]  # A gap can cut off reordered pictures.
    assert resumed_indexes and all(index % KEYFRAME_INTERVAL == 0 for index in resumed_indexes)
    assert len(viewer.read_events("gap")) >= len(resumed_indexes)
    assert not any("refused" in publisher.read_log() for publisher in publishers)
