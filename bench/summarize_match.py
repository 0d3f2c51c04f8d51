#!/usr/bin/python3
"""Prints the skips, delay, memory and CPU over time of all machines' output directories from long_match.py."""

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

SEGMENT_SIZE = 500_080  # Of the test stream.


def read_records(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def print_reports(directory: Path) -> None:
    totals: Counter[str] = Counter()
    for path in directory.rglob("load.json"):
        if path.stat().st_size == 0:
            print(f"{path} is empty: its viewers are still running or have crashed, and are not counted")
            continue
        report = json.loads(path.read_text())
        totals.update({key: report[key] for key in ("viewer_count", "unstarted_viewers", "viewer_segments",
                                                    "skipped_segments", "stall_ms")})
        totals.update({f"skipped as {reason}": count for reason, count in report["skips_by_reason"].items()})
        totals.update({f"{promise} violations": count for promise, count in report["violations"].items()})
    print("load:", dict(totals))


def print_recordings(directory: Path, interval_s: int) -> None:
    delays: defaultdict[int, list[float]] = defaultdict(list)
    missing_counts: Counter[int] = Counter()
    for path in directory.rglob("*.scores"):
        scores = read_records(path)
        segments = [score["segment"] for score in scores]
        played_size = sum(event.get("size_bytes", 0) for event in read_records(path.with_suffix(".jsonl")))
        # The scorer stops at a wrong byte, and ignores repeated ones.
        if not segments or played_size != len(segments) * SEGMENT_SIZE or segments != sorted(segments):
            print(f"{path}: played {played_size} bytes; expected {len(segments)} whole source segments in order")
        for score in scores:
            delays[score["segment"] // interval_s].append(score["delay_s"])
        expected_segments = set(range(min(segments, default=0), max(segments, default=0)))
        missing_counts.update(segment // interval_s for segment in expected_segments.difference(segments))
    for index in sorted(delays.keys() | missing_counts.keys()):
        values = sorted(delays[index]) or [float("nan")]
        print(f"recorded viewers from {index * interval_s} s: {len(delays[index])} segments, {missing_counts[index]} "
              f"missing, delay median {values[len(values) // 2]:.3f} s, highest {values[-1]:.3f} s")


def print_usage(directory: Path, interval_s: int) -> None:
    memory_mib: defaultdict[tuple[str, int], float] = defaultdict(float)
    cpu_s: defaultdict[tuple[str, int], float] = defaultdict(float)
    for path in directory.rglob("samples.jsonl"):
        previous_cpu_s: defaultdict[int, float] = defaultdict(float)
        for sample in read_records(path):
            key = sample["name"].partition("-")[0], int(sample["time_s"] // interval_s)
            memory_mib[key] = max(memory_mib[key], sample["memory_mib"])
            cpu_s[key] += sample["cpu_s"] - previous_cpu_s[sample["process_id"]]
            previous_cpu_s[sample["process_id"]] = sample["cpu_s"]
    for role in sorted({role for role, _ in memory_mib}):
        print(f"{role}, highest MiB and total cores:", ", ".join(
            f"{memory_mib[key]:.0f} / {cpu_s[key] / interval_s:.2f}" for key in sorted(memory_mib) if key[0] == role))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="is searched recursively")
    parser.add_argument("--interval-s", type=int, default=600)
    arguments = parser.parse_args()
    print_reports(arguments.directory)
    print_recordings(arguments.directory, arguments.interval_s)
    print_usage(arguments.directory, arguments.interval_s)


if __name__ == "__main__":
    main()
