"""The checks of `skipped` and `gap` events against the true offsets of the played bytes in the source.

They yield (time, problem) pairs, like those of checks.py.
"""

import itertools

from media import GAP_TOLERANCE_S, list_gaps

DATING_TOLERANCE_S = 0.75
MAX_COPY_LAG_S = 12
FAULT_MARGIN_S = 2  # A fault takes the open segment and the one that awaits its commit.


def get_bounds(gap):
    """Returns the reported minimum and maximum in seconds. An unknown maximum is infinite."""
    max_duration_ms = gap.event["max_duration_ms"]
    return gap.event["min_duration_ms"] / 1000, float("inf") if max_duration_ms is None else max_duration_ms / 1000


def compute_max_width_s(record, gap):
    """Each fault may add a break. A stall of the machine is a silence of the input, which may hide its own length."""
    start = gap.time - FAULT_MARGIN_S
    end = gap.time + gap.duration_s + FAULT_MARGIN_S + max(run.feed_lag_s for run in record.runs)
    break_count = max(sum(start <= time <= end for time, _ in record.timeline), 1)
    lag_s = max(run.feed_lag_s for run in record.runs)
    # Equal bytes may be another iteration of a loop. Beyond the tolerance, that may be in either direction.
    lag_s += MAX_COPY_LAG_S * (bool(record.loop_size) + (lag_s > DATING_TOLERANCE_S))
    lag_s += MAX_COPY_LAG_S * record.has_unrelated_feeds  # The other feed may be an early copy.
    stall_s = sum(second - first for first, second in itertools.pairwise(record.feed_times)
                  if second - first > GAP_TOLERANCE_S and first <= end and start <= second)
    return 2 * GAP_TOLERANCE_S + break_count * (2 * DATING_TOLERANCE_S + lag_s) + stall_s


def check_gap_reports(record):
    """The skips between two played segments add up to the media that is missing between them.

    Nothing measures a break in a loop, so there the sum is an estimate within the reported bounds.
    """
    for viewer in record.get_runs("watch"):
        for gap in list_gaps(record, viewer):
            missing_s, reported_s = max(gap.duration_s, 0), sum(report["duration_s"] for report in gap.reports)
            low_s, high_s = get_bounds(gap) if record.loop_size and gap.event else (missing_s, missing_s)
            is_valid = low_s - GAP_TOLERANCE_S <= reported_s <= high_s + GAP_TOLERANCE_S and (
                high_s or gap.changes_encoder or not gap.reports)
            yield gap.time, None if is_valid else (
                f"{viewer.name} missed {missing_s:.3f} s of media, and {len(gap.reports)} reports state "
                f"{reported_s:.3f} s")


def check_gap_bounds(record):
    """Missing media has a `gap` event whose bounds are true and narrow."""
    for viewer in record.get_runs("watch"):
        for gap in list_gaps(record, viewer):
            missing_s, problem = max(gap.duration_s, 0), None
            if gap.event:
                low_s, high_s = get_bounds(gap)
                # The offsets of a constant-rate multiplex differ from its timestamps by up to the tolerance.
                if not low_s - GAP_TOLERANCE_S <= missing_s <= high_s + GAP_TOLERANCE_S:
                    problem = f"the false bounds {low_s:.3f} to {high_s:.3f} s"
                elif high_s - low_s > (max_width_s := compute_max_width_s(record, gap)):
                    problem = f"{low_s:.3f} to {high_s:.3f} s; expected bounds at most {max_width_s:.3f} s apart"
            elif missing_s or gap.changes_encoder:
                problem = "no gap"
            yield gap.time, problem and f"{viewer.name} missed {missing_s:.3f} s of media, and reported {problem}"
