#!/usr/bin/python3
"""Prints where the time went in one run of measure_test_day.py, as Markdown tables. See docs/test-day.md."""

import argparse
import json
import lzma
import math
import subprocess
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import fmean
from typing import Any

BUILD_DIRECTORY = Path(__file__).parent.parent / "build"
# In seconds of test_day_takeover.toml.
PHASES = {"joins": range(0, 20), "steady": range(20, 25), "seeder kills": range(25, 35), "takeover": range(35, 42),
          "after": range(42, 60)}
FULL_AUDIENCE = range(20, 60)
WHOLE_RUN = range(1000)
LOAD_SECONDS = range(2, 11)  # From the start of udp_load.py.
MAX_JOIN_S = 5  # A longer join misses one segment a second.
MIN_AVAILABLE_CORES = 0.8
# The least work of a viewer and its seeders beyond the bare load. See journal/where-the-time-goes.md.
MIN_CORES_PER_VIEWER = 0.0003
PROCESS_KINDS = "viewers", "seeders", "publisher", "tunnel", "supervisor", "sampler", "load"


@dataclass
class Machine:
    records: dict[str, Any]  # From records_to_json.
    samples: dict[str, Any]  # From measure_test_day.py.
    increments: dict[str, list[int]]  # Those of `samples`, with the processes of each kind added up.

    def compute_rate(self, names: Iterable[str], seconds: range) -> float:
        """Returns the sum of the counters `names` per millisecond, which is cores for a time."""
        offset = 1 - self.samples["first_sample_s"]
        window = slice(seconds.start + offset, seconds.stop + offset)
        total = sum(sum(self.increments.get(name, [])[window]) for name in names)
        return total / max(sum(self.increments["elapsed_ms"][window]), 1)

    def compute_process_cores(self, kinds: Iterable[str], seconds: range) -> float:
        return self.compute_rate((f"{kind}/{mode}_ms" for kind in kinds for mode in ("user", "system")), seconds)

    def compute_busy_cores(self, seconds: range) -> float:
        """The kernel only samples user and system time, which misses periodic work."""
        return float(self.samples["core_count"] - self.compute_rate(["idle_ms", "iowait_ms", "steal_ms"], seconds))

    def compute_peak_steal(self) -> float:
        return max(self.compute_rate(["steal_ms"], range(start, start + 1)) for start in range(FULL_AUDIENCE.stop))

    def has_available_cores(self) -> bool:
        return bool(self.samples["core_count"] - self.compute_peak_steal() >= MIN_AVAILABLE_CORES)

    def get_load_seconds(self) -> range:
        start_s = self.samples["load_start_s"]
        return range(start_s + LOAD_SECONDS.start, start_s + LOAD_SECONDS.stop)

    def compute_limit_cores(self) -> float:
        return self.compute_busy_cores(self.get_load_seconds()) + MIN_CORES_PER_VIEWER * len(self.records["joins"])

    def list_skip_seconds(self) -> list[int]:
        return sorted(map(int, self.records["skip_counts"]))

    def count_skips(self, seconds: range = WHOLE_RUN) -> int:
        return sum(self.records["skip_counts"].get(str(second), 0) for second in seconds)

    def count_missed_segments(self) -> float:
        """A viewer reports no skip before it has started."""
        waits_s = (min(to_seconds(play_ms), FULL_AUDIENCE.stop) - join_ms / 1000
                   for join_ms, play_ms in self.records["joins"])
        return float(self.count_skips() + sum(max(wait_s - MAX_JOIN_S, 0) for wait_s in waits_s))

    def count_plays(self, seconds: range) -> int:
        return sum(count for time_ms, count in self.records["plays"] if time_ms // 1000 in seconds)

    def list_round_trips_s(self, seconds: range) -> list[float]:
        return [rtt_ms / 1000 for second, rtt_ms in self.samples["round_trips"] if second in seconds]

    def list_join_durations_s(self) -> list[float]:
        return [to_seconds(play_ms) - join_ms / 1000 for join_ms, play_ms in self.records["joins"]]

    def list_failover_durations_s(self) -> list[float]:
        """Omits senders that owed nothing at their kill, or that the viewer had already replaced."""
        return [(end_ms - kill_ms) / 1000 for kill_ms, end_ms in self.records["failovers"] if (end_ms or 0) >= kill_ms]

    def list_store_times_s(self, segment: int, publish_s: float) -> list[float]:
        """Returns when each seeder that ran from 5 s before `publish_s` until 5 s after it had the segment."""
        return [to_seconds(min((time_ms for number, time_ms in seeder["holdings"] if number == segment), default=None))
                for seeder in self.records["seeders"]
                if seeder["start_time"] / 1000 <= max(publish_s - 5, 0) and publish_s + 5 <= seeder["end_time"] / 1000]


def to_seconds(time_ms: int | None) -> float:
    return math.inf if time_ms is None else time_ms / 1000


def compute_quantile(values: Iterable[float], ratio: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(ratio * len(ordered)) - 1, 0)] if ordered else math.nan


