#!/usr/bin/python3
"""Plays a stream over measured link traces, and compares the skips with those of two reference receivers.

Each trace is cut into windows. Each window drives the downlink of one viewer, after a warm-up at a constant rate.
docs/scenarios.md describes the formats of a trace.
"""

import argparse
import collections
import dataclasses
import json
import random
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.environment import REPOSITORY_DIRECTORY
from search.generator import Table
from search.simulation import format_scenario

WARMUP_S = 12
COLUMNS = ["segments", "ideal_skips", "in_order_skips", "skips", "stall_ms"]

Rates = list[tuple[float, float]]  # A time in s, and the rate in Mbit/s until the next time.


@dataclasses.dataclass
class Window:
    path: Path
    offset_s: int
    rates: Rates  # With the warm-up.

    def write_trace(self, path: Path) -> None:
        path.write_text("".join(f"{time_s:.6f} {rate_mbps}\n" for time_s, rate_mbps in self.rates))


def read_rates(path: Path) -> Rates:
    lines = (re.sub(r'#.*|[,;"]', " ", line).split() for line in path.read_text("utf-8-sig").splitlines())
    rows = [fields for fields in lines if fields]
    if rows and rows[0][0][0].isalpha():
        del rows[0]
    if {len(row) for row in rows} == {2}:
        return [(float(time_s) - float(rows[0][0]), float(rate_mbps)) for time_s, rate_mbps in rows]
    if {len(row) for row in rows} != {1}:
        raise ValueError("expected 1 or 2 columns on all lines")
    counts = collections.Counter(int(row[0]) for row in rows)
    times_ms = sorted({0, *counts, *(time_ms + 1 for time_ms in counts)})
    return [(time_ms / 1000, counts[time_ms] * 12) for time_ms in times_ms]


def cut_windows(path: Path, arguments: argparse.Namespace) -> list[Window]:
    try:
        rates = read_rates(path)
    except (OSError, ValueError) as error:
        sys.exit(f"{path}: {error}")
    windows = []
    window_s = arguments.window_s
    if rates[-1][0] < window_s:
        print(f"{path}: omitted, shorter than --window-s {window_s}", file=sys.stderr)
    offsets_s = range(0, int(rates[-1][0]) - window_s + 1, window_s)
    for offset_s in offsets_s[arguments.first_window:][:arguments.max_windows]:
        periods = [(max(start_s - offset_s, 0), min(end_s - offset_s, window_s), rate_mbps)
                   for (start_s, rate_mbps), (end_s, _) in zip(rates, rates[1:])
                   if end_s > offset_s and start_s < offset_s + window_s]
        mean_mbps = sum((end_s - start_s) * rate_mbps for start_s, end_s, rate_mbps in periods) / window_s
        phase_s = random.Random(f"{arguments.seed} {path.name} {offset_s}").random() if arguments.random_phase else 0
        warmup_s = WARMUP_S + round(phase_s, 3)
        windows.append(Window(path, offset_s, [
            (0, max(mean_mbps, 3 * arguments.bitrate_kbps / 1000)),
            *((warmup_s + start_s, rate_mbps) for start_s, _, rate_mbps in periods), (warmup_s + window_s, 0)]))
    return windows


