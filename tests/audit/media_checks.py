"""The checks that compare what players received with the encoder's bytes, whatever the segment numbers.

They yield (time, problem) pairs, like those of checks.py.
"""

import bisect
import collections
import hashlib
import itertools

from encoder import FRAME_RATE, list_frame_hashes
from gap_checks import check_gap_bounds, check_gap_reports
from media import GAP_TOLERANCE_S, list_gaps, list_played_segments, locate_publications
from record import EVENT_RESOLUTION_S, FILLER_PACKET, SOURCE_SIZE, compute_media_time
from source_frames import list_track_frames

MAX_CUT_FRAME_COUNT = 1  # The end of the output can divide a frame.
STARTUP_TIMEOUT_S = 5
MAX_INGEST_LAG_S = 0.25
PLAYER_BUFFER_S = 0.2


def has_filler(record, run, publication):
    return any(period.includes(run.name, publication["time"], 2) for period in record.filler_periods)


def check_integrity(record):
    publications = locate_publications(record)
    for run in record.get_runs("publish"):
        for event in run.get_events("published"):
            is_valid = publications[event["segment"]] is event and (
                event["offset"] is not None or has_filler(record, run, event))
            yield event["time"], None if is_valid else f"segment {event['segment']} is reused or is not source bytes"
    for viewer in record.get_runs("watch"):
        output_offset, previous_segment = 0, -1
        located_ends = {played.output_end for played in list_played_segments(record, viewer)}
        for event in viewer.get_events("played"):
            segment, size = event["segment"], event["size_bytes"]
            content = viewer.output[output_offset:output_offset + size]
            output_offset += size
            publication, problem = publications.get(segment), None
            if publication is None:
                # A publisher can be killed between sending a commit and writing its event.
                if not any(run.exit_status == -9 and 0 < event["time"] - run.end < viewer.live_delay_s
                           for run in record.get_runs("publish")):
                    problem = "was never published"
            elif not hashlib.sha256(content).hexdigest() == event["sha256"] == publication["sha256"]:
                problem = "differs from the published bytes"
            if output_offset not in located_ends and content.replace(FILLER_PACKET, b""):
                problem = "is not consecutive bytes of the source"
            if segment <= previous_segment:
                problem = f"follows segment {previous_segment}"
            previous_segment = segment
            yield event["time"], problem and f"{viewer.name}: segment {segment} {problem}"
        for gap in list_gaps(record, viewer):
            if gap.duration_s < (-GAP_TOLERANCE_S if gap.changes_encoder else 0):
                yield gap.time, f"{viewer.name} played {-gap.duration_s:.3f} s of media twice"
        if output_offset != len(viewer.output):
            yield record.end, f"{viewer.name}: the output has {len(viewer.output)} bytes; expected {output_offset}"
        if viewer.expects_whole_source and viewer.output != record.source:
            yield record.end, f"{viewer.name}: the output is not the whole source"


def find_play_time(record, viewer, played):
    """Returns when the player had the whole segment, unless the player itself was stalled."""
    if viewer.is_browser or any(stall.includes(viewer.name, played.event["time"], 0.1)
                                for stall in record.stalled_players):
        return played.event["time"]
    read_index = min(bisect.bisect_left(viewer.output_times, (played.output_end,)), len(viewer.output_times) - 1)
    return max(played.event["time"], viewer.output_times[read_index][1])


