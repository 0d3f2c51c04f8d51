"""Captures every UDP and TCP packet that enters the router, with the kernel's timestamp, in a process of its own."""

import math
import multiprocessing
import socket
import struct

from record import Datagram

ETH_P_IP = 0x0800
SOL_PACKET = 263
PACKET_STATISTICS = 6
SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
HEADER_SIZE = 28  # IPv4 and UDP.
MTU = 1500
MAX_PAYLOAD_SIZE = 1232
MEDIA_PACKET_SIZE = 1184
QUIC_SHORT_HEADERS = range(0x40, 0x80)
NETWORK_PREFIX = bytes([172, 28])
MEDIA, WELCOME, REQUEST, STATUS = 1, 3, 5, 6
SAMPLE_INTERVAL = 500  # In datagrams.


def describe_tcp_message(packet, size):
    """Returns the IP bytes of a TSO message on a wire, and MEDIA if it can hold a media packet, or else 0."""
    header_size = 4 * (packet[0] & 0xF)
    header_size += 4 * (packet[header_size + 12] >> 4)
    payload_size = size - header_size
    segment_count = max(1, math.ceil(payload_size / (MTU - header_size)))
    return payload_size + segment_count * header_size, MEDIA if payload_size >= MEDIA_PACKET_SIZE else 0


def capture_datagrams(capture_socket, stop_event, connection):
    rows, media_samples = [], []
    buffer = bytearray(HEADER_SIZE + MAX_PAYLOAD_SIZE)
    while not stop_event.is_set():
        try:
            size, ancillary_data, _, _ = capture_socket.recvmsg_into([buffer], 64, socket.MSG_TRUNC)
        except TimeoutError:
            continue
        if buffer[9] not in (socket.IPPROTO_UDP, socket.IPPROTO_TCP) or buffer[16:18] != NETWORK_PREFIX:
            continue
        seconds, nanoseconds = struct.unpack("qq", ancillary_data[0][2])
        if buffer[9] == socket.IPPROTO_TCP:
            rows.append((seconds + nanoseconds / 1e9, buffer[14], buffer[18], *describe_tcp_message(buffer, size),
                         0, b"", 0, b"", True))
            continue
        # A UDP_SEGMENT burst crosses a veth pair unsplit. On a wire, each of its datagrams has headers.
        payload_size = size - HEADER_SIZE
        first_byte = buffer[HEADER_SIZE]
        ip_size = payload_size + HEADER_SIZE * math.ceil(
            payload_size / (MEDIA_PACKET_SIZE if first_byte == MEDIA else MAX_PAYLOAD_SIZE))
        job_payload = bytes(buffer[HEADER_SIZE:size]) if first_byte == REQUEST else b""
        segment = struct.unpack_from("<Q", buffer, HEADER_SIZE + 5)[0] if first_byte == MEDIA else 0
        if first_byte in QUIC_SHORT_HEADERS and payload_size > MEDIA_PACKET_SIZE + 16:
            first_byte = MEDIA  # QUIC encrypts the message type, so the size identifies it.
        rows.append((seconds + nanoseconds / 1e9, buffer[14], buffer[18], ip_size, first_byte, segment, job_payload,
                     decode_newest_segment(buffer[HEADER_SIZE:size]) if first_byte in (WELCOME, STATUS) else 0,
                     bytes(buffer[HEADER_SIZE + 1:HEADER_SIZE + 5])))
        if first_byte == MEDIA and len(rows) % SAMPLE_INTERVAL == 0:
            media_samples.append(bytes(buffer[HEADER_SIZE:HEADER_SIZE + MEDIA_PACKET_SIZE]))
    _, drop_count = struct.unpack("II", capture_socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
    connection.send((rows, media_samples, drop_count))


class Capture:
    def __init__(self):
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)) as capture_socket:
            capture_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 * 2**20)
            capture_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            capture_socket.settimeout(0.2)
            self.stop_event = multiprocessing.Event()
            self.connection, child_connection = multiprocessing.Pipe()
            multiprocessing.Process(target=capture_datagrams, daemon=True,
                                    args=(capture_socket, self.stop_event, child_connection)).start()

    def stop_capture(self, node_names):
        """Returns the datagrams in time order, and a sample of the media packets."""
        self.stop_event.set()
        rows, media_samples, drop_count = self.connection.recv()
        if drop_count:
            raise RuntimeError(f"the capture dropped {drop_count} datagrams; expected 0")
        return [Datagram(time, node_names[sender], node_names[receiver], *fields)
                for time, sender, receiver, *fields in sorted(rows)], media_samples


def decode_varint(payload, offset):
    """Returns the value and the offset after it."""
    if payload[offset] < 0x80:
        return payload[offset], offset + 1
    high_bits, end_offset = decode_varint(payload, offset + 1)
    return payload[offset] & 0x7F | high_bits << 7, end_offset


def decode_newest_segment(payload):
    """Returns the segment number of a Welcome's commit or a Status's newest part, or 0."""
    if payload[0] == WELCOME:
        return struct.unpack_from("<Q", payload, 56)[0] if payload[48] & 2 else 0
    offset = 43
    for _ in range(4):  # The fourth is the segment number.
        delta, offset = decode_varint(payload, offset)
    return struct.unpack_from("<Q", payload, 21)[0] + (-(delta + 1) // 2 if delta % 2 else delta // 2)


def decode_request(payload):
    """Returns (connection ID, jobs, canceled job IDs) of a Request, by the layout in docs/protocol.md.

    A job is (job ID, segment number, part index, packet mask, send delay in seconds).
    """
    offset = 0

    def read_fields(layout):
        nonlocal offset
        fields = struct.unpack_from("<" + layout, payload, offset)
        offset += struct.calcsize("<" + layout)
        return fields

    def read_varint():
        nonlocal offset
        value, offset = decode_varint(payload, offset)
        return value

    _, _, connection_id, _, flags = read_fields("BIQIB")
    has_viewer_limit = flags & 1 and read_fields("QBQQ")[1] >> 2
    if has_viewer_limit:
        read_fields("I")  # The viewer ID.
    if flags & 1:
        read_fields("I" * read_fields("B")[0])  # The scopes.
    offset += 8 if flags & 2 else 0
    read_varint()
    read_varint()
    jobs, segment = [], 0
    for _ in range(read_fields("HHBBB")[-1]):
        job_id, = read_fields("H")
        delta = read_varint()
        segment += -(delta + 1) // 2 if delta % 2 else delta // 2
        part_index, mask, delay_ms, _, _ = read_fields("BQHHB")
        jobs.append((job_id, segment, part_index, mask, delay_ms / 1000))
    canceled_ids = read_fields("H" * read_fields("B")[0])
    if flags & 0x40:  # The timing.
        read_fields("IH" if read_fields("B")[0] else "H")
        read_varint()
    read_varint()  # The known segment.
    if flags & 1:
        read_varint()  # The age of the session.
    if has_viewer_limit:
        read_varint()  # The age of the viewer.
    while read_fields("B")[0]:  # An extension.
        read_fields("B" * read_fields("B")[0])
    if offset + 8 != len(payload):
        raise ValueError(f"a Request has {len(payload)} bytes; docs/protocol.md implies {offset + 8}")
    return connection_id, jobs, canceled_ids
