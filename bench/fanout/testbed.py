"""The network and the measurement that every system shares."""

import argparse
import json
import math
import operator
import os
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from fanout.network import (add_software_segmentation, attach_tc_program, connect_vxlan, poll_client_input,
                            poll_server_input, retain_received_pages)
from harness.environment import print_progress
from harness.pool import FIRST_SEEDER_PORT
from harness.sandbox import BenchmarkError, Namespace, Process, Sandbox, connect_veth, sleep_until
from harness.stream import make_tool_command
from harness.usage import CpuMeter, CpuUsage, parse_cores

SERVER_HOST = "10.0.0.1"
CLIENT_HOST = "10.0.0.2"
MAX_SETUP_TIME_S = 90
MAX_READING_DELAY_S = 0.5  # A later reading includes idle time after the viewers have left.
MAX_TCP_BUFFER_SIZE = 8 << 20
TCP_BUFFER_SIZE = 2 << 20  # A whole segment fits from the first request on.
BACKEND_ARGUMENTS = {"auto": [], "copy": ["--zero-copy", "off"], "zero-copy": ["--zero-copy", "on"],
                     "ring": ["--packet-ring", "vxlan0"]}


def add_testbed_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--server-cores", type=parse_cores, help="such as 30-31; if omitted, the highest cores")
    parser.add_argument("--client-cores", type=parse_cores, help="if omitted, --client-core-count of the others")
    parser.add_argument("--client-core-count", type=int, default=6, help="cores for the viewers")
    parser.add_argument("--threads", type=int, default=1, help="server threads or workers, one per server core")
    parser.add_argument("--duration-s", type=int, default=10, help="length of each measurement")
    parser.add_argument("--network-core-count", type=int, default=2, help="cores for the viewers' network stack")
    parser.add_argument("--no-offload", action="store_true", help="a network card without UDP segmentation offload")
    parser.add_argument("--backend", choices=BACKEND_ARGUMENTS, default="auto",
                        help="how seeders send; auto splices on a veth, and is zero-copy on a network card")
    parser.add_argument("--openssl-directory", type=Path,
                        help="directory of nginx's libssl.so.3; if omitted, micromamba installs conda-forge's")
    parser.add_argument("--tcp-parameters", type=str.split, default=[],
                        help="more sysctl assignments for the servers of viewers behind emulated links")
    parser.add_argument("--join-s", type=int, default=10, help="time over which Braidcast's viewers join")
    parser.add_argument("--settling-s", type=int, default=8, help="time from the last join to the measurement")
    parser.add_argument("--seeders", type=int, default=6, help="number of Braidcast seeder processes")
    parser.add_argument("--seeder-per-core", action="store_true",
                        help="instead, one single-threaded seeder on each server core; needs --threads 4 or more")
    parser.add_argument("--privileged", action="store_true",
                        help="run seeders as root, which RLIMIT_MEMLOCK does not limit, instead of as ordinary users")
    parser.add_argument("--publish-arguments", type=str.split, default=[], help="more options for `braidcast publish`")
    parser.add_argument("--seed-arguments", type=str.split, default=[], help="more options for `braidcast seed`")
    parser.add_argument("--load-arguments", type=str.split, default=[], help="more options for `braidcast load`")
    parser.add_argument("--perf", type=Path, help="file for a `perf record` of the server cores")


