"""The checks of what a browser's page gets for its decoder, and of what it then decodes.

They yield (time, problem) pairs, like those of checks.py.
"""

import bisect
import itertools

from encoder import FRAME_RATE
from media import list_played_segments, locate_publications
from source_frames import list_track_frames

MAX_TIMESTAMP_ERROR_S = 0.001
CATCH_UP_TIME_S = 5  # A page starts up to 2 s behind, and plays faster for about 4 s.
# The launch of another browser takes the cores for seconds, and a page then regains about 80 ms a second.
LAUNCH_RECOVERY_TIME_S = 15
POSITION_INTERVAL_S = 0.2
MAX_STALL_S = 0.2
MAX_SCREEN_LATENESS_S = 0.5
MIN_DECODED_RATIO = 0.9  # A browser seeks past frames to stay at the live edge.
# Only the next PES packet ends a picture, so a segment's last one may follow with the next segment.
HELD_FRAME_COUNTS = {"video": 1, "audio": 0}


def list_browsers(record):
    return [viewer for viewer in record.get_runs("watch") if viewer.is_browser]


def list_deliveries(record, viewer):
    """Returns (event, source offsets) of the preroll and of the played segments, in the order of delivery."""
    publications = locate_publications(record)
    offsets = {id(played.event): range(played.offset, played.offset + played.event["size_bytes"])
               for played in list_played_segments(record, viewer)}
    for event in viewer.get_events("preroll"):
        if (publication := publications.get(event["segment"])) and publication["offset"] is not None:
            offsets[id(event)] = range(publication["offset"], publication["offset"] + publication["size_bytes"])
    return [(event, offsets[id(event)]) for event in viewer.events if id(event) in offsets]


def count_started_frames(frames, offset):
    return bisect.bisect_left(frames, offset, key=lambda frame: frame.offsets.start)


def compare_frames(frames, delivered_frames, first_index):
    """Returns the first difference between `delivered_frames` and the source's `frames` from `first_index` on."""
    for index, (digest, time_s, configuration) in enumerate(delivered_frames, first_index):
        if index >= len(frames) or digest != frames[index].digest:
            return f"has other bytes in place of frame {index}"
        if abs(time_s - frames[index].time_s) > MAX_TIMESTAMP_ERROR_S:
            return f"has the time {time_s:.3f} s for frame {index}; expected {frames[index].time_s:.3f} s"
        if not all(unit in bytes.fromhex(configuration) for unit in frames[index].parameter_sets):
            return f"lacks the parameter sets of frame {index}"
    return None


def check_track(viewer, deliveries, track, frames):
    indexes = {frame.digest: index for index, frame in enumerate(frames)}
    next_index, previous_end = 0, None
    for event, offsets in deliveries:
        delivered_frames = event["frames"][track]
        is_continued = offsets.start == previous_end and not event.get("gap")
        required_index = next_index if is_continued else count_started_frames(frames, offsets.start)
        first_index = indexes.get(delivered_frames[0][0], required_index) if delivered_frames else required_index
        end_index = first_index + len(delivered_frames)
        complete_count = bisect.bisect(frames, offsets.stop, key=lambda frame: frame.offsets.stop)
        problem = compare_frames(frames, delivered_frames, first_index)
        if first_index < next_index:
            problem = f"repeats {next_index - first_index} frames"
        elif first_index > required_index:
            problem = f"omits its first {first_index - required_index} frames"
        elif end_index < complete_count - HELD_FRAME_COUNTS[track]:
            problem = problem or f"omits its last {complete_count - end_index} frames"
        elif end_index > count_started_frames(frames, offsets.stop):
            problem = problem or "has frames of a later segment"
        elif (track == "video" and offsets.start != previous_end and required_index < end_index
              and not frames[required_index].parameter_sets):
            problem = "neither continues the previous one nor starts with a keyframe"
        next_index, previous_end = end_index, offsets.stop
        yield event["time"], problem and (
            f"{viewer.name}: the {track} of {event['event']} segment {event['segment']} {problem}")


def check_browser_frames(record):
    """The page gets each frame of the preroll and of the played segments once, with its bytes and its timestamp."""
    for viewer in list_browsers(record):
        deliveries = list_deliveries(record, viewer)
        for track, frames in list_track_frames(record.source).items():
            yield from check_track(viewer, deliveries, track, frames)


def check_preroll(record):
    """Preroll is published media of at most 3 s, which precedes the first played segment."""
    publications = record.get_publications()
    for viewer in list_browsers(record):
        first_play_index = next((index for index, event in enumerate(viewer.events) if event["event"] == "played"),
                                len(viewer.events))
        total_duration_s = 0
        for index, event in enumerate(viewer.events):
            if event["event"] == "preroll":
                total_duration_s, problem = total_duration_s + event["duration_s"], None
                if publications.get(event["segment"], {"time": record.end})["time"] > event["time"]:
                    problem = "had not been published"
                elif index > first_play_index:
                    problem = "follows a played segment"
                elif total_duration_s > record.max_preroll_duration_s:
                    problem = f"makes the preroll {total_duration_s:.3f} s long"
                yield event["time"], problem and f"{viewer.name}: preroll segment {event['segment']} {problem}"


def check_pictures(record):
    """A browser decodes the frames that were due before its last event."""
    for viewer in list_browsers(record):
        if viewer.events:
            due_time_s = viewer.events[-1]["time"] - viewer.live_delay_s - record.feed_times[0]
            expected_count = FRAME_RATE * sum(max(min(played.end_s, due_time_s) - played.start_s, 0)
                                              for played in list_played_segments(record, viewer))
            # The browser's count restarts with its decoder, after a gap or a switch.
            counts = itertools.pairwise(event["frame_count"] for event in viewer.events)
            frame_count = sum(second - first if second >= first else second for first, second in counts)
            yield viewer.events[-1]["time"], None if frame_count >= MIN_DECODED_RATIO * expected_count else (
                f"{viewer.name} decoded {frame_count} of {expected_count:.0f} frames")


def check_screen(record):
    """Once a page has caught up after its start, its position advances without a stall, at its live delay."""
    for viewer in list_browsers(record):
        start = min((event["time"] for event in viewer.get_events("played")), default=record.end) + CATCH_UP_TIME_S
        start = max(start, record.browser_launch_time + LAUNCH_RECOVERY_TIME_S)
        end = min(viewer.end, record.end)
        samples = [event for event in viewer.positions if start <= event["time"] <= end]
        times = [start, *(sample["time"] for sample in samples), end] if start < end else []
        for index, (first_time, second_time) in enumerate(itertools.pairwise(times)):
            if any(viewer.name in gap.names and gap.max_duration_s and gap.start <= second_time
                   and first_time <= gap.end + viewer.live_delay_s + CATCH_UP_TIME_S for gap in record.permitted_gaps):
                continue
            stall_s, problem = second_time - first_time - POSITION_INTERVAL_S - MAX_STALL_S, None
            if 0 < index < len(samples):
                first, second = samples[index - 1:index + 1]
                stall_s = second_time - first_time - (second["position_s"] - first["position_s"])
                delay_s = second_time - second["program_time_ms"] / 1000
                if delay_s > viewer.live_delay_s + MAX_SCREEN_LATENESS_S:
                    problem = f"showed a picture {delay_s:.2f} s after its ingest"
            if stall_s > MAX_STALL_S:
                problem = f"stalled for {stall_s:.2f} s"
            yield first_time, problem and f"{viewer.name} {problem}"


BROWSER_CHECKS = [check_browser_frames, check_preroll, check_pictures, check_screen]
