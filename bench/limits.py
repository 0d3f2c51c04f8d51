#!/usr/bin/python3
"""Measures Braidcast's limits other than viewers per seeder core."""

import argparse
import copy
import json
import operator
import statistics
import time
from collections.abc import Callable

from fanout.braidcast import (MATCH_ARGUMENTS, UNLIMITED_CAP_MBPS, read_packet_counts, start_braidcast, start_load,
                              start_pool)
from fanout.testbed import SERVER_HOST, Deployment, Testbed, add_testbed_arguments, measure_system
from harness.environment import Row, create_parser, print_progress, run_benchmark, write_results
from harness.pool import FIRST_SEEDER_PORT, Pool
from harness.sandbox import Process, sleep_for, sleep_until
from harness.stream import make_tool_command, read_segment_delays, start_scorer
from harness.usage import CpuMeter, get_memory_size

WINDOW_FILL_TIME_S = 35  # Until then, a seeder's memory grows with its 30 s window.
VIEWER_RATE_MBPS = 4.3  # On the wire of a clean link.
HIGH_UTILIZATION = 0.9
MATCH_CAP_MBPS = 20_000
MEGABYTE = 1e6


def format_skips(deployment: Deployment) -> Row:
    viewer_segments, skipped_segments, violation_count = deployment.sum_reports()
    return {"skipped": f"{skipped_segments} of {viewer_segments}", "violations": violation_count}


def measure_threads(arguments: argparse.Namespace) -> list[Row]:
    """Scales the viewers with the threads, so that each core has the same work."""
    rows: list[Row] = []
    single_thread_capacity = 0
    for thread_count in (1, arguments.max_threads):
        run_arguments = argparse.Namespace(**{**vars(arguments), "threads": thread_count})
        result = measure_system(run_arguments, start_braidcast, arguments.viewers * thread_count)
        usage = result.server_usage
        capacity = result.compute_viewers_per_core(usage.core_load) * thread_count
        single_thread_capacity = single_thread_capacity or max(1, capacity)
        rows.append({"threads": thread_count, "viewers": result.viewer_count,
                     "busy cores": round(usage.core_load, 2), "viewers at full load": capacity,
                     "by process time": result.compute_viewers_per_core(usage.process_load) * thread_count,
                     "speedup": round(capacity / single_thread_capacity, 2),
                     "skipped": f"{result.skipped_segments} of {result.viewer_segments}"})
    return rows


def measure_memory(arguments: argparse.Namespace) -> list[Row]:
    """Also gives the cost of `load`, whose viewers make the connections."""
    with Testbed(arguments, arguments.threads) as testbed:
        testbed.create_network()
        pool = start_pool(testbed, [testbed.server_cores] * arguments.seeders, UNLIMITED_CAP_MBPS)
        sleep_for(WINDOW_FILL_TIME_S)
        idle_size = get_memory_size(pool.seeders)
        deployment = start_load(testbed, pool, arguments.viewers)
        sleep_until(deployment.window_start_s)
        meter = CpuMeter(deployment.clients, testbed.client_cores)
        sleep_for(arguments.duration_s)
        usage = meter.get_usage()
        added_size = get_memory_size(pool.seeders) - idle_size
        load_size = get_memory_size(deployment.clients, "VmHWM")
        skips = format_skips(deployment)
        sender_count = statistics.mean(json.loads(path.read_text())["active_senders"]["p50"]
                                       for path in deployment.report_paths)
    connection_count = round(arguments.viewers * sender_count)
    return [{"viewers": arguments.viewers, "connections": connection_count,
             "idle seeder MB": round(idle_size / arguments.seeders / MEGABYTE, 1),
             "seeder bytes per connection": round(added_size / max(1, connection_count)),
             "load viewers per core": round(arguments.viewers / usage.process_load),
             "load MB per viewer": round(load_size / arguments.viewers / MEGABYTE, 2), **skips}]


def start_probe(testbed: Testbed, pool: Pool, start_s: float, core: int, join_rate: float) -> Process:
    """Probes the first seeder. It connects early, but within the 3 s for which a silent connection lasts."""
    sleep_until(start_s - 1)
    command = make_tool_command("seeder_probe", token_file=pool.key_directory / "viewer.token", host=SERVER_HOST,
                                port=FIRST_SEEDER_PORT, join_rate=join_rate, window_start_s=start_s,
                                window_end_s=start_s + testbed.arguments.duration_s - 1)
    return testbed.start_process(testbed.client, command, cores=[core])


