"""A minimal client, written from docs/protocol.md, that shows what a seeder really holds and really grants."""

import base64
import ctypes.util
import hashlib
import os
import socket
import struct
import subprocess
import time

from capture import MEDIA, REQUEST, SO_RCVBUFFORCE, decode_varint

HELLO, WELCOME, STATUS = 2, 3, 6
HAS_OPENING, NEEDS_STATUS, IS_CLOSING = 1, 4, 32
SODIUM = ctypes.CDLL(ctypes.util.find_library("sodium"))
ALL_PACKETS = 2**64 - 1
PART_SIZE = 63 * 1168
DEFAULT_STREAM = bytes(4)
PROTOCOL_VERSION = 4
HELLO_SIZE = 130  # Without members.
COMMITTED_RATE_KBPS = 4000
PART_INTERVAL_MS = 160  # One part at the committed rate.


def compute_mac(key, message):
    """SipHash-2-4, by libsodium."""
    mac = ctypes.create_string_buffer(8)
    SODIUM.crypto_shorthash(mac, message, ctypes.c_ulonglong(len(message)), key)
    return mac.raw


def decode_token(token):
    """Returns the claims, the credential and the content secret."""
    body = base64.urlsafe_b64decode(token.strip().split(".")[-1] + "==")
    scope_hashes, offset = [], 114
    for _ in range(body[113] if "-v2." in token else 0):
        prefix = body[offset + 1:offset + 1 + body[offset]]
        scope_hashes.append(hashlib.sha256(prefix).digest()[:4] if prefix else bytes(4))
        offset += 1 + len(prefix) + 32
    return body[32:49] + bytes([len(scope_hashes)]) + b"".join(scope_hashes), body[49:81], body[81:113]


def derive_secret(secret, label, context=b""):
    return hashlib.blake2b(label.encode() + b"\0" + context, key=secret, digest_size=32).digest()


def encode_varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


class Client:
    def __init__(self, token, address):
        claims, credential, self.content_secret = decode_token(token)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**24)
        self.socket.settimeout(1)
        self.socket.connect(address)
        nonce = os.urandom(8)
        hello = bytes([HELLO]) + DEFAULT_STREAM + os.urandom(4) + bytes([PROTOCOL_VERSION]) + nonce + claims + bytes(4)
        padding_size = HELLO_SIZE - len(hello) - 2 - 1 - 8
        hello += struct.pack("<H", padding_size) + bytes(padding_size + 1)
        self.hello_size = self.socket.send(hello + compute_mac(derive_secret(credential, "handshake")[:16], hello))
        self.welcome = welcome = self.socket.recv(2048)
        if welcome[0] != WELCOME:
            raise ValueError(f"the reply to a Hello has type {welcome[0]}; expected {WELCOME}")
        self.connection_id, self.opening = welcome[13:21], nonce + claims
        self.key = derive_secret(credential, "connection", nonce + self.connection_id)[:16]
        self.sequence_number = self.job_id = 0

    def request_parts(self, segment, part_indexes, interval_ms, is_closing=False):
        """Returns the size of the request."""
        self.sequence_number += 1
        message = (bytes([REQUEST]) + DEFAULT_STREAM + self.connection_id
                   + struct.pack("<IB", self.sequence_number, HAS_OPENING | NEEDS_STATUS | IS_CLOSING * is_closing)
                   + self.opening + encode_varint(COMMITTED_RATE_KBPS) + bytes(7) + bytes([len(part_indexes)]))
        for index, part_index in enumerate(part_indexes):
            self.job_id += 1
            message += (struct.pack("<H", self.job_id) + encode_varint(0 if index else 2 * segment)
                        + struct.pack("<BQHHB", part_index, ALL_PACKETS, index * interval_ms, 2500, 0))
        message += bytes(4)  # No canceled job, a known segment with the delta 0, a session age of 0, no extension.
        return self.socket.send(message + compute_mac(self.key, message))

    def request_from_new_address(self, segment):
        """Sends a valid request from a port that has not seen the Welcome. Returns its size and the replies."""
        address = self.socket.getpeername()
        with self.socket, socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as self.socket:
            self.socket.connect(address)
            return self.request_parts(segment, [0, 1], 0), self.receive_datagrams(1)

    def receive_datagrams(self, duration_s):
        datagrams, end_time = [], time.time() + duration_s
        while (remaining_s := end_time - time.time()) > 0:
            self.socket.settimeout(remaining_s)
            try:
                datagrams.append(self.socket.recv(2048))
            except TimeoutError:
                break
        return datagrams

    def fetch_segment(self, segment, size):
        """Returns the decrypted media that arrives within 2 s."""
        part_indexes = range(-(-size // PART_SIZE))
        self.request_parts(segment, part_indexes, PART_INTERVAL_MS)
        packets = {(packet[13], packet[14]): packet for packet in self.receive_datagrams(2) if packet[0] == MEDIA}
        content = b""
        for part_index in part_indexes:
            if manifest := packets.get((part_index, 0)):
                part_size, salt = struct.unpack_from("<I16s", manifest, 16)
                ciphertext = b"".join(packets.get((part_index, index), b"")[16:] for index in range(1, 64))
                key = derive_secret(self.content_secret, "segment", salt + struct.pack("<Q", segment))[:16]
                content += subprocess.run(
                    ["openssl", "enc", "-d", "-aes-128-ctr", "-K", key.hex(), "-iv", f"{part_index:02x}" + "00" * 15],
                    input=ciphertext[:part_size], capture_output=True, check=True).stdout
        return content

    def exceed_grant(self, segment, duration_s):
        """Requests about 100 Mbit/s. Returns the media rate received and the highest burst rate granted, in Mbit/s."""
        start_time, datagrams = time.time(), []
        while time.time() < start_time + duration_s:
            self.request_parts(segment, [0, 1, 2, 3] * 4, 0)
            datagrams += self.receive_datagrams(0.1)
        media_bit_count = sum(8 * (len(datagram) + 28) for datagram in datagrams if datagram[0] == MEDIA)
        burst_rates_kbps = []
        for status in (datagram for datagram in datagrams if datagram[0] == STATUS):
            _, offset = decode_varint(status, 43)
            burst_rates_kbps.append(decode_varint(status, offset)[0])
        return media_bit_count / 1e6 / (time.time() - start_time), max(burst_rates_kbps) / 1000
