#!/usr/bin/python3
"""Measures viewers per server core for Braidcast, nginx, libsrt and a bare UDP_SEGMENT loop."""

import argparse
import copy
import shlex
from dataclasses import asdict
from functools import partial

from fanout.braidcast import CLEAN_ARGUMENTS, MATCH_ARGUMENTS, start_braidcast
from fanout.links import CLEAN_LINKS, MATCH_LINKS
from fanout.nginx import start_nginx
from fanout.roofline import start_roofline
from fanout.srt import start_srt
from fanout.testbed import Measurement, StartFunction, add_testbed_arguments, measure_system
from fanout.websocket import start_websocket
from harness.environment import Row, create_parser, print_progress, run_benchmark, write_results

# Viewers per thread in a first run, well below each system's capacity.
CALIBRATION_VIEWER_COUNTS = {"braidcast": 600, "braidcast-match": 400, "roofline": 600, "nginx-https": 600,
                             "nginx-http": 1500, "srt": 80, "chromium-clean": 300, "chromium-match": 300,
                             "firefox-clean": 300, "firefox-match": 300, "nginx-clean": 300, "nginx-match": 300,
                             "websocket-clean": 300, "websocket-match": 300}
CALIBRATION_RUN_COUNT = 2
# Of the busier side. Wakeups inflate the cost per viewer on a mostly idle core, and joining viewers need headroom.
TARGET_LOAD = 0.78


class Case:
    """One row of the table."""

    def __init__(self, arguments: argparse.Namespace, system: str, variant: str) -> None:
        self.system = system
        self.variant = variant
        self.measurements: list[Measurement] = []
        self._arguments = copy.copy(arguments)
        has_seeders = system.startswith(("braidcast", "chromium", "firefox"))
        if not has_seeders and (system, arguments.backend) != ("roofline", "zero-copy"):
            self._arguments.backend = "auto"  # The others change the network.
        start_functions: dict[str, StartFunction] = {
            "braidcast": start_braidcast,
            "braidcast-match": partial(start_braidcast, load_arguments=MATCH_ARGUMENTS),
            "roofline": partial(start_roofline, burst_size=arguments.burst_size,
                                sender_arguments=arguments.roofline_arguments),
            "nginx-https": partial(start_nginx, uses_tls=True),
            "nginx-http": partial(start_nginx, uses_tls=False),
            "nginx-clean": partial(start_nginx, uses_tls=True, links=CLEAN_LINKS),
            "nginx-match": partial(start_nginx, uses_tls=True, links=MATCH_LINKS),
            "websocket-clean": partial(start_websocket, links=CLEAN_LINKS),
            "websocket-match": partial(start_websocket, links=MATCH_LINKS),
            "srt": start_srt,
            **{f"{browser}-{name}": partial(start_braidcast, load_arguments=["--browser", browser, *link_arguments])
               for browser in ("chromium", "firefox")
               for name, link_arguments in (("clean", CLEAN_ARGUMENTS), ("match", MATCH_ARGUMENTS))},
        }
        self._start_system = start_functions[system]
        self._viewer_count: int = arguments.viewers or self._calibrate_viewer_count()

    def _calibrate_viewer_count(self) -> int:
        print_progress(f"Calibrating {self.system}")
        arguments = argparse.Namespace(**{**vars(self._arguments), "duration_s": 3, "perf": None})
        viewer_count: int = CALIBRATION_VIEWER_COUNTS[self.system] * arguments.threads
        for _ in range(CALIBRATION_RUN_COUNT):
            result = measure_system(arguments, self._start_system, viewer_count)
            load = max(result.server_usage.core_load / arguments.threads,
                       result.client_usage.process_load / result.client_core_count)
            viewer_count = round(viewer_count * TARGET_LOAD / load)
        return viewer_count

    def add_measurement(self) -> None:
        print_progress(f"Measuring {self.system} with {self._viewer_count} viewers")
        self.measurements.append(measure_system(self._arguments, self._start_system, self._viewer_count))

    def format_row(self) -> Row:
        results = sorted(self.measurements, key=lambda result: result.server_usage.core_load)
        capacities = [result.compute_viewers_per_core(result.server_usage.core_load) for result in results]
        median = results[len(results) // 2]
        return {
            "system": self.system,
            **({"variant": self.variant} if self.variant else {}),
            "viewers per core": capacities[len(results) // 2],
            "range": f"{min(capacities)} to {max(capacities)}",
            "by process time": median.compute_viewers_per_core(median.server_usage.process_load),
            "viewers": median.viewer_count,
            "busy cores": round(median.server_usage.core_load, 2),
            "user": round(median.server_usage.user_load, 2),
            "client cores": round(median.client_usage.process_load, 1),
            "Mbit/s per viewer": round(median.sent_mbps / median.viewer_count, 2),
            "messages per viewer-s": round(median.messages_per_s / median.viewer_count, 1),
            "received": round(median.received_messages_per_s / median.viewer_count, 1),
            "skipped": f"{sum(result.skipped_segments for result in results)} of "
                       f"{sum(result.viewer_segments for result in results)}",
            "violations": sum(result.violation_count for result in results),
        }


def measure_capacity(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> None:
    cases: list[Case] = []
    for variant in arguments.variant or [""]:
        name, _, options = variant.partition(":")
        variant_arguments = parser.parse_args(shlex.split(options), copy.copy(arguments))
        for system in variant_arguments.systems:
            cases.append(Case(variant_arguments, system, name))
            cases[-1].add_measurement()
    for case in cases * (arguments.repeats - 1):
        case.add_measurement()
    details = [{"system": case.system, "variant": case.variant, **asdict(result)}
               for case in cases for result in case.measurements]
    write_results(arguments, {"Viewers per server core": [case.format_row() for case in cases]}, details)


def main() -> None:
    parser = create_parser(__doc__)
    add_testbed_arguments(parser)
    parser.add_argument("--systems", nargs="+", choices=CALIBRATION_VIEWER_COUNTS,
                        default=list(CALIBRATION_VIEWER_COUNTS), help="systems to measure")
    parser.add_argument("--variant", action="append", metavar="NAME:OPTIONS",
                        help="measure with these further options; several variants run in alternation")
    parser.add_argument("--viewers", type=int, help=f"if omitted, as many as load the cores to {TARGET_LOAD}")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each system, in alternation")
    parser.add_argument("--burst-size", type=int, default=52, help="packets per message of the roofline")
    parser.add_argument("--roofline-arguments", type=str.split, default=[], help="more options for udp_burst_sender")
    run_benchmark(parser, partial(measure_capacity, parser))


if __name__ == "__main__":
    main()