def split_viewers(viewer_count: int, cores: Sequence[int]) -> list[tuple[int, range]]:
    """Returns each core with the indexes of its viewers."""
    bounds = [viewer_count * index // len(cores) for index in range(len(cores) + 1)]
    return [(core, range(first, end)) for core, first, end in zip(cores, bounds, bounds[1:]) if end > first]


class Testbed(Sandbox):
    """A server namespace and a client namespace, each with its own cores."""

    def __init__(self, arguments: argparse.Namespace, server_core_count: int) -> None:
        super().__init__()
        self.arguments = arguments
        self._output_device = "vxlan0" if arguments.backend == "ring" else "veth0"
        self.link_emulators: list[Process] = []  # They share the client cores.
        cores = sorted(os.sched_getaffinity(0), reverse=True)
        self.server_cores: list[int] = (arguments.server_cores or cores)[:server_core_count]
        other_cores = [core for core in cores if core not in self.server_cores + (arguments.client_cores or [])]
        self.network_cores = other_cores[:arguments.network_core_count]
        other_cores = other_cores[arguments.network_core_count:]
        self.client_cores: list[int] = arguments.client_cores or other_cores[:arguments.client_core_count]
        if len(self.server_cores) < server_core_count or not self.network_cores or not self.client_cores:
            raise BenchmarkError(f"the server, network and client cores are {self.server_cores}, {self.network_cores} "
                                 f"and {self.client_cores}; expected {server_core_count}, at least 1 and at least 1")

    def create_network(self, has_seeder_per_core: bool = False) -> None:
        self.server = self.create_namespace("server")
        self.client = self.create_namespace("client")
        self._idle_process = self.start_process(self.server, ["sleep", "infinity"])
        connect_veth(self.server, SERVER_HOST, self.client, CLIENT_HOST, len(self.server_cores))
        self.client.configure_network("link set veth0 txqueuelen 10000")
        for namespace in (self.server, self.client):
            buffer_sizes = f"4096 {TCP_BUFFER_SIZE} {MAX_TCP_BUFFER_SIZE}"
            namespace.set_parameters(f"net.ipv4.tcp_rmem={buffer_sizes}", f"net.ipv4.tcp_wmem={buffer_sizes}",
                                     "net.ipv4.tcp_slow_start_after_idle=0", "net.ipv4.ip_local_port_range=10000 65000")
        poll_server_input(self.server, self.client, self.server_cores)
        attach_tc_program(self, self.client, "viewer_egress", "veth0", "egress", FIRST_SEEDER_PORT=FIRST_SEEDER_PORT,
                          PORT_QUEUE_COUNT=len(self.server_cores) if has_seeder_per_core else 0)
        if self.arguments.backend == "ring":
            connect_vxlan(self.server, SERVER_HOST, self.client, CLIENT_HOST)
        poll_client_input(self, self.client, self._output_device, self.network_cores,
                          MAX_SETUP_TIME_S + self.arguments.join_s + 3 * self.arguments.duration_s)
        if self.arguments.backend in ("zero-copy", "ring"):
            retain_received_pages(self, self.client, self._output_device)
        if self.arguments.no_offload:
            add_software_segmentation(self.server)

    def read_link_counters(self) -> tuple[float, int, int, int]:
        """Returns the time, and the server's sent bytes, sent messages and received messages. A burst counts once."""
        # Unlike `ip`, this neither starts a process nor waits for the kernel's RTNL lock.
        text = Path(f"/proc/{self._idle_process.popen.pid}/net/dev").read_text()
        sent, received = (text.partition(f"{device}:")[2].split() for device in (self._output_device, "veth0"))
        return time.monotonic(), int(sent[8]), int(sent[9]), int(received[1])


@dataclass
class Deployment:
    """A running system, which is in its steady state from `window_start_s` for `--duration-s`."""

    window_start_s: int
    servers: list[Process] = field(default_factory=list)
    clients: list[Process] = field(default_factory=list)
    report_paths: list[Path] = field(default_factory=list)  # JSON with viewer_segments and skipped_segments.

    def start_client_tool(self, testbed: Testbed, core: int, name: str, namespace: Namespace | None = None,
                          **options: object) -> None:
        command = make_tool_command(name, window_start_s=self.window_start_s,
                                    window_end_s=self.window_start_s + testbed.arguments.duration_s, **options)
        self.clients.append(testbed.start_process(namespace or testbed.client, command, cores=[core]))
        self.report_paths.append(self.clients[-1].output_path)

    def sum_reports(self) -> tuple[int, int, int]:
        """Waits for the clients, and returns their viewer-segments, skipped segments and violated promises."""
        for client in self.clients:
            client.wait_for_exit()
        reports = [json.loads(path.read_text()) for path in self.report_paths]
        violations: Counter[str] = sum((Counter(report.get("violations")) for report in reports), Counter())
        if violations:
            print_progress(f"Violations: {dict(violations)}")
        return (sum(report["viewer_segments"] for report in reports),
                sum(report["skipped_segments"] for report in reports), violations.total())


def create_deployment(warmup_s: float) -> Deployment:
    return Deployment(math.ceil(time.monotonic() + warmup_s))


@dataclass(frozen=True)
class Measurement:
    viewer_count: int
    viewer_segments: int
    skipped_segments: int
    violation_count: int
    server_usage: CpuUsage
    client_usage: CpuUsage
    client_core_count: int
    sent_mbps: float
    messages_per_s: float
    received_messages_per_s: float

    def compute_viewers_per_core(self, load: float) -> int:
        """Counts only the viewers' worth of segments that arrived."""
        return round(self.viewer_count * (1 - self.skipped_segments / max(1, self.viewer_segments)) / load)


StartFunction = Callable[[Testbed, int], Deployment]


def measure_system(arguments: argparse.Namespace, start_system: StartFunction, viewer_count: int) -> Measurement:
    with Testbed(arguments, arguments.threads) as testbed:
        testbed.create_network(arguments.seeder_per_core)
        deployment = start_system(testbed, viewer_count)
        sleep_until(deployment.window_start_s)
        testbed.check_processes()
        profilers = start_profilers(testbed)
        meters = (CpuMeter(deployment.servers, testbed.server_cores),
                  CpuMeter(deployment.clients + testbed.link_emulators, testbed.client_cores))
        start_counters = testbed.read_link_counters()
        # The clients of some systems exit at the end of the window.
        sleep_until(deployment.window_start_s + arguments.duration_s - 0.1)
        server_usage, client_usage = (meter.get_usage() for meter in meters)
        elapsed_s, size, sent_count, received_count = map(operator.sub, testbed.read_link_counters(), start_counters)
        if (delay_s := time.monotonic() - deployment.window_start_s - arguments.duration_s) > MAX_READING_DELAY_S:
            raise BenchmarkError(f"the meters were read {delay_s:.1f} s late; expected {MAX_READING_DELAY_S} s at most")
        counts = deployment.sum_reports()
        for profiler in profilers:
            profiler.wait_for_exit()
        testbed.check_processes()
    return Measurement(viewer_count, *counts, server_usage, client_usage, len(testbed.client_cores),
                       size * 8 / 1e6 / elapsed_s, sent_count / elapsed_s, received_count / elapsed_s)


def start_profilers(testbed: Testbed) -> Sequence[Process]:
    if testbed.arguments.perf is None:
        return []
    command = ["perf", "record", "-g", "-F", 1999, "-C", ",".join(map(str, testbed.server_cores)), "-o",
               testbed.arguments.perf, "sleep", testbed.arguments.duration_s]
    return [testbed.start_process(testbed.server, command, cores=testbed.client_cores)]
