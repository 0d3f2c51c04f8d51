#!/usr/bin/python3
"""Compares the skips of Braidcast, SRT and HTTP over BBR on measured link traces, with real processes.

It runs only the windows in which the link is slower than the stream for the length of the live delay. The simulator
gives the skips of the two reference receivers on the same windows.
"""

import argparse
import bisect
import itertools
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from compare import launch_trial
from delivery.trial import WARMUP_SEGMENT_COUNT, Trial
from delivery.variants import SYSTEM_TITLES, Variant, list_variants
from harness.environment import create_parser, get_braidcast_path, print_progress, run_benchmark, write_results
from harness.link import LinkClass
from harness.sandbox import BenchmarkError, abort_event
from harness.stream import count_misses
from replay_traces import WARMUP_S, Window, add_window_arguments, list_windows, replay_windows

BITRATE_KBPS = 4000  # Of the test stream.


def has_fade(window: Window, duration_s: float) -> bool:
    """Returns whether the mean rate of some period of `duration_s` is below the stream's."""
    times_s, rates_mbps = zip(*window.rates)
    totals_mbit = [0, *itertools.accumulate((end_s - start_s) * rate_mbps
                                            for start_s, end_s, rate_mbps in zip(times_s, times_s[1:], rates_mbps))]

    def compute_total_mbit(time_s: float) -> float:
        index = bisect.bisect(times_s, time_s) - 1
        return float(totals_mbit[index] + (time_s - times_s[index]) * rates_mbps[index])

    return any(compute_total_mbit(time_s + duration_s) - total_mbit < BITRATE_KBPS / 1000 * duration_s
               for time_s, total_mbit in zip(times_s, totals_mbit) if time_s + duration_s <= times_s[-1])


def count_skips(variant: Variant, window: Window, segment_count: int, arguments: argparse.Namespace) -> int:
    live_delay_s = arguments.live_delay_ms / 1000
    with tempfile.NamedTemporaryFile() as trace_file:
        window.write_trace(Path(trace_file.name))
        link = LinkClass(arguments.loss_percent, arguments.rtt_ms, downlink_trace=Path(trace_file.name),
                         queue_kb=arguments.queue_kb)
        result = launch_trial(Trial(variant.system_type, variant.create_system, link, live_delay_s, False,
                                    WARMUP_S - WARMUP_SEGMENT_COUNT + segment_count, arguments.seed))
    return count_misses(result.segment_delays_s[-segment_count:], live_delay_s)


def compare_systems(arguments: argparse.Namespace) -> None:
    windows = [window for window in list_windows(arguments) if has_fade(window, arguments.live_delay_ms / 1000)]
    windows = windows[arguments.shard_index::arguments.shard_count]
    if not windows:
        raise BenchmarkError("no window is slower than the stream for --live-delay-ms")
    print_progress(f"{len(windows)} windows")
    get_braidcast_path(arguments)
    results = replay_windows(windows, arguments)
    titles = {"ideal_skips": "Ideal receiver", "in_order_skips": "In-order receiver", "skips": "Braidcast, simulated"}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        trials = [(f"{SYSTEM_TITLES[variant.system]}, {variant.name}", result,
                   executor.submit(count_skips, variant, window, result["segments"], arguments))
                  for window, result in zip(windows, results) for variant in list_variants(arguments)]
        try:
            for title, result, future in trials:
                titles[title] = title
                result[title] = future.result()
        finally:
            abort_event.set()  # After an error, this ends the other trials.
    totals = {key: round(sum(result[key] for result in results)) for key in ("segments", *titles)}
    rows = [{"receiver": title, "skips": totals[key], "above the ideal": totals[key] - totals["ideal_skips"]}
            for key, title in titles.items()]
    write_results(arguments, {f"Skips of {totals['segments']} segments in {len(windows)} windows": rows}, results)


def main() -> None:
    parser = create_parser(__doc__)
    add_window_arguments(parser)
    parser.add_argument("--systems", nargs="+", choices=SYSTEM_TITLES, default=["braidcast", "srt", "http"],
                        help="to compare")
    parser.add_argument("--jobs", type=int, default=96, help="simultaneous trials; about 8 need one core")
    parser.add_argument("--shard-count", type=int, default=1, help="runs over which the windows are divided")
    parser.add_argument("--shard-index", type=int, default=0, help="of this run")
    parser.set_defaults(bitrate_kbps=BITRATE_KBPS, lab=False, watch_arguments=[])
    run_benchmark(parser, compare_systems)


if __name__ == "__main__":
    main()
