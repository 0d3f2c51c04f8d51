#!/usr/bin/python3
"""Simulates random scenarios, and saves those that break a promise. The exit status is 1 if one does."""

import argparse
import collections
import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.environment import REPOSITORY_DIRECTORY
from search.brief_generator import BriefScenarioGenerator
from search.catalog_generator import CatalogScenarioGenerator
from search.continuity_generator import ContinuityScenarioGenerator, LateCopyScenarioGenerator, add_feed_draws
from search.fade_generator import FadeGenerator
from search.generator import ScenarioGenerator
from search.link_change_generator import LinkChangeGenerator
from search.restoration_generators import (MassFailureGenerator, RepeatedFailureGenerator, SmallSeederGenerator,
                                           TightRestorationGenerator)
from search.simulation import NO_REPORT, SimulationResult, format_scenario, minimize_scenario, simulate_scenario
from search.site_generator import SiteScenarioGenerator
from search.split_generator import SplitScenarioGenerator
from search.streams_generator import StreamsScenarioGenerator
from search.takeover_generator import TakeoverScenarioGenerator

GENERATORS = {"hostile": ScenarioGenerator, "brief": BriefScenarioGenerator, "takeover": TakeoverScenarioGenerator,
              "mass": MassFailureGenerator, "small": SmallSeederGenerator, "tight": TightRestorationGenerator,
              "repeated": RepeatedFailureGenerator, "split": SplitScenarioGenerator, "links": LinkChangeGenerator,
              "fades": FadeGenerator, "streams": StreamsScenarioGenerator, "catalog": CatalogScenarioGenerator,
              "continuity": ContinuityScenarioGenerator, "copies": LateCopyScenarioGenerator,
              "sites": SiteScenarioGenerator}


def check_seed(arguments: argparse.Namespace, seed: int) -> SimulationResult:
    scenario = GENERATORS[arguments.ranges](seed).generate_scenario()
    if arguments.vary_feeds:
        scenario = add_feed_draws(scenario)
    if arguments.segment_duration_ms:
        scenario["stream"] = scenario.get("stream", {}) | {"segment_duration_ms": arguments.segment_duration_ms}
    if arguments.automatic_delay:
        scenario["stream"] = scenario.get("stream", {}) | {"live_delay_ms": "auto"}
    if arguments.named_stream and "streams" not in scenario and scenario.get("stream", {}).get("input") != "file":
        scenario["streams"] = [{"name": "league/match"}]
    if arguments.policy:
        scenario["viewers"] = [group | {"policy": arguments.policy} for group in scenario["viewers"]]
    result = simulate_scenario(arguments.braidcast, scenario)
    if result.violations:
        (arguments.output_directory / f"{seed}.toml").write_text(format_scenario(scenario))
    if arguments.minimize:
        for promise in result.violations.keys() - {NO_REPORT}:
            (arguments.output_directory / f"{seed}_{promise}.toml").write_text(
                format_scenario(minimize_scenario(arguments.braidcast, scenario, promise)))
    return result


def print_totals(totals: collections.Counter[str]) -> None:
    segment_count = max(totals["viewer_segments"], 1)
    print(f"skipped {totals['skipped_segments']} of {totals['viewer_segments']} viewer-segments "
          f"({totals['skipped_segments'] / segment_count:.3g}) in {totals['scenarios_with_skips']} scenarios; "
          f"{totals['skipped_segments'] - totals['unpublished_skips']} of those segments were published; "
          f"players stalled for {totals['stall_ms']} ms in all; "
          f"the bounds of {totals['checked_gaps']} gaps were checked; "
          f"{totals['ambiguous_scenarios']} scenarios have a defect on an ambiguous input")
    print("per viewer-segment: " + ", ".join(f"{totals[key] / segment_count:.2f} {key}"
                                             for key in ("sends", "packets", "requests")))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--braidcast", type=Path, default=REPOSITORY_DIRECTORY / "build" / "braidcast",
                        help="executable to test")
    parser.add_argument("--ranges", choices=GENERATORS, default="hostile",
                        help="the whole scenario format, the specified ranges with a standby and finite CPUs, "
                        "one takeover, one of four kinds of failure of most of the pool, "
                        "a split network with a second failure, links that change, several streams, links that fade, "
                        "failures of sites, restarts and takeovers of many streams in sites, "
                        "or failures of publishers on looping feeds, with some or only late copies")
    parser.add_argument("--vary-feeds", action="store_true",
                        help="also draw loops, still pictures, stalls, encoder restarts and late copies")
    parser.add_argument("--named-stream", action="store_true", help="give a live default stream a name")
    parser.add_argument("--segment-duration-ms", type=int, help="of every stream")
    parser.add_argument("--automatic-delay", action="store_true", help="replace each scenario's live delay with auto")
    parser.add_argument("--policy", help="fetch policy of every viewer")
    parser.add_argument("--first-seed", type=int, default=1, help="seed of the first scenario")
    parser.add_argument("--count", type=int, default=100, help="number of scenarios")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="simulations that run at once")
    parser.add_argument("--minimize", action="store_true", help="also save a reduced scenario for each broken promise")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY_DIRECTORY / "build" / "failed_scenarios",
                        help="directory for the scenarios that break a promise, and for results.jsonl")
    arguments = parser.parse_args()
    if not arguments.braidcast.is_file():
        parser.error(f"--braidcast is {arguments.braidcast}; expected an executable")
    arguments.braidcast = arguments.braidcast.resolve()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)

    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    failure_counts: collections.Counter[str] = collections.Counter()
    totals: collections.Counter[str] = collections.Counter()
    with ThreadPoolExecutor(arguments.jobs) as executor, \
            (arguments.output_directory / "results.jsonl").open("w") as results_file:
        for seed, result in zip(seeds, executor.map(lambda seed: check_seed(arguments, seed), seeds)):
            failure_counts.update(result.violations.keys())
            totals.update(result.totals)
            print(json.dumps({"seed": seed, "violations": result.violations, **result.totals}), file=results_file)
            for promise, description in result.violations.items():
                print(f"seed {seed}: {promise}: {description}", flush=True)
    print_totals(totals)
    print(f"{len(seeds)} scenarios; failures by promise: {dict(failure_counts)}")
    return 1 if failure_counts else 0


if __name__ == "__main__":
    sys.exit(main())
