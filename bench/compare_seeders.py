#!/usr/bin/python3
"""Compares the CPU time of two executables whose seeders serve the same viewers on one core at the same time.

Other work on the machine slows both alike, so this resolves differences of 2%, where separate runs differ by 20%.
"""

import argparse
import operator
from pathlib import Path

from fanout.braidcast import MATCH_ARGUMENTS, UNLIMITED_CAP_MBPS, read_metrics, start_load, start_pool
from fanout.testbed import Testbed, add_testbed_arguments
from harness.environment import Row, create_parser, get_braidcast_path, run_benchmark, write_results
from harness.sandbox import sleep_until
from harness.usage import get_run_time_s

SEEDER_COUNT = 4  # Each viewer then uses all of them equally.


def measure_costs(arguments: argparse.Namespace) -> Row:
    executables = [arguments.baseline.resolve(), get_braidcast_path(arguments)]
    with Testbed(arguments, 1) as testbed:
        testbed.create_network()
        pool = start_pool(testbed, [testbed.server_cores] * SEEDER_COUNT, UNLIMITED_CAP_MBPS, executables=executables)
        browser_arguments = ["--browser", arguments.browser] if arguments.browser else []
        deployment = start_load(testbed, pool, arguments.viewers, [*browser_arguments, *MATCH_ARGUMENTS])

        def read_counters(parity: int) -> tuple[float, float]:
            indexes = range(parity, SEEDER_COUNT, 2)
            return (sum(get_run_time_s(pool.seeders[index]) for index in indexes),
                    sum(read_metrics(testbed, index)["braidcast_server_media_packets_total"] for index in indexes))

        sleep_until(deployment.window_start_s)
        start_counters = [read_counters(parity) for parity in range(2)]
        sleep_until(deployment.window_start_s + arguments.duration_s)
        increases = [map(operator.sub, read_counters(parity), start_counters[parity]) for parity in range(2)]
        baseline_ns, candidate_ns = (run_time_s / packet_count * 1e9 for run_time_s, packet_count in increases)
        segment_count, skipped_count, violation_count = deployment.sum_reports()
    return {"baseline": round(baseline_ns), "candidate": round(candidate_ns),
            "ratio": round(candidate_ns / baseline_ns, 3), "skipped": f"{skipped_count} of {segment_count}",
            "violations": violation_count}


def compare_seeders(arguments: argparse.Namespace) -> None:
    rows = [measure_costs(arguments) for _ in range(arguments.repeats)]
    write_results(arguments, {"Nanoseconds of process time per media packet": rows})


def main() -> None:
    parser = create_parser(__doc__)
    add_testbed_arguments(parser)
    parser.add_argument("baseline", type=Path, help="executable of every other seeder")
    parser.add_argument("--browser", choices=["chromium", "firefox"], help="if omitted, the viewers are native")
    parser.add_argument("--viewers", type=int, default=330, help="viewers on the links of scenarios/match.toml")
    parser.add_argument("--repeats", type=int, default=3, help="number of runs")
    run_benchmark(parser, compare_seeders)


if __name__ == "__main__":
    main()