def format_cell(value: str | float) -> str:
    if isinstance(value, str):
        return value
    if not math.isfinite(value):
        return "never" if math.isinf(value) else ""
    return f"{value:,.0f}" if isinstance(value, int) or abs(value) >= 100 else f"{value:.2f}"


def print_table(header: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    for row in header, ["---"] * len(header), *rows:
        print(f"| {' | '.join(map(format_cell, row))} |")
    print()


def read_machine(records: dict[str, Any], samples_path: Path) -> Machine:
    samples = json.loads(lzma.decompress(samples_path.read_bytes()))
    series: defaultdict[str, list[list[int]]] = defaultdict(list)
    for name, values in samples["increments"].items():
        owner, separator, counter = name.partition("/")
        series[owner.partition(".")[0] + separator + counter].append(values)
    return Machine(records, samples, {name: [sum(each) for each in zip(*rows)] for name, rows in series.items()})


def print_result(report: dict[str, Any], machines: list[Machine], publishers: list[Machine]) -> None:
    violations = ", ".join(f"{count:,} `{name}`" for name, count in report["violations"].items() if count)
    other_kinds = {name.partition("/")[0] for each in machines for name in each.increments if name.startswith("other:")}
    other_cores = sorted((fmean(each.compute_process_cores([kind], FULL_AUDIENCE) for each in machines), kind)
                         for kind in other_kinds)
    print_table(["result", "value"], [
        ["Machines with viewers", len(machines)],
        ["Machines whose records are missing", report["diagnostics"]["machines"]["missing_count"]],
        ["Viewers; never started", f"{report['viewer_count']:,}; {report['unstarted_viewers']:,}"],
        ["Skipped", f"{report['skipped_segments']:,} of {report['viewer_segments']:,} ({report['skip_ratio']:.2g})"],
        ["By reason", ", ".join(f"{count:,} `{name}`" for name, count in report["skips_by_reason"].items() if count)],
        ["Violations", violations or "none"],
        ["Machines with skips", sum(machine.count_skips() > 0 for machine in machines)],
        ["Overhead", report["overhead_ratio"]],
        ["Largest other processes, cores", ", ".join(f"{cores:.2f} `{kind}`" for cores, kind in other_cores[:-4:-1])],
        ["Latest launch, s", max(machine.samples["launch_s"] for machine in machines + publishers)],
        ["Busy cores of the publishers' machines",
         ", ".join(f"{each.compute_process_cores(PROCESS_KINDS, FULL_AUDIENCE):.2f}" for each in publishers)]])


def print_availability_groups(machines: list[Machine], interface: str) -> None:
    def make_row(name: str, group: list[Machine]) -> list[str | float]:
        missed_count = round(sum(map(Machine.count_missed_segments, group)))
        segment_count = missed_count + sum(machine.count_plays(WHOLE_RUN) for machine in group)
        busy_cores = fmean(machine.compute_busy_cores(FULL_AUDIENCE) for machine in group)
        limit_cores = fmean(map(Machine.compute_limit_cores, group))
        sent_rates = [machine.compute_rate([f"{interface}/tx_kb"], PHASES["steady"]) for machine in group]
        return [name, len(group), sum(machine.count_missed_segments() > 0 for machine in group),
                f"{missed_count:,} of {segment_count:,} ({missed_count / max(segment_count, 1):.2g})",
                busy_cores, limit_cores, busy_cores / limit_cores,
                ", ".join(f"{compute_quantile(sent_rates, ratio):.0f}" for ratio in (0, 0.5, 1))]

    groups = {f"{MIN_AVAILABLE_CORES} in every second": list(filter(Machine.has_available_cores, machines)),
              "Fewer": [machine for machine in machines if not machine.has_available_cores()]}
    print_table(["available cores", "machines", "with missed segments", "missed", "busy cores", "limit", "ratio",
                 "MB/s sent before the first kill: least, median, most"],
                (make_row(name, group) for name, group in groups.items() if group))


def print_durations(machines: list[Machine], publishers: list[Machine]) -> None:
    publications: list[tuple[float, int, int]] = sorted(
        (time_ms / 1000, segment, epoch) for publisher in publishers
        for segment, epoch, time_ms in publisher.records["publications"] if time_ms is not None)
    kill_s: float = min(time_ms for publisher in publishers for time_ms in publisher.records["publisher_kills"]) / 1000
    first = publications[0]
    successor = next(each for each in publications if each[0] > kill_s and each[2] != first[2])

    def find_store_time_s(machine: Machine, publication: tuple[float, int, int]) -> float:
        return max(machine.list_store_times_s(publication[1], publication[0]), default=publication[0])

    def find_skip_end_s(machine: Machine, seconds: range) -> float:
        """A machine that skips in the last 2 of `seconds` has not recovered."""
        last = max((second for second in machine.list_skip_seconds() if second in seconds), default=seconds.start - 1)
        return math.inf if last >= seconds.stop - 2 else last + 1

    phases: dict[str, Callable[[Machine], float]] = {
        f"Start: its seeders hold the first segment, published at {first[0]:.2f} s":
            lambda machine: find_store_time_s(machine, first),
        "Joins: 90% of its viewers play":
            lambda machine: compute_quantile((to_seconds(time) for _, time in machine.records["joins"]), 0.9),
        "Joins: all of them play": lambda machine: max(to_seconds(time) for _, time in machine.records["joins"]),
        "Steady play: its first skip": lambda machine: min(machine.list_skip_seconds(), default=math.inf),
        "Seeder kills: its slowest failover, from the kill":
            lambda machine: max(machine.list_failover_durations_s(), default=math.nan),
        f"Takeover: its seeders hold the next segment, published after {successor[0] - kill_s:.2f} s, from the kill":
            lambda machine: find_store_time_s(machine, successor) - kill_s,
        "Takeover: its skips have ended, from the kill":
            lambda machine: max(find_skip_end_s(machine, range(math.ceil(kill_s), 62)) - math.ceil(kill_s), 0),
        "End: its workers have exited": lambda machine: to_seconds(machine.records["end_time"])}
    times = {name: [time_s for time_s in map(find_time_s, machines) if not math.isnan(time_s)]
             for name, find_time_s in phases.items()}
    print_table(["phase of a machine, s", "half", "90%", "last", "machines that never did"],
                ([name, *(compute_quantile(values, ratio) for ratio in (0.5, 0.9, 1)), values.count(math.inf)]
                 for name, values in times.items()))

    requests = {
        "A segment, from its publication to a seeder": [
            max(time_s - publish_s, 0) for machine in machines for publish_s, segment, _ in publications
            for time_s in machine.list_store_times_s(segment, publish_s)],
        "A join, until the first played segment": [each for one in machines for each in one.list_join_durations_s()],
        "A failover, from the kill to the request elsewhere":
            [each for one in machines for each in one.list_failover_durations_s()],
        "A round trip between machines, before the stream":
            [each for one in machines for each in one.list_round_trips_s(range(-5, 0))],
        "The same, with the full audience":
            [each for one in machines for each in one.list_round_trips_s(FULL_AUDIENCE)]}
    print_table(["single operation, s", "median", "90%", "99%", "count", "never finished"],
                ([name, *(compute_quantile(values, ratio) for ratio in (0.5, 0.9, 0.99)), len(values),
                  values.count(math.inf)] for name, values in requests.items()))


def list_measures(interface: str) -> dict[str, Callable[[Machine, range], float]]:
    def compute_sum(names: Sequence[str], factor: float, machine: Machine, seconds: range) -> float:
        return machine.compute_rate(names, seconds) * factor

    def make_measure(*names: str, factor: float = 1) -> Callable[[Machine, range], float]:
        return partial(compute_sum, names, factor)

    def compute_other_cores(machine: Machine, seconds: range) -> float:
        return machine.compute_busy_cores(seconds) - machine.compute_process_cores(PROCESS_KINDS, seconds)

    return {
        "Computing: viewers, cores": make_measure("viewers/user_ms"),
        "Computing: seeders": make_measure("seeders/user_ms"),
        "Computing: `lab`'s supervisor": make_measure("supervisor/user_ms", "supervisor/system_ms"),
        "Computing: the sampler": make_measure("sampler/user_ms", "sampler/system_ms"),
        "Sending and receiving: viewers' kernel time": make_measure("viewers/system_ms"),
        "Sending and receiving: seeders' kernel time": make_measure("seeders/system_ms"),
        "Sending and receiving: the bare loop": make_measure("load/user_ms", "load/system_ms"),
        "Sending and receiving: the tunnel": make_measure("tunnel/user_ms", "tunnel/system_ms"),
        "Other processes and kernel threads, as the remainder": compute_other_cores,
        "**Busy**": Machine.compute_busy_cores,
        "Waiting for the disk": make_measure("iowait_ms"),
        "Stolen": make_measure("steal_ms"),
        "Idle": make_measure("idle_ms"),
        "Waiting for the core: the viewers' process, s per s": make_measure("viewers/queue_ms"),
        "Waiting for the core: all its seeders": make_measure("seeders/queue_ms"),
        "Waiting for the core: the tunnel": make_measure("tunnel/queue_ms"),
        "Datagrams sent a second": make_measure(f"{interface}/tx_packets", factor=1000),
        "Datagrams received a second": make_measure(f"{interface}/rx_packets", factor=1000),
        "Datagrams dropped a second, at the interface and sockets":
            make_measure(f"{interface}/tx_drops", "udp_drops", factor=1000),
        "MB/s sent": make_measure(f"{interface}/tx_kb"),
        "MB/s received": make_measure(f"{interface}/rx_kb"),
        "Segments played a second": lambda machine, seconds: machine.count_plays(seconds) / len(seconds),
        "Skips reported a second": lambda machine, seconds: machine.count_skips(seconds) / len(seconds)}


def compute_median_round_trip_s(machines: list[Machine], seconds: range) -> float:
    return compute_quantile((each for machine in machines for each in machine.list_round_trips_s(seconds)), 0.5)


def print_time_split(machines: list[Machine], interface: str) -> None:
    windows = PHASES | {"full audience": FULL_AUDIENCE, "bare load": machines[0].get_load_seconds()}
    rows: list[list[str | float]] = [
        [name, *(fmean(measure(machine, seconds) for machine in machines) for seconds in windows.values())]
        for name, measure in list_measures(interface).items()]
    rows.append(["Median round trip, s", *(compute_median_round_trip_s(machines, each) for each in windows.values())])
    print_table(["mean of all machines", *(f"{name}, {each.start} to {each.stop} s" for name, each in windows.items())],
                rows)


def print_machine_groups(machines: list[Machine], interface: str) -> None:
    ranked = sorted(machines, key=Machine.count_missed_segments)
    bounds = {"best 10%": (0, 0.1), "first 90%": (0, 0.9), "last 10%": (0.9, 1), "last 1%": (0.99, 1)}
    groups = {name: ranked[int(low * len(ranked)):int(high * len(ranked))] for name, (low, high) in bounds.items()}
    groups[f"{MIN_AVAILABLE_CORES} cores in every second"] = list(filter(Machine.has_available_cores, machines))
    groups = {name: group for name, group in groups.items() if group}
    measures: dict[str, Callable[[Machine], float]] = {
        "Segments missed in the whole run": Machine.count_missed_segments,
        "Viewers that never started": lambda machine: machine.list_join_durations_s().count(math.inf),
        "Share with a killed seeder": lambda machine: any(each["end_time"] < FULL_AUDIENCE.stop * 1000
                                                          for each in machine.records["seeders"]),
        "CPU time of a fixed computation, ms": lambda machine: float(machine.samples["reference_work_ms"]),
        "Cores of the bare load": lambda machine: machine.compute_busy_cores(machine.get_load_seconds()),
        "MB/s sent before the first kill": lambda machine: machine.compute_rate([f"{interface}/tx_kb"],
                                                                                PHASES["steady"]),
        "Stolen in its worst second": Machine.compute_peak_steal,
        "Longest delay of a worker, s":
            lambda machine: to_seconds(machine.records["max_lateness_ms"])}
    rows: list[list[str | float]] = [["Machines", *map(len, groups.values())]]
    rows += ([name, *(fmean(map(measure, group)) for group in groups.values())] for name, measure in measures.items())
    rows += ([name, *(fmean(measure(machine, FULL_AUDIENCE) for machine in group) for group in groups.values())]
             for name, measure in list_measures(interface).items())
    rows.append(["Median round trip, s",
                 *(compute_median_round_trip_s(group, FULL_AUDIENCE) for group in groups.values())])
    print_table([f"mean from {FULL_AUDIENCE.start} to {FULL_AUDIENCE.stop} s", *groups], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains all machines' files of one run")
    parser.add_argument("--report", type=Path, required=True, help="from `braidcast merge-reports`")
    parser.add_argument("--interface", required=True, help="the one to which the machines' processes send")
    parser.add_argument("--converter", type=Path, default=BUILD_DIRECTORY / "bench/records_to_json")
    options = parser.parse_args()
    samples_paths = {path.name: path for path in options.directory.rglob("*.samples.xz")}
    lines = subprocess.run([options.converter, options.directory], check=True, stdout=subprocess.PIPE).stdout
    hosts = [read_machine(records, samples_paths[f"host-{records['host_index']}.samples.xz"])
             for records in map(json.loads, lines.splitlines())]
    machines = [host for host in hosts if host.records["joins"]]
    publishers = [host for host in hosts if host.records["publications"]]
    print_result(json.loads(options.report.read_text()), machines, publishers)
    print_availability_groups(machines, options.interface)
    print_durations(machines, publishers)
    print_time_split(machines, options.interface)
    print_machine_groups(machines, options.interface)


if __name__ == "__main__":
    main()
