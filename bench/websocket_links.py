#!/usr/bin/python3
"""Runs WebSocket viewers on the kernel's TCP, each behind its own emulated link, while seeders are killed and paused.

Exits with status 1 if a limit is missed.
"""

import argparse
import ipaddress
import json
import math
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from fanout.links import MATCH_LINKS
from harness.environment import Row, create_parser, get_braidcast_path, run_benchmark, write_results
from harness.link import EmulatedLink, LinkClass
from harness.pool import STARTUP_TIME_S, Pool
from harness.sandbox import BenchmarkError, Namespace, Sandbox, format_options, sleep_until
from harness.stream import SEGMENT_SIZE

SEEDER_HOST = "10.0.0.1"
VIEWER_NETWORK = "10.1.0.0/16"
FIRST_VIEWER_HOST = "10.1.0.1"
# An emulator has one thread, which also runs the kernel's TCP for each packet. It saturates at about 80 viewers, and
# then delays the packets of all its links.
EMULATOR_PREFIX_LENGTH = 28
MAX_EMULATOR_LOAD = 0.7
SEEDER_COUNT = 10
UPLOAD_CAP_MBPS = 1000
JOIN_DELAY_S = 5  # After the stream's start.
JOIN_DURATION_S = 2
PAUSE_DURATION_S = 6
MEASUREMENT_DELAY_S = 8  # From the first join until all viewers have caught up.
SLOW_START_DURATION_S = 15  # From the first join until all connections have left their slow start.


@dataclass(frozen=True)
class Case:
    link: LinkClass
    max_skip_ratio: float
    max_wire_ratio: float = math.inf


CASES = {"clean": Case(LinkClass(0, 30, downlink_mbps=20), 0, 1.2),
         "2%": Case(LinkClass(2, 100, downlink_mbps=20), 0, 1.2),
         "5%": Case(LinkClass(5, 150, downlink_mbps=20), 0, 1.2),
         "match": Case(LinkClass(loss_percent=0, **asdict(MATCH_LINKS)), 0.001),
         "10%": Case(LinkClass(10, 300, downlink_mbps=20), 0.01),
         "10%-100ms": Case(LinkClass(10, 100, downlink_mbps=20), 0.01),
         "10%-8mbps": Case(LinkClass(10, 300, downlink_mbps=8), 0.15),
         "outages": Case(LinkClass(5, 150, downlink_mbps=20, outage_s=1), 0.1),
         "6mbps": Case(LinkClass(1, 60, downlink_mbps=6), 0.01),
         "5mbps-lossy": Case(LinkClass(3, 150, downlink_mbps=5), 0.15),
         "3mbps": Case(LinkClass(0, 30, downlink_mbps=3), 0.45),
         "3mbps-deep": Case(LinkClass(0, 60, downlink_mbps=3, queue_ms=1000), 0.45),
         "3mbps-lossy": Case(LinkClass(5, 150, downlink_mbps=3), 0.7),
         "2mbps": Case(LinkClass(1, 100, downlink_mbps=2), 0.7)}


def inject_faults(pool: Pool, start_s: float, duration_s: float) -> None:
    """Kills two seeders and pauses two others, at evenly spaced times."""
    for index, seeder in enumerate(pool.seeders[:4]):
        fault_time_s = start_s + duration_s * index / 4
        sleep_until(fault_time_s)
        if index % 2 == 0:
            seeder.kill()
            continue
        os.kill(seeder.popen.pid, signal.SIGSTOP)
        sleep_until(fault_time_s + min(PAUSE_DURATION_S, duration_s / 5))
        os.kill(seeder.popen.pid, signal.SIGCONT)


def start_links(arguments: argparse.Namespace, sandbox: Sandbox, servers: Namespace, viewers: Namespace,
                link_class: LinkClass, first_outage_time_s: float) -> list[EmulatedLink]:
    """Starts an emulator for each subnet that has viewers."""
    last_host = ipaddress.IPv4Address(FIRST_VIEWER_HOST) + arguments.viewers - 1
    subnets = [subnet for subnet in ipaddress.IPv4Network(VIEWER_NETWORK).subnets(new_prefix=EMULATOR_PREFIX_LENGTH)
               if subnet.network_address <= last_host]
    return [EmulatedLink(sandbox, servers, viewers, link_class, arguments.seed * len(subnets) + index,
                         first_outage_time_s=first_outage_time_s, viewer_subnet=str(subnet), device_index=index)
            for index, subnet in enumerate(subnets)]