def check_live_edge(record):
    publications = locate_publications(record)
    for run in [] if record.is_file_input else record.get_runs("publish"):
        # Deadlines count from the reported ingest time, so it is compared with the time of the feed. A successor may
        # keep the deadlines of an earlier feed.
        for event in run.get_events("published"):
            if event.get("offset") is not None and event["size_bytes"] and not has_filler(record, run, event):
                feed_time = record.get_feed_time(event["offset"])
                lag_s = event["ingest_time"] - feed_time
                if not -0.1 <= lag_s <= run.feed_lag_s + MAX_INGEST_LAG_S:
                    yield feed_time, (f"{run.name}: the ingest time of segment {event['segment']} is "
                                      f"{lag_s - run.feed_lag_s:.3f} s after the feed's")
    for viewer in record.get_runs("watch"):
        for played in list_played_segments(record, viewer):
            if publication := publications.get(played.event["segment"]):
                deadline = publication["ingest_time"] + viewer.get_live_delay(publication["ingest_time"])
                lateness_s = find_play_time(record, viewer, played) - deadline
                yield deadline, None if lateness_s <= EVENT_RESOLUTION_S else (
                    f"{viewer.name}: segment {played.event['segment']} reached the player {lateness_s:.3f} s late "
                    f"(event: {played.event['time'] - deadline:+.3f} s)")


def check_continuity(record):
    """Every viewer plays all media from its start to the end of the scenario, apart from the permitted gaps."""
    for viewer in record.get_runs("watch"):
        start = origin = record.feed_times[0]
        played_ranges = [(origin + played.start_s, origin + played.end_s)
                         for played in list_played_segments(record, viewer)]
        if viewer.start > start:
            start = viewer.start + STARTUP_TIMEOUT_S - viewer.get_live_delay(viewer.start)
        end = min(record.end - viewer.live_delay_s - max(run.feed_lag_s for run in record.runs),
                  origin + compute_media_time(len(record.source) - 1))
        gap_totals = collections.Counter()
        for (_, gap_start), (gap_end, _) in itertools.pairwise([(start, start), *played_ranges, (end, end)]):
            if gap_end <= gap_start:
                yield gap_start, None
                continue
            gap_totals_key = next((index for index, gap in enumerate(record.permitted_gaps)
                                   if gap.includes(viewer.name, gap_start) and gap_end <= gap.end), None)
            gap_totals[gap_totals_key] += gap_end - gap_start
            is_permitted = (gap_totals_key is not None
                            and gap_totals[gap_totals_key] <= record.permitted_gaps[gap_totals_key].max_duration_s)
            reasons = collections.Counter(event["reason"] for event in viewer.get_events("skipped")
                                          if gap_start <= event["time"] - viewer.live_delay_s + 0.5 <= gap_end)
            yield gap_start, None if is_permitted else (
                f"{viewer.name} missed {gap_end - gap_start:.3f} s of media; reported: {dict(reasons)}")
        for gap in list_gaps(record, viewer):
            if gap.event and not gap.duration_s and not any(
                    permitted.includes(viewer.name, gap.time) for permitted in record.permitted_gaps):
                yield gap.time, f"{viewer.name} reported a gap between consecutive bytes"


def check_progress(record):
    """Every viewer plays half of the media that it may not miss. Unlike `continuity`, this survives a stalled host."""
    for viewer in record.get_runs("watch"):
        origin, played_segments = record.feed_times[0], list_played_segments(record, viewer)
        end_s = min(record.end - viewer.live_delay_s, record.feed_times[-1]) - origin
        required_times_s = [time_s for time_s in range(max(0, int(viewer.start - origin)), int(end_s))
                            if not any(gap.includes(viewer.name, origin + time_s) for gap in record.permitted_gaps)]
        played_count = sum(any(played.start_s <= time_s < played.end_s for played in played_segments)
                           for time_s in required_times_s)
        yield record.end, None if played_segments and 2 * played_count >= len(required_times_s) else (
            f"{viewer.name} played {played_count} of {len(required_times_s)} s outside the permitted gaps")


def check_stalls(record):
    """No takeover stalls a player that buffers 200 ms. A page gets segments early, so `screen` checks it instead."""
    for viewer in record.get_runs("watch") if record.takeovers else []:
        player_delay_s = None
        for played in [] if viewer.is_browser else list_played_segments(record, viewer):
            delay_s = find_play_time(record, viewer, played) - played.start_s
            player_delay_s = player_delay_s or delay_s + PLAYER_BUFFER_S
            yield played.event["time"], None if delay_s <= player_delay_s else (
                f"{viewer.name} stalled for {delay_s - player_delay_s:.3f} s")
            player_delay_s = max(player_delay_s, delay_s)


