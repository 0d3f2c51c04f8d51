#!/usr/bin/python3
"""Compares the QUIC packets that a real browser sends with those of `load --browser`, behind the same link."""
import argparse
import contextlib
import io
import socket
import statistics
import tempfile
import threading
import time
from pathlib import Path

from browser_link import Link
from browser_site import BROWSERS, Site, start_relayed_seeder
from deployment import Deployment
from processes import BRAIDCAST, allocate_port

SEEDER_COUNT = 6
WARMUP_S = 15
DURATION_S = 20


class CountingLink(Link):
    def __init__(self, *settings: float) -> None:
        super().__init__(*settings)
        self.uplink_sizes: list[int] = []

    def send_datagram(self, udp_socket: socket.socket, payload: bytes, destination: tuple[str, int],
                      is_downlink: bool = False) -> None:
        if payload[0] >= 0x40 and not is_downlink:
            self.uplink_sizes.append(len(payload))
        super().send_datagram(udp_socket, payload, destination, is_downlink)


def record_uplink_sizes(deployment: Deployment, site: Site, arguments: argparse.Namespace, is_real: bool) -> list[int]:
    link = CountingLink(arguments.loss_percent / 100, arguments.rtt_ms, arguments.downlink_mbps)
    port_pairs = [(allocate_port(), allocate_port()) for _ in range(SEEDER_COUNT)]
    threading.Thread(target=link.run_relays, args=[port_pairs], daemon=True).start()
    addresses = ",".join(start_relayed_seeder(deployment, f"127.0.0.1:{port}", f"127.0.0.1:{relay_port}").public_address
                         for relay_port, port in port_pairs)
    deployment.start_publisher(arguments.sample).wait_for_events("published", 2)
    if is_real:
        site.write_config(addresses)
        site.start_browser(arguments.browser).wait_for_events("played", 1, timeout_s=60)
    else:
        deployment.start_process("load", [
            BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", addresses, "--viewers", 1,
            "--browser", arguments.browser, "--duration-s", 600, "--report", deployment.directory / "report.json"])
    time.sleep(WARMUP_S)
    link.uplink_sizes.clear()
    time.sleep(DURATION_S)
    return list(link.uplink_sizes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("browser", choices=BROWSERS)
    parser.add_argument("sample", type=Path, help="MPEG-TS file of 4 Mbit/s and at least a minute")
    for name, default in {"loss-percent": 0, "rtt-ms": 40, "downlink-mbps": 50}.items():
        parser.add_argument(f"--{name}", type=float, default=default)
    arguments = parser.parse_args()
    for name in (arguments.browser, "load"):
        with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
              contextlib.redirect_stdout(io.StringIO()), Deployment(Path(directory)) as deployment,
              Site(deployment) as site):
            sizes = record_uplink_sizes(deployment, site, arguments, name != "load")
        print(f"{name}: {len(sizes) / DURATION_S:.0f} packets a second, mean size {statistics.mean(sizes):.0f} bytes")


if __name__ == "__main__":
    main()
