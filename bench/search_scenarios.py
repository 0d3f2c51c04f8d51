#!/usr/bin/python3
"""Simulates random scenarios, and saves those that break a promise. The exit status is 1 if one does."""

import argparse
import collections
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.environment import REPOSITORY_DIRECTORY
from search.generator import ScenarioGenerator
from search.simulation import NO_REPORT, find_violations, format_scenario, minimize_scenario


def check_seed(arguments: argparse.Namespace, seed: int) -> dict[str, str]:
    scenario = ScenarioGenerator(seed).generate_scenario()
    violations = find_violations(arguments.braidcast, scenario)
    if violations:
        (arguments.output_directory / f"{seed}.toml").write_text(format_scenario(scenario))
    if arguments.minimize:
        for promise in violations.keys() - {NO_REPORT}:
            (arguments.output_directory / f"{seed}_{promise}.toml").write_text(
                format_scenario(minimize_scenario(arguments.braidcast, scenario, promise)))
    return violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--braidcast", type=Path, default=REPOSITORY_DIRECTORY / "build" / "braidcast",
                        help="executable to test")
    parser.add_argument("--first-seed", type=int, default=1, help="seed of the first scenario")
    parser.add_argument("--count", type=int, default=100, help="number of scenarios")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="simulations that run at once")
    parser.add_argument("--minimize", action="store_true", help="also save a reduced scenario for each broken promise")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY_DIRECTORY / "build" / "failed_scenarios",
                        help="directory for the scenarios that break a promise")
    arguments = parser.parse_args()
    if not arguments.braidcast.is_file():
        parser.error(f"--braidcast is {arguments.braidcast}; expected an executable")
    arguments.braidcast = arguments.braidcast.resolve()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    failure_counts: collections.Counter[str] = collections.Counter()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for seed, violations in zip(seeds, executor.map(lambda seed: check_seed(arguments, seed), seeds)):
            failure_counts.update(violations.keys())
            for promise, description in violations.items():
                print(f"seed {seed}: {promise}: {description}", flush=True)
    print(f"{len(seeds)} scenarios; failures by promise: {dict(failure_counts)}")
    return 1 if failure_counts else 0


if __name__ == "__main__":
    sys.exit(main())
