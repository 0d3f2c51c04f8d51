"""The checks of recorded HLS playlists against the encoder's bytes. They yield (time, problem) pairs."""

import functools
import itertools

from browser_checks import MIN_DECODED_RATIO
from encoder import FRAME_RATE
from faults import LIVE_DELAY_S
from hls_player import POLL_INTERVAL_S
from media import GAP_TOLERANCE_S
from record import compute_media_time

TARGET_DURATION_S = 2
# An origin that has started or skipped answers with status 503 for the duration of its playlist.
PLAYLIST_DURATION_S = 8
FALLBACK_TIMEOUT_S = 12  # The page tries the seeders for 8 s.
MAX_PAGE_DELAY_S = 13  # The documented 11 s, and one media segment.
PERIOD_S = 5


def make_locator(record):
    """Returns a function from a media segment to its range of source offsets, or None. Tables may precede it."""
    return functools.cache(lambda content: content and record.locate_content(content, 0, follows_gap=True))


def check_hls_content(record):
    """Media segments are source bytes, each break is marked, and all origins agree."""
    locate_content, contents, newest_numbers = make_locator(record), {}, {}
    for playlist in record.playlists:
        problem, previous_offsets = None, None
        group = next(servers for servers in record.hls_groups if playlist.server in servers)
        for entry in playlist.entries:
            if not (offsets := locate_content(entry.content)):
                problem = f"{entry.uri} is missing, or is not consecutive bytes of the source"
            elif any(contents.setdefault((group, key), entry.content) != entry.content
                     for key in (entry.uri, entry.sequence_number)):
                problem = f"{entry.uri}, or its sequence number, has two contents"
            elif abs(entry.duration_s - compute_media_time(0, len(offsets))) > GAP_TOLERANCE_S:
                problem = f"{entry.uri} lasts {compute_media_time(0, len(offsets)):.3f} s, not {entry.duration_s}"
            elif previous_offsets and offsets.start < previous_offsets.stop:
                problem = f"{entry.uri} repeats media"
            elif previous_offsets and offsets.start > previous_offsets.stop and not entry.is_discontinuity:
                problem = f"{entry.uri} follows missing media without EXT-X-DISCONTINUITY"
            previous_offsets = offsets
        newest_number = playlist.entries[-1].sequence_number if playlist.entries else 0
        if newest_number < newest_numbers.get(playlist.server, 0):
            problem = f"the playlist moved back to sequence number {newest_number}"
        newest_numbers[playlist.server] = newest_number
        yield playlist.time, problem and f"{playlist.server}: {problem}"


def check_hls_delay(record):
    """Outside the permitted gaps, each second of media is listed soon after its deadline, by one server of a group."""
    locate_content, origin = make_locator(record), record.feed_times[0]
    max_delay_s = LIVE_DELAY_S + TARGET_DURATION_S + POLL_INTERVAL_S
    for servers in record.hls_groups:
        first_times = {}
        for playlist in record.playlists:
            for entry in playlist.entries if playlist.server in servers else []:
                if offsets := locate_content(entry.content):
                    first_times.setdefault(offsets, playlist.time)
        for time_s in range(PLAYLIST_DURATION_S, int(record.end - origin - max_delay_s)):
            if any(servers[0] in gap.names and gap.start - TARGET_DURATION_S <= origin + time_s
                   <= gap.end + PLAYLIST_DURATION_S for gap in record.permitted_gaps):
                continue
            listing_time = min((time for offsets, time in first_times.items() if compute_media_time(offsets.start)
                                <= time_s < compute_media_time(offsets.stop)), default=record.end)
            delay_s = listing_time - origin - time_s
            yield origin + time_s, None if delay_s <= max_delay_s else (
                f"{' and '.join(servers)} did not list the media at {time_s} s for {delay_s:.1f} s")


def check_hls_playback(record):
    """A page on its HLS fallback shows the pictures at their rate and in order, at the documented delay."""
    for page in record.get_runs("hls_page"):
        for start in range(int(page.start + FALLBACK_TIMEOUT_S), int(record.end - PERIOD_S), PERIOD_S):
            samples = [event for event in page.positions if start <= event["time"] <= start + PERIOD_S] or [None]
            problem = None
            if samples[0] is None or samples[-1]["time"] - samples[0]["time"] < PERIOD_S - 1:
                problem = "did not play throughout"
            elif any(second["program_time_ms"] < first["program_time_ms"] - 1000 * GAP_TOLERANCE_S
                     for first, second in itertools.pairwise(samples)):
                problem = "moved backward"
            elif (delay_s := max(each["time"] - each["program_time_ms"] / 1000 for each in samples)) > MAX_PAGE_DELAY_S:
                problem = f"was {delay_s:.1f} s behind the encoder"
            elif (frame_count := samples[-1]["frame_count"] - samples[0]["frame_count"]) < (
                    MIN_DECODED_RATIO * FRAME_RATE * (samples[-1]["time"] - samples[0]["time"])):
                problem = f"decoded {frame_count} frames"
            yield start, problem and f"{page.name} {problem} in a period of {PERIOD_S} s"


HLS_CHECKS = [check_hls_content, check_hls_delay, check_hls_playback]
