"""Makes clips that ffmpeg 5.1 cannot write: one with CEA-608 captions and SCTE-35 cues, and one of AV1."""
import collections
import re
import subprocess

from streams import FFMPEG

VIDEO_PID, PMT_PID, CUE_PID = 0x100, 0x1000, 0x1F0
FRAME_TICKS = 3600
CUE_INTERVAL_S = 4


def compute_crc(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ (0x04C11DB7 if crc >> 31 else 0)) & 0xFFFFFFFF
    return crc.to_bytes(4, "big")


def make_packet(pid, payload, starts_unit=True, adaptation_field=b""):
    size = 183 - len(payload)
    header = bytes([0x47, starts_unit << 6 | pid >> 8, pid & 0xFF, 0x30, size])
    return header + (adaptation_field or b"\0").ljust(size, b"\xff")[:size] + payload


def make_section_packet(pid, table_id, flags, body):
    section = bytes([table_id, flags, len(body) + 4]) + body
    return make_packet(pid, b"\0" + section + compute_crc(section))


def make_cue_packet(event_id, ticks):
    """A splice_insert for a break of 2 s."""
    command = (event_id.to_bytes(4, "big") + b"\x7f\xef" + (0xFE << 32 | ticks).to_bytes(5, "big")
               + (0xFE << 32 | 180_000).to_bytes(5, "big") + bytes(4))
    return make_section_packet(CUE_PID, 0xFC, 0x30,
                               bytes(7) + b"\xff\xf0" + bytes([len(command), 5]) + command + bytes(2))


def make_caption_unit(frame_index):
    """Each second pops on "<N> & GO", with its number N. A frame carries one pair of bytes."""
    text = f"<{frame_index // 25:02}> & GO ".encode()
    data = (b"\x14\x20\x14\x2e\x14\x70" + text + b"\x14\x2f").ljust(50, b"\0")
    pair = bytes(byte | (byte.bit_count() + 1) % 2 << 7 for byte in data[frame_index % 25 * 2:][:2])
    message = b"\xb5\x00\x31GA94\x03\xc1\xff\xfc" + pair + b"\xff"
    return b"\0\0\1\x06\x04" + bytes([len(message)]) + message + b"\x80"


def read_timestamp(field):
    value = int.from_bytes(field, "big")
    return (value >> 33 & 7) << 30 | (value >> 17 & 0x7FFF) << 15 | value >> 1 & 0x7FFF


def write_broadcast_clip(path, duration_s, size="320x180"):
    """English is a tone, and Spanish is silent. Cue N is sent 2 s before N * CUE_INTERVAL_S."""
    media = subprocess.check_output([
        *FFMPEG, "-f", "lavfi", "-i", f"testsrc2=size={size}", "-f", "lavfi", "-i", "sine", "-f", "lavfi", "-i",
        "anullsrc", "-map", "0", "-map", "1", "-map", "2", "-t", str(duration_s), "-c:v", "libx264", "-preset",
        "superfast", "-g", "50", "-sc_threshold", "0", "-c:a", "aac", "-metadata:s:1", "language=eng", "-metadata:s:2",
        "language=spa", "-f", "mpegts", "-"])
    packets, first_ticks = [], None
    for packet in (media[offset:offset + 188] for offset in range(0, len(media), 188)):
        pid = int.from_bytes(packet[1:3], "big") & 0x1FFF
        payload_offset = 5 + packet[4] if packet[3] & 0x20 else 4
        payload = packet[payload_offset:]
        if pid == PMT_PID:
            entry = b"\x86" + (0xE000 | CUE_PID).to_bytes(2, "big") + b"\xf0\0"
            packets.append(make_section_packet(PMT_PID, 2, 0xB0, payload[4:payload[3]] + entry))
        elif pid == VIDEO_PID and packet[1] & 0x40:
            ticks = read_timestamp(payload[9:14])
            first_ticks = first_ticks or ticks
            frame_index = (ticks - first_ticks) // FRAME_TICKS
            size = 9 + payload[8] + 6  # With the access unit delimiter.
            adaptation_field = packet[5:payload_offset][:7]
            packets += [make_packet(pid, payload[:size] + make_caption_unit(frame_index), True, adaptation_field),
                        make_packet(pid, payload[size:], False)]
            if (frame_index + 50) % (25 * CUE_INTERVAL_S) == 0:
                packets.append(make_cue_packet((frame_index + 50) // (25 * CUE_INTERVAL_S), ticks + 50 * FRAME_TICKS))
        else:
            packets.append(packet)
    return write_packets(path, packets)


def split_av1_units(stream):
    """Yields the type and the bytes of each OBU."""
    while stream:
        size_field = re.match(b"[\x80-\xff]*.", stream[1:], re.DOTALL)[0]
        size = 1 + len(size_field) + sum((byte & 0x7F) << 7 * index for index, byte in enumerate(size_field))
        yield stream[0] >> 3, stream[:size]
        stream = stream[size:]


def write_av1_clip(path, duration_s):
    """It follows "Carriage of AV1 in MPEG-2 TS", with one temporal unit in each PES packet."""
    stream = subprocess.check_output([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72", "-t", str(duration_s),
                                      "-c:v", "libaom-av1", "-cpu-used", "8", "-g", "25", "-f", "obu", "-"])
    payloads = []
    for unit_type, unit in split_av1_units(stream):
        if unit_type == 2:
            payloads.append(b"")
        payloads[-1] += b"\0\0\1" + re.sub(b"\0\0(?=[\0-\3])", b"\0\0\3", unit)
    packets = [make_section_packet(0, 0, 0xB0, bytes.fromhex("0001 c10000 0001f000")),
               make_section_packet(PMT_PID, 2, 0xB0, bytes.fromhex("0001 c10000 e100f000 06e100f006 0504") + b"AV01")]
    for index, payload in enumerate(payloads):
        ticks = index * FRAME_TICKS
        timestamp = (0x21 << 32 | ticks >> 15 << 17 | 1 << 16 | (ticks & 0x7FFF) << 1 | 1).to_bytes(5, "big")
        pes = bytes.fromhex("000001bd 0000 848005") + timestamp + payload
        packets += [make_packet(VIDEO_PID, pes[offset:offset + 182], offset == 0) for offset in range(0, len(pes), 182)]
    return write_packets(path, packets)


def write_packets(path, packets):
    """Sets their continuity counters."""
    counters = collections.Counter()
    with open(path, "wb") as output:
        for packet in packets:
            key = packet[1] & 0x1F, packet[2]
            counters[key] += bool(packet[3] & 0x10)
            output.write(packet[:3] + bytes([packet[3] & 0xF0 | counters[key] % 16]) + packet[4:])
    return path