def probe_seeder(arguments: argparse.Namespace, upload_cap_mbps: float, join_rate: float, kills_neighbor: bool) -> Row:
    """Gives each seeder its own core, and probes the first one while the viewers play."""
    with Testbed(arguments, arguments.seeders) as testbed:
        testbed.create_network(has_seeder_per_core=True)
        probe_core, *testbed.client_cores = testbed.client_cores
        pool = start_pool(testbed, [[core] for core in testbed.server_cores], upload_cap_mbps)
        deployment = start_load(testbed, pool, arguments.viewers)
        probes = [start_probe(testbed, pool, deployment.window_start_s, probe_core, rate) for rate in {0, join_rate}]
        sleep_until(deployment.window_start_s)
        if kills_neighbor:
            sleep_for(arguments.duration_s / 3)
            pool.seeders[-1].kill()
        meters = CpuMeter([], testbed.server_cores[:1]), CpuMeter(deployment.clients)
        start_counters, start_counts = testbed.read_link_counters(), read_packet_counts(testbed)
        sleep_until(deployment.window_start_s + arguments.duration_s)
        seeder_usage, client_usage = (meter.get_usage() for meter in meters)
        elapsed_s, _, *message_counts = map(operator.sub, testbed.read_link_counters(), start_counters)
        late_count, packet_count, error_count = map(operator.sub, read_packet_counts(testbed), start_counts)
        row: dict[str, object] = {"viewers": arguments.viewers, "cap Mbit/s": round(upload_cap_mbps)}
        for probe in probes:
            probe.wait_for_exit(arguments.duration_s + 10)
            row.update(probe.read_records()[0])
        row["% of packets over 20 ms late"] = round(100 * late_count / packet_count, 3)
        row["failed sends"] = round(error_count)
        row["seeder CPU"] = round(seeder_usage.core_load, 2)
        row["client cores"] = round(client_usage.process_load, 1)
        row["sent and received per viewer-s"] = [round(count / elapsed_s / arguments.viewers, 1)
                                                 for count in message_counts]
        skips = format_skips(deployment)
    return {**row, **skips}


def measure_joins(arguments: argparse.Namespace) -> list[Row]:
    """A join is a Hello, a Welcome with members, an opening Request and a Status that grants a rate."""
    return [{"joins per s": rate, **probe_seeder(arguments, UNLIMITED_CAP_MBPS, rate, kills_neighbor=False)}
            for rate in (0, arguments.join_rate)]


def measure_lateness(arguments: argparse.Namespace) -> list[Row]:
    """The caps are such that the seeders are at 90% once their neighbor has failed."""
    upload_cap_mbps = arguments.viewers * VIEWER_RATE_MBPS / (arguments.seeders - 1) / HIGH_UTILIZATION
    return [probe_seeder(arguments, upload_cap_mbps, join_rate=0, kills_neighbor=True)]


def measure_match(arguments: argparse.Namespace) -> list[Row]:
    """With 20,000 viewers, a tenth of the match at its true load per seeder."""
    run_arguments = copy.copy(arguments)
    run_arguments.load_arguments = MATCH_ARGUMENTS + arguments.load_arguments
    return [probe_seeder(run_arguments, MATCH_CAP_MBPS, join_rate=0, kills_neighbor=True)]


def measure_watch(arguments: argparse.Namespace) -> list[Row]:
    with Testbed(arguments, 1) as testbed:
        testbed.create_network()
        pool = start_pool(testbed, [testbed.server_cores] * arguments.seeders, UNLIMITED_CAP_MBPS)
        scorer = start_scorer(testbed, testbed.client, pool.start_s)
        viewer = pool.start_viewer(testbed.client, "watch", ["--output", "-"], testbed.client_cores, scorer.popen.stdin)
        sleep_for(10)
        first_segment = int(time.monotonic() - pool.start_s) - 4
        meter = CpuMeter([viewer])
        sleep_for(3 * arguments.duration_s)
        testbed.check_processes()
        delays_s = read_segment_delays(scorer, range(first_segment, first_segment + 3 * arguments.duration_s))
        row = {"% of a core": round(100 * meter.get_usage().process_load, 2),
               "peak MB": round(get_memory_size([viewer], "VmHWM") / MEGABYTE, 1),
               "skipped": f"{delays_s.count(None)} of {len(delays_s)}"}
    return [row]


MODES: dict[str, Callable[[argparse.Namespace], list[Row]]] = {
    "threads": measure_threads, "memory": measure_memory, "joins": measure_joins, "lateness": measure_lateness,
    "match": measure_match, "watch": measure_watch}


def measure_limits(arguments: argparse.Namespace) -> None:
    tables = {}
    for mode in arguments.modes:
        print_progress(f"Measuring {mode}")
        tables[mode] = MODES[mode](arguments)
    write_results(arguments, tables)


def main() -> None:
    parser = create_parser(__doc__)
    add_testbed_arguments(parser)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=list(MODES), help="what to measure")
    parser.add_argument("--viewers", type=int, default=1000, help="in all; for the threads mode, per thread")
    parser.add_argument("--max-threads", type=int, default=8, help="compared with one thread")
    parser.add_argument("--join-rate", type=float, default=20_000, help="per second, at one seeder")
    parser.set_defaults(client_core_count=12)
    run_benchmark(parser, measure_limits)


if __name__ == "__main__":
    main()
