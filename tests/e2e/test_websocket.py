"""`seed --websocket-listen`, with the native viewer and with Python's TLS as an independent client."""
import concurrent.futures
import contextlib
import json
import os
import pathlib
import re
import signal
import socket
import ssl
import subprocess
import threading
import time

import pytest

from processes import BRAIDCAST, allocate_address, allocate_port, fetch_metrics, wait_until
from streams import assert_same_bytes

# The key is the example of RFC 6455, Section 1.3.
UPGRADE_REQUEST = (b"GET /braidcast HTTP/1.1\r\nHost: localhost\r\nUpgrade: WebSocket\r\n"
                   b"Connection: keep-alive, Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
                   b"Sec-WebSocket-Version: 13\r\n\r\n")
ECDSA_KEY = ("ec", "-pkeyopt", "ec_paramgen_curve:P-256")


def create_certificate(directory, name="tls", key_type=ECDSA_KEY, host="localhost"):
    """Returns the paths of a self-signed certificate and of its key."""
    paths = directory / f"{name}.crt", directory / f"{name}.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", *key_type, "-nodes", "-subj", f"/CN={name}", "-addext",
                    f"subjectAltName=DNS:{host}", "-out", paths[0], "-keyout", paths[1]],
                   check=True, capture_output=True)
    return paths


def start_seeder(deployment, certificate, *arguments, port=None, host="localhost"):
    port = port or allocate_port()
    metrics_address = allocate_address()
    seeder = deployment.start_seeder("--websocket-listen", f"127.0.0.1:{port}", "--websocket-host", host,
                                     "--tls-certificate", certificate[0], "--tls-key", certificate[1],
                                     "--metrics", metrics_address, *arguments)
    seeder.port, seeder.url, seeder.metrics_address = port, f"wss://{host}:{port}", metrics_address
    return seeder


def open_websocket(seeder, certificate, version=ssl.TLSVersion.TLSv1_3):
    seeder.wait_for_log("accepting WebSocket viewers")
    context = ssl.create_default_context(cafile=certificate[0])
    context.minimum_version = context.maximum_version = version
    connection = context.wrap_socket(socket.create_connection(("127.0.0.1", seeder.port), 30),
                                     server_hostname="localhost")
    connection.sendall(UPGRADE_REQUEST)
    assert b"Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n" in connection.recv(4096)
    return connection


def assert_ping_is_answered(connection):
    connection.sendall(bytes.fromhex("898537fa213d7f9f4d5158"))  # From RFC 6455, Section 5.7.
    assert connection.recv(4096) == b"\x8a\x05Hello"


def test_viewers_learn_other_urls_and_survive_their_bootstrap_seeder(deployment, sample_path, tmp_path):
    certificate = create_certificate(tmp_path)
    seeders = [start_seeder(deployment, certificate, "--threads", 2) for _ in range(5)]
    deployment.start_seeder()  # Viewers must pass over a member without a URL.
    environment = os.environ | {"SSL_CERT_FILE": str(certificate[0])}
    viewer = deployment.start_viewer("--websocket-urls", seeders[0].url, env=environment)
    report_path = tmp_path / "report.json"
    load = deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--websocket-urls", seeders[1].url,
        "--viewers", 12, "--duration-s", 600, "--report", report_path], env=environment)
    deployment.start_publisher(sample_path)
    viewer.wait_for_events("played")
    seeders[0].kill()

    assert viewer.wait(60) == 0
    assert_same_bytes(viewer.output_path, sample_path)
    assert load.wait(30) == 0
    assert json.loads(report_path.read_text())["skipped_segments"] == 0
    sent_sizes = [fetch_metrics(seeder.metrics_address)["braidcast_seeder_websocket_sent_bytes_total"]
                  for seeder in seeders[2:]]
    assert sum(sent_sizes) > 3 * sample_path.stat().st_size


