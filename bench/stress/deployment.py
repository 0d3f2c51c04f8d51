"""A publisher, CPU-limited seeders and `braidcast load` processes on the loopback device of one namespace."""

import argparse
import json
import os
import re
import signal
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.environment import get_braidcast_path
from harness.sandbox import Process, Sandbox, format_options, run_command, sleep_for
from harness.stream import start_source
from harness.usage import CpuMeter

PUBLISHER_ENDPOINT = "127.0.0.1:6999"
FIRST_VIEWER_PORT = 8000
LOAD_RANDOM_WORD = f"32 0 0 {0xFFFFF038}"
MAX_FILTER_STEP_COUNT = 1500  # Fits one netlink message of `tc`.
PROGRESS_INTERVAL_S = 5  # Of `braidcast load`.


@dataclass
class Audience:
    """The viewers of one `braidcast load`."""

    process: Process
    viewer_count: int
    start_s: float
    report_path: Path

    def count_playing_viewers(self, interval_count: int = 1) -> float:
        """Returns the segments played per second in the last progress intervals."""
        counts = [0] * (interval_count + 1)
        counts += map(int, re.findall(r"(\d+) segments played", self.process.log_path.read_text()))
        return (counts[-1] - counts[-1 - interval_count]) / (PROGRESS_INTERVAL_S * interval_count)

    def has_waiting_viewer(self) -> bool:
        return "no capacity for this viewer" in self.process.log_path.read_text()

    def stop_viewers(self) -> None:
        self.process.popen.send_signal(signal.SIGTERM)

    def read_report(self) -> dict[str, Any]:
        """Requires stop_viewers."""
        self.process.wait_for_exit()
        report: dict[str, Any] = json.loads(self.report_path.read_text())
        return report

    def find_last_skip_s(self) -> float | None:
        """Returns the end of the last second with a skipped segment's deadline. Requires stop_viewers."""
        seconds = [int(second) for second in self.read_report()["skips_by_second"]]
        return self.start_s + max(seconds) + 1 if seconds else None


