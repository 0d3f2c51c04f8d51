#!/usr/bin/python3
"""Measures a publisher's control load in a large pool, and how it recovers from a start, a takeover and a pause."""

import argparse
import json
import os
import signal
import time
from pathlib import Path

from harness.environment import Row, create_parser, get_braidcast_path, print_progress, run_benchmark, write_results
from harness.sandbox import Process, Sandbox, connect_veth, format_options, run_command, sleep_for
from harness.stream import make_tool_command, start_source
from harness.usage import parse_cores

PUBLISHER_HOST = "10.0.0.1"
SEEDER_HOST = "10.0.0.2"
# Of the publisher and the standby.
LISTEN_PORTS = (7000, 7001)
INPUT_PORTS = (5000, 5001)
PHASE_DURATION_S = 15
PAUSE_DURATION_S = 5
SEEDERS_PER_PROCESS = 1000


class LargePool(Sandbox):
    def __init__(self, arguments: argparse.Namespace) -> None:
        super().__init__()
        self._arguments = arguments
        self._executable = get_braidcast_path(arguments)
        self._events_path = self.directory / "events.jsonl"

    def start_seeders(self) -> None:
        """Also starts the encoder, and the busy loops that compete for the publishers' cores."""
        self._namespace = self.create_namespace("publisher")
        seeder_namespace = self.create_namespace("seeders")
        connect_veth(self._namespace, PUBLISHER_HOST, seeder_namespace, SEEDER_HOST)
        run_command(self._executable, "keygen", self.directory / "keys")
        start_time_s = time.monotonic()
        for port in INPUT_PORTS:
            start_source(self, self._namespace, start_time_s, udp_port=port)
        for first_index in range(0, self._arguments.seeders, SEEDERS_PER_PROCESS):
            self.start_process(seeder_namespace, make_tool_command(
                "seeder_pool", key=self.directory / "keys" / "seeder.key",
                publisher=f"{PUBLISHER_HOST}:{LISTEN_PORTS[0]}", standby=f"{PUBLISHER_HOST}:{LISTEN_PORTS[1]}",
                seeders=min(SEEDERS_PER_PROCESS, self._arguments.seeders - first_index)))
        for core in list(self._arguments.cores) * self._arguments.busy_loops:
            self.start_process(self._namespace, ["sh", "-c", "while :; do :; done"], cores=[core])
        sleep_for(2)

    def start_publisher(self, is_standby: bool) -> Process:
        options = format_options(key=self.directory / "keys" / "publisher.key", standby=is_standby,
                                 listen=f"{PUBLISHER_HOST}:{LISTEN_PORTS[is_standby]}",
                                 input=f"udp://127.0.0.1:{INPUT_PORTS[is_standby]}", events=self._events_path)
        return self.start_process(self._namespace, [self._executable, "publish", *options],
                                  cores=[self._arguments.cores[is_standby]])

    def read_counters(self, publisher: Process) -> list[float]:
        """Returns both publishers' received and sent messages, and the CPU time of `publisher` in seconds."""
        lines = Path(f"/proc/{self.processes[0].popen.pid}/net/dev").read_text().splitlines()
        fields = next(line.split() for line in lines if "veth0" in line)
        cpu_times_ns = [int(path.read_text().split()[0])
                        for path in Path(f"/proc/{publisher.popen.pid}/task").glob("*/schedstat")]
        return [int(fields[2]), int(fields[10]), sum(cpu_times_ns) / 1e9]

    def measure_phase(self, name: str, publisher: Process, duration_s: int = PHASE_DURATION_S) -> Row:
        start_time_ms = time.time() * 1000
        samples = [self.read_counters(publisher)]
        for _ in range(duration_s):
            sleep_for(1)
            samples.append(self.read_counters(publisher))
        received, sent, cpu = ([end - start for start, end in zip(series, series[1:])] for series in zip(*samples))
        events = [event for event in map(json.loads, self._events_path.read_text().split("\n")[:-1])
                  if event["time_ms"] > start_time_ms]
        return {"phase": name,
                "received/s": round(sum(received) / duration_s), "peak received/s": max(received),
                "sent/s": round(sum(sent) / duration_s), "peak sent/s": max(sent),
                "cores": round(sum(cpu) / duration_s, 3), "peak cores": round(max(cpu), 3),
                "published": f"{len(events)} in {duration_s} s",
                "first after s": round((events[0]["time_ms"] - start_time_ms) / 1000, 1) if events else "",
                "longest ingest to commit s": max(
                    (round((event["time_ms"] - event["ingest_time_ms"]) / 1000, 2) for event in events), default="")}


def measure_large_pool(arguments: argparse.Namespace) -> None:
    print_progress(f"Measuring a publisher with {arguments.seeders} seeders")
    with LargePool(arguments) as pool:
        pool.start_seeders()
        primary, publisher = pool.start_publisher(False), pool.start_publisher(True)
        rows = [pool.measure_phase("start", primary, 2 * PHASE_DURATION_S), pool.measure_phase("steady", primary),
                pool.measure_phase("standby", publisher, PAUSE_DURATION_S)]
        primary.kill()
        rows.append(pool.measure_phase("takeover", publisher))
        os.kill(publisher.popen.pid, signal.SIGSTOP)
        rows.append(pool.measure_phase("paused", publisher, PAUSE_DURATION_S))
        os.kill(publisher.popen.pid, signal.SIGCONT)
        rows.append(pool.measure_phase("continued", publisher))
        publisher.kill()
        rows.append(pool.measure_phase("restarted", pool.start_publisher(False)))
        pool.check_processes()
    write_results(arguments, {"Publisher": rows})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--seeders", type=int, default=3000, help="size of the pool")
    parser.add_argument("--cores", type=parse_cores, default="1,2", help="the publisher's core and the standby's")
    parser.add_argument("--busy-loops", type=int, default=0, help="processes that take equal shares of each core")
    run_benchmark(parser, measure_large_pool)


if __name__ == "__main__":
    main()
