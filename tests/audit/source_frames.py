"""Lists the H.264 pictures and AAC frames of an MPEG-TS stream, independently of the product's demuxer."""

import collections
import functools
import hashlib

from record import TS_PACKET_SIZE

VIDEO_PID, AUDIO_PID = 0x100, 0x101  # ffmpeg's defaults.
SLICE_TYPE, IDR_SLICE_TYPE, PARAMETER_SET_TYPES = 1, 5, (7, 8)  # Of H.264 NAL units.
ADTS_HEADER_SIZE = 7
AAC_FRAME_DURATION_S = 1024 / 48_000

# `offsets` are those of the frame's whole PES packet in the stream. Only a keyframe has `parameter_sets`.
Frame = collections.namedtuple("Frame", "digest time_s offsets parameter_sets")


def compute_frame_digest(content):
    return hashlib.sha256(content).hexdigest()[:16]


def compute_picture_digest(nal_units):
    """Covers the slices only, because MP4 has no delimiters and carries the parameter sets apart."""
    return compute_frame_digest(b"".join(unit.rstrip(b"\0") for unit in nal_units
                                         if unit and unit[0] & 0x1F in (SLICE_TYPE, IDR_SLICE_TYPE)))


def list_pes_packets(stream, pid):
    """Yields (presentation time in seconds, offsets, payload) of each PES packet that starts in `stream`."""
    packets = []
    for offset in range(0, len(stream) - TS_PACKET_SIZE + 1, TS_PACKET_SIZE):
        if (stream[offset + 1] & 0x1F) << 8 | stream[offset + 2] == pid and stream[offset + 3] & 0x10:
            if stream[offset + 1] & 0x40:
                packets.append([])
            if packets:
                packets[-1].append(offset)
    for offsets in packets:
        content = b"".join(stream[offset + (5 + stream[offset + 4] if stream[offset + 3] & 0x20 else 4):
                                  offset + TS_PACKET_SIZE] for offset in offsets)
        ticks = ((content[9] >> 1 & 7) << 30 | int.from_bytes(content[10:12]) >> 1 << 15
                 | int.from_bytes(content[12:14]) >> 1)
        yield ticks / 90_000, range(offsets[0], offsets[-1] + TS_PACKET_SIZE), content[9 + content[8]:]


def list_pictures(stream):
    for time_s, offsets, payload in list_pes_packets(stream, VIDEO_PID):
        units = [unit for unit in (unit.rstrip(b"\0") for unit in payload.split(b"\0\0\1")) if unit]
        yield Frame(compute_picture_digest(units), time_s, offsets,
                    [unit for unit in units if unit[0] & 0x1F in PARAMETER_SET_TYPES])


def list_audio_frames(stream):
    for time_s, offsets, payload in list_pes_packets(stream, AUDIO_PID):
        while len(payload) > ADTS_HEADER_SIZE:
            size = int.from_bytes(payload[3:6]) >> 5 & 0x1FFF
            yield Frame(compute_frame_digest(payload[ADTS_HEADER_SIZE:size]), time_s, offsets, [])
            payload, time_s = payload[size:], time_s + AAC_FRAME_DURATION_S


@functools.lru_cache(maxsize=4)
def list_track_frames(stream):
    """Returns the frames in decoding order, by track name."""
    return {"video": list(list_pictures(stream)), "audio": list(list_audio_frames(stream))}