@pytest.mark.parametrize("key_type", [ECDSA_KEY, ("rsa:2048",)])
@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_independent_client_connects(deployment, tmp_path, key_type, version):
    certificate = create_certificate(tmp_path, key_type=key_type)
    with open_websocket(start_seeder(deployment, certificate), certificate, version) as connection:
        for _ in range(3):
            assert_ping_is_answered(connection)


def test_sighup_reloads_a_valid_certificate_and_keeps_connections(deployment, tmp_path):
    first, second = create_certificate(tmp_path, "first"), create_certificate(tmp_path, "second")
    path = tmp_path / "combined.pem"
    path.write_bytes(first[0].read_bytes() + first[1].read_bytes())
    seeder = start_seeder(deployment, (path, path), "--threads", 2)
    with open_websocket(seeder, first) as connection:
        path.write_bytes(second[0].read_bytes() + first[1].read_bytes())
        seeder.send_signal(signal.SIGHUP)
        seeder.wait_for_log("keeping the previous settings after SIGHUP: --tls-key")
        open_websocket(seeder, first).close()

        # As Notepad saves it, with the key first.
        path.write_bytes(b"\xef\xbb\xbf" + (second[1].read_bytes() + second[0].read_bytes()).replace(b"\n", b"\r\n"))
        seeder.send_signal(signal.SIGHUP)
        seeder.wait_for_log("reloaded --tls-certificate")
        for _ in range(16):
            open_websocket(seeder, second).close()
        assert_ping_is_answered(connection)


@pytest.mark.parametrize("has_staged_certificate", [True, False])
def test_sighup_keeps_the_tls_options_that_take_a_restart(deployment, tmp_path, has_staged_certificate):
    def format_options(host, certificate):
        return f'websocket-host = "{host}"\ntls-certificate = "{certificate[0]}"\ntls-key = "{certificate[1]}"\n'

    certificate, port, path = create_certificate(tmp_path), allocate_port(), tmp_path / "seed.toml"
    path.write_text(format_options("localhost", certificate))
    seeder = deployment.start_seeder("--websocket-listen", f"127.0.0.1:{port}", "--config", path)
    seeder.port = port
    open_websocket(seeder, certificate).close()
    staged_certificate = create_certificate(tmp_path, "staged", host="other.test")
    path.write_text(format_options("other.test", staged_certificate) if has_staged_certificate else "")
    seeder.send_signal(signal.SIGHUP)
    seeder.wait_for_log("reloaded --upload-cap-mbps")
    assert "--tls-certificate has changed, which takes a restart" in seeder.read_log()
    open_websocket(seeder, certificate).close()


def test_connections_without_a_token_are_closed(deployment, tmp_path):
    certificate = create_certificate(tmp_path)
    seeder = start_seeder(deployment, certificate)

    def count_sessions():
        return fetch_metrics(seeder.metrics_address)["braidcast_seeder_websocket_sessions"]

    with open_websocket(seeder, certificate), socket.create_connection(("127.0.0.1", seeder.port)):
        wait_until(lambda: count_sessions() == 2, "two sessions")
        wait_until(lambda: count_sessions() == 0, "no session")


@pytest.mark.parametrize("host, expected_log", [
    ("S1.edge.example.com", "accepting WebSocket viewers as wss://s1.edge.example.com:"),
    ("s1.edge.example.com:443", "accepting WebSocket viewers as wss://s1.edge.example.com:443"),
    ("s1.eu.edge.example.com", "no subject alternative name covers --websocket-host s1.eu.edge.example.com"),
    ("wss://s1.edge.example.com", "expected NAME or NAME:PORT")])
def test_host_must_match_a_wildcard_certificate(deployment, tmp_path, host, expected_log):
    certificate = create_certificate(tmp_path, host="*.edge.example.com")
    start_seeder(deployment, certificate, host=host).wait_for_log(expected_log)


