#!/usr/bin/python3
"""Measures the goodput of CPU-limited seeders above their capacity C, and their recovery from triggers."""

import argparse

from harness.environment import Row, create_parser, print_progress, run_benchmark, write_results
from harness.usage import parse_cores
from stress.cases import CASES, measure_capacity
from stress.deployment import Deployment


def measure_overload(arguments: argparse.Namespace) -> None:
    capacity = arguments.capacity
    if capacity is None:
        with Deployment(arguments) as deployment:
            deployment.start_servers()
            capacity = measure_capacity(deployment)
    rows: list[Row] = []
    for name in arguments.cases * arguments.runs:
        with Deployment(arguments) as deployment:
            deployment.start_servers()
            rows.append({"case": name, "C": capacity, **CASES[name](deployment, capacity)})
            deployment.check_processes()
        print_progress(str(rows[-1]))
    write_results(arguments, {"Overload": rows})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--cases", nargs="*", choices=CASES, default=list(CASES), help="what to measure")
    parser.add_argument("--runs", type=int, default=1, help="of each case")
    parser.add_argument("--capacity", type=int, help="C in viewers; if omitted, it is measured")
    parser.add_argument("--seeders", type=int, default=6, help="size of the pool")
    parser.add_argument("--upload-cap-mbps", type=float, default=100_000, help="of each seeder")
    parser.add_argument("--send-delay-steps", type=int, default=0,
                        help="lowers C: the kernel draws this many random numbers for each message to a viewer")
    parser.add_argument("--seeder-cores", type=parse_cores, default="1", help="assigned to the seeders in turn")
    parser.add_argument("--load-cores", type=parse_cores, default="8-23", help="for the viewers and the publisher")
    parser.add_argument("--load-threads", type=int, default=12, help="of each `braidcast load`")
    run_benchmark(parser, measure_overload)


if __name__ == "__main__":
    main()
