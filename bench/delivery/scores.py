"""Turns the trials' segment delays into tables."""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass

from delivery.trial import TrialResult
from delivery.variants import SYSTEM_TITLES
from harness.environment import Row
from harness.link import LinkClass
from harness.stream import count_misses

USABLE_MISS_RATIO = 0.0025  # One segment of 480.


@dataclass(frozen=True)
class Score:
    """One variant on one link at one live delay."""

    system: str
    variant: str
    link: str
    has_kills: bool
    live_delay_s: float
    segment_count: int
    missed_count: int
    kill_count: int
    wire_ratio: float
    has_outages: bool = False


def compute_score(system: str, variant: str, link: LinkClass, live_delay_s: float,
                  results: Sequence[TrialResult]) -> Score:
    kill_count = sum(result.kill_count for result in results)
    delays_s = [delay_s for result in results for delay_s in result.segment_delays_s]
    return Score(system, variant, link.format_label(), kill_count > 0, live_delay_s, len(delays_s),
                 count_misses(delays_s, live_delay_s), kill_count,
                 statistics.mean(result.wire_ratio for result in results), link.outage_s > 0)


def tabulate_misses(scores: Sequence[Score], live_delays_s: Sequence[float]) -> list[Row]:
    """Each entry is the variant with the fewest misses, and among those the fewest bytes."""
    rows: dict[tuple[float, str], dict[str, object]] = {}
    for live_delay_s in live_delays_s:
        for score in (score for score in scores if score.live_delay_s == live_delay_s):
            best = min((other.missed_count, other.wire_ratio) for other in scores
                       if (other.system, other.link, other.live_delay_s) == (score.system, score.link, live_delay_s))
            row = rows.setdefault((live_delay_s, score.link), {"live delay": f"{live_delay_s:g} s", "link": score.link})
            row[SYSTEM_TITLES[score.system]] = f"{best[0]} / {best[1]:.2f}"
    return list(rows.values())


def tabulate_lowest_delays(scores: Sequence[Score]) -> list[Row]:
    """A delay is usable only if each longer one is too."""
    rows: dict[str, dict[str, object]] = {}
    for link, system in dict.fromkeys((score.link, score.system) for score in scores):
        cell_scores = [score for score in scores if (score.link, score.system) == (link, system)]
        entry = "none"
        for live_delay_s in sorted({score.live_delay_s for score in cell_scores}, reverse=True):
            ratios = [score.wire_ratio for score in cell_scores if score.live_delay_s == live_delay_s
                      and score.missed_count <= USABLE_MISS_RATIO * score.segment_count]
            if not ratios:
                break
            entry = f"{live_delay_s:g} s / {min(ratios):.2f}"
        rows.setdefault(link, {"link": link})[SYSTEM_TITLES[system]] = entry
    return list(rows.values())
