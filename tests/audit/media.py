"""Maps what was published, played and reported to the encoder's media. Times that end in _s count from its start."""

import bisect
import collections
import itertools

from record import EPOCH_DISTANCE, FEED_DATAGRAM_SIZE, SOURCE_SIZE, compute_media_time

GAP_TOLERANCE_S = 0.1

# `output_end` is its end offset in the player's input. `reports` are the skip reports up to the next played segment.
PlayedSegment = collections.namedtuple("PlayedSegment", "event offset start_s end_s output_end reports")
# What lies between two played segments. Its duration is 0 if nothing is missing, and negative if media is repeated.
# `event` is the viewer's `gap` event, or None.
Gap = collections.namedtuple("Gap", "time duration_s changes_encoder reports event")


def restore_browser_output(record, viewer):
    """A page gives only each segment's hash, so its output is the source bytes with that hash, or else zeros."""
    chunks, next_offset = [], 0
    for event in viewer.get_events("played"):
        offset = record.find_source_offset(event | {"ingest_time": event["time"] - viewer.live_delay_s}, next_offset)
        next_offset = (offset or 0) + event["size_bytes"]
        chunks.append(bytes(event["size_bytes"]) if offset is None else record.source[offset:next_offset])
    viewer.output = b"".join(chunks)


def locate_publications(record):
    """Returns the publications, each with the `offset` of its bytes in the source."""
    # Bytes are found much faster than a hash.
    played_offsets = {(played.event["segment"], played.event["sha256"]): played.offset
                      for viewer in record.get_runs("watch") for played in list_played_segments(record, viewer)}
    publications, next_offset = record.get_publications(), 0
    for publication in publications.values():
        if "offset" not in publication:
            publication["offset"] = (played_offsets.get((publication["segment"], publication["sha256"]))
                                     or record.find_source_offset(publication, next_offset))
        next_offset = (publication["offset"] or 0) + publication["size_bytes"]
    return publications


def select_iteration(record, viewer, event, offsets):
    """Returns the occurrence of `offsets` in a loop that the harness sent one live delay before `event` played it."""
    lag_s = next((run.feed_lag_s for run in record.get_runs("publish") for published in run.get_events("published")
                  if abs(published["segment"] - event["segment"]) < EPOCH_DISTANCE), 0)
    sent_size = bisect.bisect(record.feed_times, event["time"] - viewer.live_delay_s - lag_s) * FEED_DATAGRAM_SIZE
    shift = round((sent_size - offsets.start) / record.loop_size) * record.loop_size
    return range(offsets.start + shift, offsets.stop + shift)


def list_played_segments(record, viewer):
    """Returns those that hold consecutive bytes of the source."""
    segments, output_end, next_offset = [], 0, 0
    for event in viewer.events:
        if event["event"] == "skipped" and segments:
            segments[-1].reports.append(event)
        elif event["event"] == "played":
            output_end += event["size_bytes"]
            content = viewer.output[output_end - event["size_bytes"]:output_end]
            offsets = record.locate_content(content, next_offset, follows_gap=bool(segments and segments[-1].reports))
            if offsets and record.loop_size:
                offsets = select_iteration(record, viewer, event, offsets)
            if offsets:
                next_offset = offsets.stop
                segments.append(PlayedSegment(event, offsets.start, compute_media_time(offsets.start),
                                              compute_media_time(offsets.start, len(offsets)), output_end, []))
    return segments


def list_gaps(record, viewer):
    return [Gap(record.feed_times[0] + first.end_s, second.start_s - first.end_s,
                first.offset // SOURCE_SIZE != second.offset // SOURCE_SIZE, first.reports, second.event.get("gap"))
            for first, second in itertools.pairwise(list_played_segments(record, viewer))]


def find_event(played_segments, time_s):
    """Returns the event that played the media at `time_s` or reported it as skipped, or None."""
    played = next((segment for segment in reversed(played_segments) if segment.start_s <= time_s), None)
    if played is None or time_s < played.end_s:
        return played and played.event
    end_s = played.end_s + GAP_TOLERANCE_S
    for report in played.reports:
        end_s += report["duration_s"]
        if time_s < end_s:
            return report
    return None


def find_media_event(record, played_segments, publication, ingest_time):
    """Returns the event that played or reported a segment's media under any number. `publication` may be None."""
    if publication and publication["offset"] is not None:
        return find_event(played_segments, compute_media_time(publication["offset"], publication["size_bytes"] / 2))
    return find_event(played_segments, ingest_time - record.feed_times[0])