def run_case(arguments: argparse.Namespace, executable: Path, name: str) -> Row:
    case = CASES[name]
    with Sandbox() as sandbox:
        servers, viewers = sandbox.create_namespace("servers"), sandbox.create_namespace("viewers")
        start_s = time.monotonic() + STARTUP_TIME_S
        join_s = start_s + JOIN_DELAY_S
        links = start_links(arguments, sandbox, servers, viewers, case.link, join_s + MEASUREMENT_DELAY_S)
        servers.configure_network(f"address add {SEEDER_HOST}/32 dev tun0")
        viewers.configure_network(f"route add local {VIEWER_NETWORK} dev lo")
        # Viewers' devices do not use BBR, and every network namespace may select Reno.
        viewers.set_parameters("net.ipv4.tcp_congestion_control=reno")
        pool = Pool(sandbox, servers, executable, SEEDER_HOST, start_s, uses_websocket=not arguments.udp)
        for _ in range(SEEDER_COUNT):
            pool.start_seeder(SEEDER_HOST, UPLOAD_CAP_MBPS)
        sleep_until(join_s)
        report_path = sandbox.directory / "report.json"
        load = pool.start_viewer(viewers, "load", format_options(
            viewers=arguments.viewers, duration_s=arguments.duration_s, join_rate=arguments.viewers / JOIN_DURATION_S,
            first_address=FIRST_VIEWER_HOST, report=report_path))
        load.max_exit_status = 1
        first_s, end_s = join_s + MEASUREMENT_DELAY_S, join_s + arguments.duration_s
        inject_faults(pool, first_s, end_s - first_s)
        sleep_until(end_s)
        load.wait_for_exit()
        sandbox.check_processes()
        emulator_load = max(link.get_cpu_time_s() for link in links) / arguments.duration_s
        if emulator_load > MAX_EMULATOR_LOAD:
            raise BenchmarkError(f"a link emulator used {emulator_load:.0%} of a core; expected at most "
                                 f"{MAX_EMULATOR_LOAD:.0%}, because it otherwise delays packets")
        wire_ratio = sum(link.get_send_rate(first_s, end_s - 1) for link in links) / (arguments.viewers * SEGMENT_SIZE)
        report = json.loads(report_path.read_text())
    is_met = (report["skip_ratio"] <= case.max_skip_ratio and wire_ratio <= case.max_wire_ratio
              and not any(report["violations"].values()))
    return {"case": name,
            "link": "various" if case.link.max_rtt_ms else
                    f"{case.link.loss_percent:g}%, {case.link.rtt_ms:g} ms, {case.link.downlink_mbps:g} Mbit/s",
            "skipped": f"{report['skipped_segments']} of {report['viewer_segments']}",
            "before the start": report["skips_by_reason"].get("not_started", 0),
            f"after {SLOW_START_DURATION_S} s": sum(count for second, count in report["skips_by_second"].items()
                                                    if int(second) >= SLOW_START_DURATION_S),
            "skipped %": round(100 * report["skip_ratio"], 2), "wire bytes per media byte": round(wire_ratio, 3),
            "startup ms": "{p50:.0f}, p99 {p99:.0f}".format(**report["startup_ms"]),
            "emulator CPU %": round(100 * emulator_load),
            "limit": "met" if is_met else "MISSED"}


def run_cases(arguments: argparse.Namespace) -> None:
    executable = get_braidcast_path(arguments)
    with ThreadPoolExecutor(len(arguments.cases)) as executor:
        rows = list(executor.map(lambda name: run_case(arguments, executable, name), arguments.cases))
    write_results(arguments, {"Viewers on emulated links": rows})
    sys.exit(0 if all(row["limit"] == "met" for row in rows) else 1)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES), help="links, which run in parallel")
    parser.add_argument("--viewers", type=int, default=20, help="for each case")
    parser.add_argument("--duration-s", type=int, default=120, help="from the first join")
    parser.add_argument("--seed", type=int, default=1, help="of the links' loss")
    parser.add_argument("--udp", action="store_true", help="use UDP instead, as a control")
    run_benchmark(parser, run_cases)


if __name__ == "__main__":
    main()