def replay_windows(windows: list[Window], arguments: argparse.Namespace) -> list[Table]:
    segment_count = arguments.window_s - arguments.live_delay_ms // 1000
    with tempfile.TemporaryDirectory() as directory:
        for index, window in enumerate(windows):
            window.write_trace(Path(directory, f"{index}.trace"))
        scenario_path, report_path = Path(directory, "traces.toml"), Path(directory, "report.json")
        scenario_path.write_text(format_scenario({
            "seed": arguments.seed, "duration_s": WARMUP_S + segment_count,
            "stream": {"bitrate_kbps": arguments.bitrate_kbps, "live_delay_ms": arguments.live_delay_ms},
            "seeders": [{"name": "edge", "count": 8, "upload_cap_mbps": 1000}],
            "viewers": [{"name": str(index), "count": 1, "downlink_trace": f"{index}.trace", "rtt_ms": arguments.rtt_ms,
                         "queue_kb": arguments.queue_kb, "loss_percent": arguments.loss_percent}
                        for index in range(len(windows))]}))
        command = ["lab"] if arguments.lab else ["sim", "--threads", "1"]
        result = subprocess.run([arguments.braidcast.resolve(), *command, scenario_path, "--report", report_path],
                                capture_output=True, text=True)
        if not report_path.exists():
            sys.exit(f"braidcast {command[0]} exited with status {result.returncode}: {result.stderr}")
        report = json.loads(report_path.read_text())
    for violation in report["first_violations"]:
        print(f"violation of {violation['promise']}: {violation['detail']}", file=sys.stderr)
    return [{"trace": str(window.path), "offset_s": window.offset_s, "segments": segment_count,
             "skips": report["groups"][str(index)]["skipped_segments"],
             **{key: report["groups"][str(index)][key] for key in ("stall_ms", "overhead_ratio")},
             **{key: report["diagnostics"]["traces"][str(index)][key] for key in ("ideal_skips", "in_order_skips")}}
            for index, window in enumerate(windows)]


def print_summary(results: list[Table]) -> None:
    groups = collections.defaultdict(list)
    for result in results:
        groups[Path(result["trace"]).parent.name].append(result)
    groups["(ideal skips none)"] = [result for result in results if result["ideal_skips"] == 0]
    groups["(all)"] = results
    print(f"{'traces':20}" + "".join(f"{column:>15}" for column in ["windows", *COLUMNS, "overhead"]))
    for name, members in groups.items():
        totals = [len(members), *(round(sum(member[column] for member in members)) for column in COLUMNS)]
        overhead_ratio = sum(member["overhead_ratio"] for member in members) / max(len(members), 1)
        print(f"{name:20}" + "".join(f"{total:15}" for total in totals) + f"{overhead_ratio:15.1%}")


def add_window_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("traces", nargs="+", type=Path, help="trace files, or directories of them")
    for name, default, description in (
            ("--window-s", 110, "length of each window"), ("--first-window", 0, "index of each trace's first window"),
            ("--max-windows", 1, "windows per trace"), ("--live-delay-ms", 4000, "live delay"),
            ("--rtt-ms", 50, "round trip without queueing"), ("--queue-kb", 750, "size of each downlink's queue"),
            ("--seed", 1, "seed of the scenarios")):
        parser.add_argument(name, type=int, default=default, help=description)
    parser.add_argument("--loss-percent", type=float, default=0, help="random loss in each direction")
    parser.add_argument("--random-phase", action="store_true",
                        help="delay each window by up to 1 s, so that its whole seconds are not the ends of segments")


def list_windows(arguments: argparse.Namespace) -> list[Window]:
    paths = [file for path in arguments.traces for file in (sorted(path.rglob("[!.]*")) if path.is_dir() else [path])
             if not file.is_dir()]
    windows = [window for path in paths for window in cut_windows(path, arguments)]
    if not windows:
        sys.exit(f"no trace has a window of --window-s {arguments.window_s} at --first-window {arguments.first_window}")
    return windows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_window_arguments(parser)
    parser.add_argument("--braidcast", type=Path, default=REPOSITORY_DIRECTORY / "build" / "braidcast",
                        help="executable to test")
    parser.add_argument("--batch-size", type=int, default=40, help="viewers per run")
    parser.add_argument("--jobs", type=int, default=1, help="simulations that run at once")
    parser.add_argument("--bitrate-kbps", type=int, default=4000, help="media rate of the stream")
    parser.add_argument("--lab", action="store_true", help="run real processes in real time instead of the simulator")
    parser.add_argument("--report", type=Path, help="JSON file for the result of each window")
    arguments = parser.parse_args()

    windows = list_windows(arguments)
    batches = [windows[index:index + arguments.batch_size] for index in range(0, len(windows), arguments.batch_size)]
    with ThreadPoolExecutor(1 if arguments.lab else arguments.jobs) as executor:
        results = [result for batch in executor.map(lambda batch: replay_windows(batch, arguments), batches)
                   for result in batch]
    if arguments.report:
        arguments.report.write_text(json.dumps(results, indent=1) + "\n")
    print_summary(results)


if __name__ == "__main__":
    main()
