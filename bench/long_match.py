#!/usr/bin/python3
"""Runs one machine's share of a match with the production commands, scheduled failures and periodic samples.

Every machine derives the schedule from --start-unix-s, without a coordinator. summarize_match.py reads the results.
"""

import argparse
import atexit
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Sequence
from pathlib import Path

PUBLISHER_PORT = 7000
FEED_PORT = 7001
FIRST_SEEDER_PORT = 7100
FIRST_METRICS_PORT = 9100
RESTART_DELAY_S = 10
SAMPLED_METRICS = ("publisher_active", "server_committed_bytes_per_second", "server_capacity_bytes_per_second",
                   "seeder_shed_connections_total")


class Service:
    """A process that is started again RESTART_DELAY_S after it exits."""

    def __init__(self, directory: Path, name: str, command: Sequence[object], metrics_port: int = 0) -> None:
        self.name = name
        self._metrics_address = f"127.0.0.1:{metrics_port}" if metrics_port else ""
        self._command = [*map(str, command), *(["--metrics", self._metrics_address] if metrics_port else [])]
        self._log_path = directory / f"{name}.log"
        self._running_time = time.monotonic()
        self.process = self._start_process()
        atexit.register(lambda: self.process.terminate())

    def _start_process(self) -> subprocess.Popen[bytes]:
        with open(self._log_path, "ab") as log:
            return subprocess.Popen(self._command, stdout=subprocess.PIPE, stderr=log)

    def restart_if_due(self) -> None:
        if self.process.poll() is None:
            self._running_time = time.monotonic()
        elif time.monotonic() >= self._running_time + RESTART_DELAY_S:
            self.process = self._start_process()

    def read_metrics(self) -> dict[str, float]:
        if not self._metrics_address:
            return {}
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            lines = opener.open(f"http://{self._metrics_address}/metrics", timeout=1).read().decode().splitlines()
        except OSError:
            return {}
        pairs = (line.removeprefix("braidcast_").rpartition(" ") for line in lines)
        return {name: float(value) for name, _, value in pairs if name in SAMPLED_METRICS}

    def read_usage(self) -> dict[str, float]:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return {"process_id": self.process.pid, "cpu_s": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
                "memory_mib": int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20}


def get_monotonic_start_s(arguments: argparse.Namespace) -> float:
    return float(arguments.start_unix_s - time.time() + time.monotonic())


def start_publisher(arguments: argparse.Namespace) -> list[Service]:
    directory = arguments.output_directory
    publish = [arguments.bin_directory / "braidcast", "publish", "--key", arguments.key_directory / "publisher.key",
               "--listen", f"{arguments.listen_host}:{PUBLISHER_PORT}", "--input", f"udp://127.0.0.1:{FEED_PORT}",
               "--events", directory / "publish.jsonl", "--state-directory", directory]
    encode = [arguments.bin_directory / "stream_source", "--udp-port", FEED_PORT,
              "--start-s", get_monotonic_start_s(arguments) + arguments.feed_delay_ms / 1000]
    return [Service(directory, "publish", publish, FIRST_METRICS_PORT - 1), Service(directory, "encoder", encode)]


def start_seeders(arguments: argparse.Namespace) -> list[Service]:
    seed = [arguments.bin_directory / "braidcast", "seed", "--key", arguments.key_directory / "seeder.key",
            "--publisher", ",".join(f"{host}:{PUBLISHER_PORT}" for host in arguments.hosts),
            "--upload-cap-mbps", arguments.upload_cap_mbps, "--state-directory", arguments.output_directory]
    return [Service(arguments.output_directory, f"seed-{index}",
                    [*seed, "--listen", f"{arguments.listen_host}:{FIRST_SEEDER_PORT + index}"],
                    FIRST_METRICS_PORT + index) for index in range(arguments.count)]


