#!/usr/bin/python3
"""Measures what a restart of the pool and the loss of a site cost the browsers of seeders that lack CPU time."""

import argparse
import operator
import time
from pathlib import Path

from harness.environment import Row, create_parser, get_braidcast_path, print_progress, run_benchmark, write_results
from harness.sandbox import sleep_for
from harness.usage import get_run_time_s, get_stolen_time_s, parse_cores
from stress.browser_pool import BrowserPool
from stress.deployment import Audience

JOIN_DURATION_S = 10
SITE_COUNT = 3
RESTART_DOWNTIME_S = 0.2
OBSERVATION_DURATION_S = 16
# Of the seeders' share before the fault. The loss of one of three sites raises 0.57 to 0.86.
UTILIZATIONS = {"restart": 0.77, "site_loss": 0.57}
CALIBRATION_COUNT = 2  # A slower seeder handles larger batches, so one step does not reach that utilization.
SATURATED_UTILIZATION = 0.93
# `recovery` covers the media from 1 s after a failure on. The report's resolution adds 1 s to that and the live delay.
RECOVERY_DEADLINE_S = 6


def measure_utilizations(pool: BrowserPool, audience: Audience, duration_s: float) -> tuple[float, float]:
    """Returns the utilization of the seeders' share of their core, and the cores that the viewers use."""
    def read_times_s() -> list[float]:
        groups = pool.seeders, [pool.throttle] if pool.throttle else [], [audience.process]
        return [time.monotonic(), *(sum(map(get_run_time_s, group)) for group in groups)]

    start_times_s = read_times_s()
    sleep_for(duration_s)
    elapsed_s, seeder_s, throttle_s, viewer_s = map(operator.sub, read_times_s(), start_times_s)
    return seeder_s / (elapsed_s - throttle_s), viewer_s / elapsed_s


def measure_fault(arguments: argparse.Namespace, executable: Path, transport: str, fault: str) -> Row:
    with BrowserPool(arguments, executable, transport, SITE_COUNT if fault == "site_loss" else 1) as pool:
        pool.start_servers()
        audience = pool.start_audience(arguments.viewers, JOIN_DURATION_S)
        sleep_for(arguments.fault_time_s - 2 * (CALIBRATION_COUNT + 1))
        for _ in range(CALIBRATION_COUNT):
            utilization, _ = measure_utilizations(pool, audience, 2)
            pool.set_cpu_share(min(1, pool.cpu_share * utilization / UTILIZATIONS[fault]))
        start_stolen_s = get_stolen_time_s([arguments.seeder_core])
        utilization, _ = measure_utilizations(pool, audience, 2)
        fault_time_s = time.monotonic() - audience.start_s
        if fault == "restart":
            pool.restart_seeders(RESTART_DOWNTIME_S)
        else:
            pool.kill_site()
        utilizations = [measure_utilizations(pool, audience, 1) for _ in range(OBSERVATION_DURATION_S)]
        stolen_s = get_stolen_time_s([arguments.seeder_core]) - start_stolen_s
        audience.stop_viewers()
        report = audience.read_report()
        pool.check_processes()
    skip_counts = {round(int(second) - fault_time_s): count for second, count in report["skips_by_second"].items()}
    print_progress(f"skips by second after the fault: {skip_counts}")
    return {"cores": round(pool.cpu_share, 2), "CPU before": f"{utilization:.0%}",
            "saturated s": sum(each > SATURATED_UTILIZATION for each, _ in utilizations),
            "skips before": sum(count for second, count in skip_counts.items() if second < 0),
            "skips": sum(count for second, count in skip_counts.items() if second >= 0),
            f"from {RECOVERY_DEADLINE_S} s on": sum(count for second, count in skip_counts.items()
                                                    if second >= RECOVERY_DEADLINE_S),
            "segments": arguments.viewers * OBSERVATION_DURATION_S,
            "stolen from seeders": f"{stolen_s / (OBSERVATION_DURATION_S + 2):.0%}",
            "viewers' cores, peak": round(max(each for _, each in utilizations), 1)}


def measure_faults(arguments: argparse.Namespace) -> None:
    executables = [*([arguments.baseline.resolve()] if arguments.baseline else []), get_braidcast_path(arguments)]
    rows: list[Row] = []
    for fault in arguments.faults:
        for transport in arguments.transports:
            for executable in executables * arguments.runs:
                rows.append({"fault": fault, "transport": transport,
                             "build": "current" if executable is executables[-1] else "baseline",
                             **measure_fault(arguments, executable, transport, fault)})
                print_progress(str(rows[-1]))
    write_results(arguments, {"Faults in a pool of browsers": rows})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--faults", nargs="+", choices=UTILIZATIONS, default=list(UTILIZATIONS), help="what to measure")
    parser.add_argument("--transports", nargs="+", choices=["webtransport", "chromium", "firefox", "websocket"],
                        default=["chromium"], help="how the viewers connect; a browser's profile doubles their cost")
    parser.add_argument("--baseline", type=Path, help="another executable, which runs in alternation")
    parser.add_argument("--runs", type=int, default=1, help="of each case")
    parser.add_argument("--viewers", type=int, default=300, help="size of the audience")
    parser.add_argument("--link", default="rtt_ms=40", help="of each viewer, as for --emulate-link")
    parser.add_argument("--seeders", type=int, default=6, help="size of the pool")
    parser.add_argument("--fault-time-s", type=float, default=45,
                        help="after the first join; sessions that a viewer does not keep expire after 30 s")
    parser.add_argument("--seeder-core", type=int, default=1, help="shared by all seeders")
    parser.add_argument("--load-cores", type=parse_cores, default="2-4", help="for the viewers and the publishers")
    run_benchmark(parser, measure_faults)


if __name__ == "__main__":
    main()
