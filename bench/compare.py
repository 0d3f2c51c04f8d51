#!/usr/bin/python3
"""Compares Braidcast, SRT, RIST and HTTP over BBR on emulated home links, also with killed senders and with outages."""

import argparse
import itertools
import json
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import Any

from delivery.scores import Score, compute_score, tabulate_lowest_delays, tabulate_misses
from delivery.trial import Trial, TrialResult, run_trial
from delivery.variants import SYSTEM_TITLES, Variant, list_variants
from harness.environment import SWITCH_VALUES, create_parser, print_progress, run_benchmark, write_results
from harness.link import OUTAGE_INTERVAL_S, LinkClass
from harness.sandbox import abort_event, sleep_for

DEFAULT_LINKS = ["0,20", "0,100", "5,100", "10,100", "10,300", "8,300,5",
                 "1,40,1,50,1", "1,40,1,50,1.5", "1,40,1,50,2", "1,40,1,50,2.5", "3,80,1,12,1.5"]
LAUNCH_INTERVAL_S = 0.137  # Spreads the trials' setup work, and the segment boundaries of their streams.

launch_lock = threading.Lock()


def parse_link_class(text: str) -> LinkClass:
    values: list[Any] = [float(value) for value in text.split(",")]
    return LinkClass(*values)


def launch_trial(trial: Trial) -> TrialResult:
    with launch_lock:
        sleep_for(LAUNCH_INTERVAL_S)
    return run_trial(trial)


def list_live_delays(arguments: argparse.Namespace, variant: Variant, link: LinkClass,
                     has_kills: bool) -> dict[float, list[float]]:
    """Maps each live delay to run at to the live delays to score that run at.

    The other systems deliver as early as they can whatever the deadline, so one run at the longest delay gives all.
    A link with outages runs only at the longest of the main delays, and without kills.
    """
    if link.outage_s:
        return {} if has_kills else {max(arguments.delays_s): [max(arguments.delays_s)]}
    delays_s = sorted({*arguments.delays_s, *([] if has_kills else arguments.search_delays_s)})
    if variant.system == "braidcast":
        return {delay_s: [delay_s] for delay_s in delays_s}
    return {delays_s[-1]: delays_s}


def collect_scores(arguments: argparse.Namespace) -> list[Score]:
    kill_settings = SWITCH_VALUES[arguments.kills]
    seeds = range(arguments.seed, arguments.seed + arguments.trials)
    cells: list[tuple[Variant, LinkClass, list[float], list[Future[TrialResult]]]] = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for has_kills, link, variant in itertools.product(kill_settings, arguments.links, list_variants(arguments)):
            for live_delay_s, scored_delays_s in list_live_delays(arguments, variant, link, has_kills).items():
                trials = [Trial(variant.system_type, variant.create_system, link, live_delay_s, has_kills,
                                arguments.duration_s, seed) for seed in seeds]
                futures = [executor.submit(launch_trial, trial) for trial in trials]
                cells.append((variant, link, scored_delays_s, futures))
        scores = []
        try:
            for index, (variant, link, scored_delays_s, futures) in enumerate(cells):
                results = [future.result() for future in futures]
                scores += [compute_score(variant.system, variant.name, link, delay_s, results)
                           for delay_s in scored_delays_s]
                print_progress(f"{index + 1}/{len(cells)} {scores[-1]}")
        finally:
            abort_event.set()  # After an error, this ends the other trials.
    return scores


def compare_systems(arguments: argparse.Namespace) -> None:
    saved_details = json.loads(arguments.reuse.read_text())["details"] if arguments.reuse else []
    saved_scores = [Score(**fields) for fields in saved_details if fields["system"] not in arguments.systems]
    scores = sorted(collect_scores(arguments) + saved_scores, key=lambda score: list(SYSTEM_TITLES).index(score.system))
    plain_scores = [score for score in scores if not score.has_kills and not score.has_outages]
    kill_scores = [score for score in scores if score.has_kills]
    outage_scores = [score for score in scores if score.has_outages]
    title = f"Segments missed of {arguments.trials * arguments.duration_s} / wire bytes per media byte"
    tables = {}
    if plain_scores:
        tables[title] = tabulate_misses(plain_scores, arguments.delays_s)
        tables["Lowest usable live delay / wire bytes per media byte"] = tabulate_lowest_delays(plain_scores)
    if kill_scores:
        tables[f"{title}, with {kill_scores[0].kill_count} kills"] = tabulate_misses(kill_scores, arguments.delays_s)
    if outage_scores:
        outage_title = f"{title}, with an outage every {OUTAGE_INTERVAL_S:g} s"
        tables[outage_title] = tabulate_misses(outage_scores, arguments.delays_s)
    write_results(arguments, tables, [asdict(score) for score in scores])


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEM_TITLES, default=list(SYSTEM_TITLES), help="to compare")
    parser.add_argument("--links", nargs="+", type=parse_link_class, default=list(map(parse_link_class, DEFAULT_LINKS)),
                        help="each LOSS_PERCENT,RTT_MS[,LOSS_BURST_PACKETS[,DOWNLINK_MBPS[,OUTAGE_S]]]")
    parser.add_argument("--delays-s", nargs="+", type=float, default=[4, 2], help="live delays of the main tables")
    parser.add_argument("--search-delays-s", nargs="*", type=float, default=[1.1, 1.25, 1.5, 1.75, 2.5, 3],
                        help="more live delays, in the search for the lowest usable one")
    parser.add_argument("--kills", choices=SWITCH_VALUES, default="both", help="kill a sender every 15 s")
    parser.add_argument("--duration-s", type=int, default=120, help="scored segments of each trial")
    parser.add_argument("--trials", type=int, default=4, help="trials of each cell, each with its own seed")
    parser.add_argument("--seed", type=int, default=1, help="of the first trial's loss")
    parser.add_argument("--jobs", type=int, default=96, help="simultaneous trials; about 8 need one core")
    parser.add_argument("--reuse", type=Path, help="--json file of a run with the same options, for the other systems")
    parser.add_argument("--watch-arguments", type=str.split, default=[], help="more options for `braidcast watch`")
    run_benchmark(parser, compare_systems)


if __name__ == "__main__":
    main()
