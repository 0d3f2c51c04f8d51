#!/usr/bin/python3
"""Measures what one session's join costs a seeder in CPU time and memory, for each transport."""

import argparse
import copy
import shlex
import statistics
import time
from dataclasses import dataclass
from functools import partial

from fanout.braidcast import FIRST_METRICS_PORT, UNLIMITED_CAP_MBPS, read_metrics
from fanout.testbed import SERVER_HOST, Testbed, add_testbed_arguments, start_profilers
from harness.environment import Row, create_parser, get_braidcast_path, run_benchmark, write_results
from harness.pool import STARTUP_TIME_S, Pool
from harness.sandbox import BenchmarkError, format_options, sleep_for
from harness.usage import get_memory_size, get_run_time_s

LOAD_ARGUMENTS: dict[str, list[str]] = {
    "native": [], "webtransport": ["--webtransport"], "chromium": ["--browser", "chromium"],
    "firefox": ["--browser", "firefox"], "websocket": []}
COMPLETION_TIME_S = 0.3  # For the last viewer's join.
STREAM_DELAY_S = 3600  # No media is sent during the run.


@dataclass(frozen=True)
class JoinCost:
    cpu_time_us: float
    memory_kb: float
    hello_count: float  # A viewer repeats its Hello until the stream starts.


def measure_join_cost(arguments: argparse.Namespace, transport: str) -> JoinCost:
    viewer_count = arguments.join_rate * arguments.duration_s
    with Testbed(arguments, 1) as testbed:
        testbed.create_network()
        pool = Pool(testbed, testbed.server, get_braidcast_path(arguments), SERVER_HOST,
                    time.monotonic() + STREAM_DELAY_S, testbed.client_cores, uses_websocket=transport == "websocket")
        seeder = pool.start_seeder(SERVER_HOST, UNLIMITED_CAP_MBPS, 1, testbed.server_cores,
                                   ["--metrics", f"127.0.0.1:{FIRST_METRICS_PORT}", *arguments.seed_arguments])
        sleep_for(STARTUP_TIME_S)
        profilers = start_profilers(testbed)
        start_time_s, start_size = get_run_time_s(seeder), get_memory_size([seeder])
        options = format_options(viewers=viewer_count, join_rate=arguments.join_rate, duration_s=STREAM_DELAY_S,
                                 threads=len(testbed.client_cores), report=testbed.directory / "report.json")
        pool.start_viewer(testbed.client, "load", options + LOAD_ARGUMENTS[transport], testbed.client_cores)
        sleep_for(arguments.duration_s + COMPLETION_TIME_S)
        cpu_time_s, size = get_run_time_s(seeder) - start_time_s, get_memory_size([seeder]) - start_size
        metrics = read_metrics(testbed)
        for profiler in profilers:
            profiler.wait_for_exit()
        testbed.check_processes()
    if (joined_count := metrics["braidcast_server_opened_connections_total"]) < viewer_count:
        raise BenchmarkError(f"the seeder opened {joined_count:.0f} connections; expected {viewer_count}")
    hello_count = metrics["braidcast_seeder_viewer_hellos_total"]
    return JoinCost(cpu_time_s * 1e6 / viewer_count, size / 1000 / viewer_count, hello_count / viewer_count)


def format_row(variant: str, transport: str, costs: list[JoinCost]) -> Row:
    times_us = [round(cost.cpu_time_us) for cost in costs]
    return {"transport": transport, **({"variant": variant} if variant else {}),
            "us per join": statistics.median(times_us), "range": f"{min(times_us)} to {max(times_us)}",
            "kB per join": round(statistics.median(cost.memory_kb for cost in costs), 1),
            "Hellos per join": round(statistics.median(cost.hello_count for cost in costs), 1)}


def measure_joins(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> None:
    costs: dict[tuple[str, str], list[JoinCost]] = {}
    for variant in (arguments.variant or [""]) * arguments.repeats:
        name, _, options = variant.partition(":")
        variant_arguments = parser.parse_args(shlex.split(options), copy.copy(arguments))
        for transport in variant_arguments.transports:
            costs.setdefault((name, transport), []).append(measure_join_cost(variant_arguments, transport))
    write_results(arguments, {"Cost of a join": [format_row(*key, values) for key, values in costs.items()]})


def main() -> None:
    parser = create_parser(__doc__)
    add_testbed_arguments(parser)
    parser.add_argument("--transports", nargs="+", choices=LOAD_ARGUMENTS, default=list(LOAD_ARGUMENTS),
                        help="how the viewers connect")
    parser.add_argument("--variant", action="append", metavar="NAME:OPTIONS",
                        help="measure with these further options; several variants run in alternation")
    parser.add_argument("--join-rate", type=int, default=600, help="per second")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each transport, in alternation")
    parser.set_defaults(duration_s=2, network_core_count=1, client_core_count=2)
    run_benchmark(parser, partial(measure_joins, parser))


if __name__ == "__main__":
    main()