def start_viewers(arguments: argparse.Namespace) -> list[Service]:
    directory = arguments.output_directory
    executable = arguments.bin_directory / "braidcast"
    access = ["--token-file", arguments.key_directory / "viewer.token",
              "--seeders", ",".join(f"{host}:{FIRST_SEEDER_PORT}" for host in arguments.hosts)]
    duration_s = int(arguments.start_unix_s + arguments.duration_s - time.time())
    services = [Service(directory, "load", [executable, "load", *access, "--viewers", arguments.count,
                                            "--duration-s", duration_s, "--report", directory / "load.json"])]
    start_option = f"--start-s={get_monotonic_start_s(arguments)}"
    for index in range(arguments.recorded_count):
        services.append(Service(directory, f"watch-{index}", [executable, "watch", *access, "--output", "-",
                                                              "--events", directory / f"watch-{index}.jsonl"]))
        with open(directory / f"watch-{index}.scores", "wb") as scores:
            subprocess.Popen([arguments.bin_directory / "stream_scorer", start_option],
                             stdin=services[-1].process.stdout, stdout=scores)
    return services


def inject_failure(arguments: argparse.Namespace, services: Sequence[Service], failure_index: int) -> None:
    if arguments.role == "seeders" and failure_index % arguments.machine_count == arguments.machine_index:
        services[failure_index // arguments.machine_count % len(services)].process.kill()
    elif arguments.role == "publisher" and services[0].read_metrics().get("publisher_active"):
        time.sleep(2)  # So that the other machine has found its own publisher on standby.
        services[0].process.terminate()


def run_schedule(arguments: argparse.Namespace, services: Sequence[Service]) -> None:
    failure_count = sample_count = 0
    with open(arguments.output_directory / "samples.jsonl", "a", buffering=1) as samples:
        while (time_s := time.time() - arguments.start_unix_s) < arguments.duration_s + RESTART_DELAY_S / 2:
            # The irrational step spreads the failures over the phases of a segment.
            if time_s >= (failure_count + 0.5) * arguments.failure_interval_s + failure_count * 0.618 % 1:
                inject_failure(arguments, services, failure_count)
                failure_count += 1
            is_sample_due = time_s >= sample_count * arguments.sample_interval_s
            sample_count = max(sample_count, int(time_s // arguments.sample_interval_s) + 1)
            for service in services:
                service.restart_if_due()
                if is_sample_due and service.process.poll() is None:
                    sample = {"time_s": time_s, "name": service.name, **service.read_usage(), **service.read_metrics()}
                    print(json.dumps(sample), file=samples)
            time.sleep(0.05)


def main() -> None:
    start_functions = {"publisher": start_publisher, "seeders": start_seeders, "viewers": start_viewers}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=start_functions)
    parser.add_argument("--bin-directory", type=Path, required=True, help="has braidcast and the benchmark tools")
    parser.add_argument("--key-directory", type=Path, required=True, help="from `braidcast keygen`")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--start-unix-s", type=float, required=True, help="time of the stream's first byte")
    parser.add_argument("--duration-s", type=int, default=5400)
    parser.add_argument("--listen-host", default="0.0.0.0")
    parser.add_argument("--hosts", nargs="+", default=[], help="the publishers' for seeders, and seeders' for viewers")
    parser.add_argument("--count", type=int, default=1, help="seeders, or viewers of `load`")
    parser.add_argument("--recorded-count", type=int, default=1, help="viewers that are compared with the source")
    parser.add_argument("--upload-cap-mbps", type=float, default=1000)
    parser.add_argument("--feed-delay-ms", type=float, default=0, help="of this publisher's copy of the feed")
    parser.add_argument("--failure-interval-s", type=float, default=float("inf"),
                        help="between two seeder kills in the pool, or two handovers of the publisher")
    parser.add_argument("--machine-index", type=int, default=0, help="among the seeder machines")
    parser.add_argument("--machine-count", type=int, default=1, help="seeder machines")
    parser.add_argument("--sample-interval-s", type=float, default=10)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    run_schedule(arguments, start_functions[arguments.role](arguments))


if __name__ == "__main__":
    main()
