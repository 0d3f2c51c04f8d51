"""A later release replaces a running pool server by server, and other protocol versions get a clear refusal."""
import json
import os
import socket
import threading

import pytest

from processes import BRAIDCAST, allocate_address, run_braidcast
from test_failover import start_feed, stop_and_check_viewer, wait_for_playback_from

HELLO, REFUSAL, UNSUPPORTED_VERSION = 2, 4, 3


def stop_process(process):
    process.terminate()
    assert process.wait(timeout=20) == 0


@pytest.mark.exclusive
def test_pool_is_replaced_by_a_release_with_unknown_extensions_without_a_skip(deployment, long_sample_path):
    later_release = os.environ | {"BRAIDCAST_TEST_EXTENSIONS": "1"}
    feed_addresses = [allocate_address(), allocate_address()]
    standby_address = allocate_address()
    publisher_arguments = ["--publisher", f"{deployment.publisher_address},{standby_address}"]
    seeders = deployment.start_seeders(6, *publisher_arguments)
    primary = deployment.start_publisher(f"udp://{feed_addresses[0]}")
    primary.wait_for_log("publishing with")
    standby = deployment.start_publisher(f"udp://{feed_addresses[1]}", address=standby_address, env=later_release)
    standby.wait_for_log("on standby")
    viewers = [deployment.start_viewer(), deployment.start_viewer(env=later_release)]
    start_feed(deployment, long_sample_path, feed_addresses)
    report_path = deployment.directory / "load.json"
    load = deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
        "--viewers", 50, "--duration-s", 100, "--report", report_path])
    primary.wait_for_events("published", 4)

    for index, seeder in enumerate(seeders):
        if index == len(seeders) // 2:
            stop_process(primary)
            standby.wait_for_events("published", 2)
        stop_process(seeder)
        replacement = deployment.start_seeder(*publisher_arguments, address=seeder.address, env=later_release)
        replacement.wait_for_events("stored")

    for viewer in viewers:
        wait_for_playback_from(viewer, standby)
        assert viewer.read_events("skipped") == []
        stop_and_check_viewer(viewer, [primary, standby])
    load.terminate()
    load.wait(timeout=20)
    report = json.loads(report_path.read_text())
    assert report["viewer_segments"] > 500
    assert report["skipped_segments"] == 0
    assert not any(report["violations"].values())


@pytest.mark.parametrize("version, suffix", [(3, b""), (5, b"\4")])
def test_seeder_refuses_another_version_in_the_layout_that_it_reads(deployment, version, suffix):
    seeder = deployment.start_seeder()
    seeder.wait_for_log("listening")
    host, port = seeder.address.split(":")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.settimeout(20)
        client.sendto(bytes([HELLO]) + b"12345678" + bytes([version]) + bytes(76), (host, int(port)))
        assert client.recv(2048) == bytes([REFUSAL]) + b"12345678" + bytes([UNSUPPORTED_VERSION]) + suffix


@pytest.mark.parametrize("suffix, description", [(b"", "3 or earlier"), (b"\5", "5")])
def test_viewer_names_both_versions(deployment, suffix, description):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))

        def refuse_hellos():
            while (received := server.recvfrom(2048))[0]:
                hello, source = received
                server.sendto(bytes([REFUSAL]) + hello[1:9] + bytes([UNSUPPORTED_VERSION]) + suffix, source)

        thread = threading.Thread(target=refuse_hellos, daemon=True)
        thread.start()
        result = run_braidcast("watch", "--token-file", deployment.token_path, "--output", "-",
                               "--seeders", f"127.0.0.1:{server.getsockname()[1]}")
        server.sendto(b"", server.getsockname())
        thread.join()
    assert result.returncode != 0
    assert f"it uses protocol version {description}, and this release uses version 4" in result.stderr