class Deployment(Sandbox):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__()
        self._arguments = arguments
        self._executable = get_braidcast_path(arguments)
        self._endpoints = [f"127.0.0.1:{7000 + index}" for index in range(arguments.seeders)]
        self._key_directory = self.directory / "keys"
        self._events_path = self.directory / "events.jsonl"
        self.seeders: list[Process] = []

    def start_servers(self) -> None:
        self.namespace = self.create_namespace("overload")
        self.namespace.set_parameters(f"net.ipv4.ip_local_port_range={FIRST_VIEWER_PORT} 65535")
        self._add_send_delay()
        run_command(self._executable, "keygen", self._key_directory)
        cores = self._arguments.load_cores
        source = start_source(self, self.namespace, time.monotonic(), cores=cores)
        options = format_options(key=self._key_directory / "publisher.key", listen=PUBLISHER_ENDPOINT, input="-",
                                 events=self._events_path)
        self.start_process(self.namespace, [self._executable, "publish", *options], stdin=source.popen.stdout,
                           cores=cores)
        self.start_seeders()
        sleep_for(4)

    def _add_send_delay(self) -> None:
        self.namespace.run_command("tc", "qdisc", "add", "dev", "lo", "clsact")
        # Classic BPF: if the UDP destination port is a viewer's, load many random words. Return TC_ACT_UNSPEC.
        return_instruction = f"6 0 0 {2**32 - 1}"
        for step_count in range(self._arguments.send_delay_steps, 0, -MAX_FILTER_STEP_COUNT):
            self.add_filter("egress", ["40 0 0 36", f"53 1 0 {FIRST_VIEWER_PORT}", return_instruction,
                                       *[LOAD_RANDOM_WORD] * min(step_count, MAX_FILTER_STEP_COUNT),
                                       return_instruction])

    def add_filter(self, direction: str, instructions: list[str]) -> None:
        self.namespace.run_command("tc", "filter", "add", "dev", "lo", direction, "bpf", "da", "bytecode",
                                   ",".join([str(len(instructions)), *instructions]))

    def start_seeders(self) -> None:
        cores = self._arguments.seeder_cores
        self.seeders = []
        for index, endpoint in enumerate(self._endpoints):
            options = format_options(key=self._key_directory / "seeder.key", publisher=PUBLISHER_ENDPOINT,
                                     listen=endpoint, upload_cap_mbps=self._arguments.upload_cap_mbps)
            self.seeders.append(self.start_process(self.namespace, [self._executable, "seed", *options],
                                                   cores=[cores[index % len(cores)]]))

    def pause_seeders(self, duration_s: float, count: int | None = None) -> None:
        for number, delay_s in (signal.SIGSTOP, duration_s), (signal.SIGCONT, 0):
            for seeder in self.seeders[:count]:
                os.kill(seeder.popen.pid, number)
            sleep_for(delay_s)

    def start_hogs(self) -> list[Process]:
        """Starts one busy loop beside each seeder, which leaves the seeders half of their cores."""
        cores = self._arguments.seeder_cores
        return [self.start_process(self.namespace, ["sh", "-c", "while :; do :; done"],
                                   cores=[cores[index % len(cores)]]) for index in range(len(self.seeders))]

    def issue_token(self) -> Path:
        path = self.directory / f"{len(self.processes)}.token"
        path.write_text(run_command(self._executable, "token", "--key", self._key_directory / "publisher.key",
                                    "--expires-in-s", 3600))
        return path

    def start_audience(self, viewer_count: float, join_duration_s: float = 5, bootstrap_count: int = 3,
                       token_path: Path | None = None) -> Audience:
        cores = self._arguments.load_cores
        report_path = self.directory / f"{len(self.processes)}.json"
        options = format_options(token_file=token_path or self._key_directory / "viewer.token",
                                 seeders=",".join(self._endpoints[:bootstrap_count]), viewers=round(viewer_count),
                                 join_rate=viewer_count / join_duration_s, threads=self._arguments.load_threads,
                                 duration_s=3600, report=report_path)
        process = self.start_process(self.namespace, [self._executable, "load", *options], cores=cores)
        process.max_exit_status = 1  # If none of its viewers was admitted.
        return Audience(process, round(viewer_count), time.monotonic(), report_path)

    def measure_utilization(self, duration_s: float) -> float:
        """Returns the mean utilization of the seeders' cores during the next `duration_s`."""
        meter = CpuMeter([], self._arguments.seeder_cores)
        sleep_for(duration_s)
        return meter.get_usage().core_load / len(self._arguments.seeder_cores)

    def measure_imbalance(self, duration_s: float) -> float:
        """Returns the highest less the lowest utilization of a seeder's share of the cores."""
        meters = [CpuMeter([seeder]) for seeder in self.seeders]
        sleep_for(duration_s)
        loads = [meter.get_usage().process_load for meter in meters]
        return (max(loads) - min(loads)) * len(loads) / len(self._arguments.seeder_cores)

    def read_commit_delays_ms(self) -> list[int]:
        """Returns the time from each segment's end, which is the next one's ingest, until it was published."""
        events = [event for event in map(json.loads, self._events_path.read_text().split("\n")[:-1])
                  if event["event"] == "published"]
        return [event["time_ms"] - successor["ingest_time_ms"] for event, successor in zip(events, events[1:])]

    def count_accepting_seeders(self) -> int:
        command = [self._executable, "status", "--json", "--token-file", self._key_directory / "viewer.token",
                   "--seeders", ",".join(self._endpoints)]
        process = self.start_process(self.namespace, command, cores=self._arguments.load_cores)
        process.max_exit_status = 1
        process.wait_for_exit()
        seeders = json.loads(process.output_path.read_text() or "{}").get("seeders", [])
        return sum(seeder.get("available_mbps", 0) > 0 for seeder in seeders)