def check_frames(record):
    """With two encoders, each decoded frame is one of theirs, and the pictures do not go back in time."""
    if len(record.source) <= SOURCE_SIZE:
        return
    frame_indexes = {digest: index for offset in (0, SOURCE_SIZE)
                     for index, digest in enumerate(list_frame_hashes(record.source[offset:offset + SOURCE_SIZE]))}
    for viewer in record.get_runs("watch"):
        previous_index = -1
        for digest in list_frame_hashes(viewer.output):
            index, problem = frame_indexes.get(digest, previous_index + 1), None
            if digest not in frame_indexes:
                problem = f"{viewer.name}: frame {index} is corrupt"
            elif index < previous_index + 1 - GAP_TOLERANCE_S * FRAME_RATE:
                problem = f"{viewer.name}: frame {index} follows frame {previous_index}"
            previous_index = index
            yield record.feed_times[0] + index / FRAME_RATE, problem


def check_remuxed_media(record):
    """Each viewer plays every frame of an RTMP encoder once, and each segment as published and by its deadline."""
    publications = record.get_publications()
    for viewer in record.get_runs("watch") if record.is_remuxed else []:
        output_offset = 0
        for event in viewer.events:
            content, problem = viewer.output[output_offset:output_offset + event.get("size_bytes", 0)], None
            output_offset += len(content)
            if event["event"] != "played" or event["gap"]:
                problem = "was skipped, or follows a gap"
            elif publication := publications.get(event["segment"]):  # A killed publisher may not have written it.
                if hashlib.sha256(content).hexdigest() != publication["sha256"]:
                    problem = "differs from the published bytes"
                elif event["time"] > publication["ingest_time"] + viewer.live_delay_s + EVENT_RESOLUTION_S:
                    problem = "was played late"
            yield event["time"], problem and f"{viewer.name}: segment {event['segment']} {problem}"
        played_tracks = list_track_frames(bytes(viewer.output))
        for track, frames in list_track_frames(record.source).items():
            played_frames = played_tracks[track][:-MAX_CUT_FRAME_COUNT]
            equal_count = sum(1 for _ in itertools.takewhile(lambda pair: pair[0].digest == pair[1].digest,
                                                             zip(frames, played_frames)))
            due_count = sum(record.get_feed_time(frame.offsets.stop) < record.end - viewer.live_delay_s - 1
                            for frame in frames)
            yield record.end, None if equal_count == len(played_frames) >= due_count else (
                f"{viewer.name} played {len(played_frames)} {track} frames, of which the first {equal_count} are the "
                f"encoder's; expected {due_count}")


def check_file_input(record):
    """A publisher that has read a file has published all of it when it exits."""
    for run in record.get_runs("publish"):
        if run.expects_whole_source and run.exit_status is not None:
            sizes = {event["sha256"]: event["size_bytes"] for event in run.get_events("published")}
            yield run.end, None if sum(sizes.values()) == len(record.source) else (
                f"{run.name} published {sum(sizes.values())} of {len(record.source)} bytes before its exit")


def check_load_count(record):
    """Where only publishers fail, `load` counts the media that the recorded viewers miss, to one segment per gap."""
    if record.load_report and record.has_uniform_loss:
        all_gaps = [[gap.duration_s for gap in list_gaps(record, viewer) if gap.duration_s > 0]
                    for viewer in record.get_runs("watch")]
        low, high = min(sum(gaps) - len(gaps) for gaps in all_gaps), max(sum(gaps) + len(gaps) for gaps in all_gaps)
        count = record.load_report["skipped_segments"] / record.load_report["viewer_count"]
        yield record.end, None if low <= count <= high else (
            f"load counts {count:.2f} skipped segments per viewer; expected {max(low, 0):.1f} to {high:.1f}")


MEDIA_CHECKS = [check_integrity, check_gap_reports, check_live_edge, check_continuity, check_stalls, check_frames,
                check_file_input, check_load_count, check_progress, check_gap_bounds, check_remuxed_media]