def test_listener_without_tls_needs_a_loopback_address(deployment):
    seeder = deployment.start_seeder("--websocket-listen", allocate_address("0.0.0.0"))
    assert seeder.wait(30) != 0
    assert "needs --tls-certificate" in seeder.read_log()


def test_second_seeder_cannot_share_the_tcp_port(deployment, tmp_path):
    certificate = create_certificate(tmp_path)
    first = start_seeder(deployment, certificate, "--threads", 2)
    first.wait_for_log("accepting WebSocket viewers")
    second = start_seeder(deployment, certificate, "--threads", 2, port=first.port)
    assert second.wait(30) != 0
    assert "Address already in use" in second.read_log()


def forward_bytes(source, destination, read_interval_s=0):
    with source, destination, contextlib.suppress(OSError):
        while data := source.recv(2048 if read_interval_s else 65536):
            destination.sendall(data)
            time.sleep(read_interval_s)


def run_throttling_proxy(listener, seeder_port):
    """Reads 20 kB/s for the clients from other addresses than 127.0.0.1, and forwards all of their requests."""
    with contextlib.suppress(OSError):
        while True:
            client, (address, _) = listener.accept()
            upstream, is_slow = socket.socket(), address != "127.0.0.1"
            if is_slow:
                upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            upstream.connect(("127.0.0.1", seeder_port))
            for arguments in (client, upstream), (upstream, client, 0.1 * is_slow):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def list_send_queue_sizes(port):
    rows = [line.split() for line in pathlib.Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return [int(row[4].split(":")[0], 16) for row in rows if row[1].endswith(f":{port:04X}")]


def read_memory_size(process):
    return 1024 * int(re.search(r"RssAnon:\s*(\d+)", pathlib.Path(f"/proc/{process.pid}/status").read_text())[1])


def test_slow_and_idle_clients_cost_bounded_memory_and_delay_nobody(deployment, sample_path, tmp_path):
    certificate, slow_count, idle_count = create_certificate(tmp_path), 20, 200
    environment = os.environ | {"SSL_CERT_FILE": str(certificate[0])}
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(4)]
        hosts = [f"localhost:{listener.getsockname()[1]}" for listener in listeners]
        seeders = [start_seeder(deployment, certificate, host=host) for host in hosts]
        for listener, seeder in zip(listeners, seeders):
            open_websocket(seeder, certificate).close()
            threading.Thread(target=run_throttling_proxy, args=(listener, seeder.port), daemon=True).start()
        urls, seeder = ",".join(f"wss://{host}" for host in hosts), seeders[0]
        viewer = deployment.start_viewer("--websocket-urls", urls, env=environment)
        initial_size = read_memory_size(seeder)
        deployment.start_process("load", [
            BRAIDCAST, "load", "--token-file", deployment.token_path, "--websocket-urls", urls, "--viewers", slow_count,
            "--first-address", "127.0.0.2", "--duration-s", 600, "--report", tmp_path / "report.json"], env=environment)
        with concurrent.futures.ThreadPoolExecutor(20) as executor:
            for connection in executor.map(lambda _: open_websocket(seeder, certificate), range(idle_count)):
                stack.enter_context(connection)
        deployment.start_publisher(sample_path)
        queue_sizes, memory_sizes = [], []
        while viewer.poll() is None:
            queue_sizes += list_send_queue_sizes(seeder.port)
            memory_sizes.append(read_memory_size(seeder))
            time.sleep(0.1)
        assert fetch_metrics(seeder.metrics_address)["braidcast_seeder_websocket_blocked_bursts_total"] > 0

    assert viewer.wait() == 0
    assert_same_bytes(viewer.output_path, sample_path)
    assert 8_000 < max(queue_sizes) < 100_000  # One burst beyond the limit of unsent bytes.
    assert max(memory_sizes) - initial_size < 2 * sample_path.stat().st_size + 20_000 * (slow_count + idle_count)
