#!/usr/bin/python3
"""Measures what an idle stream costs a seeder, and what a viewer costs with one stream and with many."""

import argparse
import time

from fanout.braidcast import CLEAN_ARGUMENTS, UNLIMITED_CAP_MBPS
from fanout.testbed import (SERVER_HOST, Deployment, Testbed, add_testbed_arguments, create_deployment, split_viewers,
                            start_profilers)
from harness.environment import Row, create_parser, get_braidcast_path, print_progress, run_benchmark, write_results
from harness.pool import FIRST_SEEDER_PORT, PUBLISHER_PORT, STARTUP_TIME_S
from harness.sandbox import Process, format_options, run_command, sleep_for, sleep_until
from harness.stream import start_source
from harness.usage import get_run_time_s

WINDOW_DURATION_S = 30


def list_seeders(testbed: Testbed) -> list[str]:
    return [f"{SERVER_HOST}:{FIRST_SEEDER_PORT + index}" for index in range(testbed.arguments.seeders)]


def start_pool(testbed: Testbed, stream_count: int) -> list[Process]:
    """Returns the seeders, once they hold a full window of every stream."""
    executable, keys = get_braidcast_path(testbed.arguments), testbed.directory / "keys"
    run_command(executable, "keygen", keys)
    endpoints = list_seeders(testbed)
    seeders = []
    for index, endpoint in enumerate(endpoints):
        options = format_options(key=keys / "seeder.key", peers=endpoints[0], listen=endpoint, threads=1,
                                 upload_cap_mbps=UNLIMITED_CAP_MBPS)
        seeders.append(testbed.start_process(testbed.server, [executable, "seed", *options],
                                             cores=[testbed.server_cores[index % len(testbed.server_cores)]]))
    start_s = time.monotonic() + STARTUP_TIME_S
    for index in range(stream_count):
        key_path = keys / f"{index}.key"
        run_command(executable, "stream-key",
                    *format_options(key=keys / "publisher.key", stream=f"match/{index}", output=key_path))
        # Real encoders are not in phase.
        source = start_source(testbed, testbed.server, start_s + index / stream_count, cores=testbed.client_cores)
        options = format_options(key=key_path, seeders=endpoints[0], listen=f"{SERVER_HOST}:{PUBLISHER_PORT - index}",
                                 input="-")
        testbed.start_process(testbed.server, [executable, "publish", *options], stdin=source.popen.stdout,
                              cores=testbed.client_cores)
    # Until the windows are full, the seeders also pay for page faults, which would pass for a cost of the viewers.
    sleep_for(2 * STARTUP_TIME_S + WINDOW_DURATION_S)
    return seeders


def start_viewers(testbed: Testbed) -> Deployment:
    """Starts one process on each client core. The audiences follow Zipf's law."""
    arguments = testbed.arguments
    deployment = create_deployment(arguments.join_s + arguments.settling_s)
    for core, indexes in split_viewers(arguments.viewers, testbed.client_cores):
        deployment.report_paths.append(testbed.directory / f"report-{core}.json")
        options = format_options(
            token_file=testbed.directory / "keys/viewer.token", seeders=",".join(list_seeders(testbed)),
            streams="match", viewers=len(indexes), threads=1, join_rate=len(indexes) / arguments.join_s,
            duration_s=arguments.join_s + arguments.settling_s + arguments.duration_s + 2,
            report=deployment.report_paths[-1])
        deployment.clients.append(testbed.start_process(
            testbed.client, [get_braidcast_path(arguments), "load", *options, *CLEAN_ARGUMENTS], cores=[core]))
        deployment.clients[-1].max_exit_status = 1  # A violated promise, which the report counts.
    return deployment


def measure_load(seeders: list[Process], duration_s: float) -> float:
    """Returns their CPU time in cores."""
    start_s, start_run_time_s = time.monotonic(), sum(map(get_run_time_s, seeders))
    sleep_for(duration_s)
    return (sum(map(get_run_time_s, seeders)) - start_run_time_s) / (time.monotonic() - start_s)


def measure_costs(arguments: argparse.Namespace, stream_count: int) -> Row:
    with Testbed(arguments, arguments.threads) as testbed:
        testbed.create_network()
        seeders = start_pool(testbed, stream_count)
        idle_loads = [measure_load(seeders, arguments.duration_s)]
        deployment = start_viewers(testbed)
        sleep_until(deployment.window_start_s)
        profilers = start_profilers(testbed)
        load = measure_load(seeders, arguments.duration_s)
        segment_count, skipped_count, violation_count = deployment.sum_reports()
        for profiler in profilers:
            profiler.wait_for_exit()
        idle_loads.append(measure_load(seeders, arguments.duration_s))
        testbed.check_processes()
    idle_load = sum(idle_loads) / 2
    row: Row = {"streams": stream_count,
                "% of a core per idle stream": round(100 * idle_load / len(seeders) / stream_count, 3),
                "idle cores before, after": ", ".join(f"{each:.3f}" for each in idle_loads),
                "us per viewer-second": round(1e6 * (load - idle_load) / arguments.viewers),
                "skipped": f"{skipped_count} of {segment_count}", "violations": violation_count}
    print_progress(str(row))
    return row


def compare_costs(arguments: argparse.Namespace) -> None:
    rows = [measure_costs(arguments, count) for count in [1, arguments.streams] * arguments.repeats]
    write_results(arguments, {"Cost of streams and viewers": rows})


def main() -> None:
    parser = create_parser(__doc__)
    add_testbed_arguments(parser)
    parser.add_argument("--streams", type=int, default=50, help="the count that is compared with one stream")
    parser.add_argument("--viewers", type=int, default=2000, help="of all streams")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each stream count, in alternation")
    parser.set_defaults(seeders=4, threads=2, duration_s=4, join_s=4, settling_s=5, network_core_count=1,
                        client_core_count=5)
    run_benchmark(parser, compare_costs)


if __name__ == "__main__":
    main()
