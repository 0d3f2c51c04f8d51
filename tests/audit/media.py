"""Maps what was published, played and reported to the encoder's media. Times that end in _s count from its start."""

import bisect
import collections
import io
import itertools

from record import EPOCH_DISTANCE, FEED_DATAGRAM_SIZE, SOURCE_SIZE, TS_PACKET_SIZE, compute_media_time

GAP_TOLERANCE_S = 0.1
VIDEO_PID, AUDIO_PID = 0x100, 0x101  # ffmpeg's defaults.

# `output_end` is its end offset in the player's input. `reports` are the skip reports up to the next played segment.
PlayedSegment = collections.namedtuple("PlayedSegment", "event offset start_s end_s output_end reports")
# What lies between two played segments. Its duration is 0 if nothing is missing, and negative if media is repeated.
# `event` is the viewer's `gap` event, or None.
Gap = collections.namedtuple("Gap", "time duration_s changes_encoder reports event")
SLICE_TYPES = (1, 5)  # Of H.264 NAL units.


def extract_payload(stream, pid):
    """Returns the elementary stream of `pid`, without TS and PES headers."""
    chunks = []
    for offset in range(0, len(stream), TS_PACKET_SIZE):
        packet = stream[offset:offset + TS_PACKET_SIZE]
        if int.from_bytes(packet[1:3]) & 0x1FFF == pid and packet[3] & 0x10:
            payload = packet[5 + packet[4] if packet[3] & 0x20 else 4:]
            chunks.append(payload[9 + payload[8]:] if packet[1] & 0x40 else payload)
    return b"".join(chunks)


def split_decoder_input(content, frame_sizes):
    """Returns the slices of the video, and the frames of the audio. A video frame's NAL units have size prefixes."""
    reader = io.BytesIO(content)
    video_frames, audio_frames = ([reader.read(size) for size in sizes] for sizes in frame_sizes)
    video, units = io.BytesIO(b"".join(video_frames)), []
    while prefix := video.read(4):
        units.append(video.read(int.from_bytes(prefix)))
    return [unit for unit in units if not unit or unit[0] & 0x1F in SLICE_TYPES], audio_frames


def list_slices(stream):
    units = [unit.rstrip(b"\0") for unit in extract_payload(stream, VIDEO_PID).split(b"\0\0\1")[1:]]
    return [unit for unit in units if unit[0] & 0x1F in SLICE_TYPES]


def match_slices(expected_slices, slices):
    """Returns the slices that the decoder has yet to get, or None unless it got all others in order.

    Only the next PES packet ends a picture, so a segment's last one may follow with the next segment.
    """
    rest = expected_slices[len(slices):]
    picture_count = sum(unit[1] >> 7 for unit in rest)  # The bit is set if first_mb_in_slice is 0.
    is_prefix = [unit.rstrip(b"\0") for unit in slices] == expected_slices[:len(slices)]
    return rest if is_prefix and picture_count <= 1 else None


def has_source_audio(source, offsets, audio_frames):
    """Whether the frames are from `offsets` of the source, in order. The first may begin in the previous segment."""
    audio, position = extract_payload(source[max(offsets.start - len(offsets), 0):offsets.stop], AUDIO_PID), 0
    for frame in audio_frames:
        if (position := audio.find(frame, position)) < 0:
            return False
        position += len(frame)
    return True


def restore_browser_output(record, viewer):
    """Replaces each segment of a browser's output by the source bytes with its hash, if the decoder got their frames.

    Any other segment fails `integrity`.
    """
    chunks, input_offset, next_offset, held_slices = [], 0, 0, []
    gap_segments = {event["segment"] for event in viewer.get_events("gap")}
    for event in viewer.get_events("played"):
        content = viewer.decoder_input[input_offset:input_offset + event["decoder_input_size"]]
        input_offset += len(content)
        if (offset := record.find_source_offset(event | {"ingest_time": event["time"] - viewer.live_delay_s},
                                                next_offset)) is not None:
            slices, audio_frames = split_decoder_input(content, event["frame_sizes"])
            if not chunks:  # Preroll may precede the first played segment.
                held_slices = list_slices(record.source[max(offset - event["size_bytes"], 0):offset])[-1:]
            elif offset != next_offset:
                held_slices = []
            next_offset = offset + event["size_bytes"]
            own_slices = list_slices(record.source[offset:next_offset])
            rest = match_slices((held_slices or []) + own_slices, slices)
            # At a start or a reported gap, the page gets the held picture apart from these frames, or not at all.
            if rest is None and (not chunks or event["segment"] in gap_segments):
                rest = match_slices(own_slices, slices)
            held_slices = rest
            if rest is not None and has_source_audio(record.source, range(offset, next_offset), audio_frames):
                content = record.source[offset:next_offset]
        chunks.append(content)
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
