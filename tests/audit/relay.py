"""A UDP relay in front of one seeder. After SIGUSR1 it alters what that seeder sends.

Usage: relay.py SEEDER_ADDRESS PORT RANDOM_SEED BEHAVIOR TOKEN_FILE
BEHAVIOR is the name of a method of Behaviors.
"""

import pathlib
import random
import selectors
import signal
import socket
import struct
import sys
import threading
import time

from capture import MEDIA, REQUEST, SO_RCVBUFFORCE, STATUS, WELCOME
from client import compute_mac, decode_token, derive_secret

CLOCK_ERROR_US = 60 * 10**6
# 0.5 Mbit/s, as in a seeder that advertises over 100 times what its link carries.
NARROW_LINK_PACKET_RATE = 50
NARROW_LINK_QUEUE_S = 0.1
RARE_CORRUPTION_RATIO = 0.005
CORRUPT_PACKET_FLAG = 0x80  # In byte 17 of a Request.


class Behaviors:
    """Each method but the first returns what to forward instead of the seeder's `payload` for `client`, or None."""

    def __init__(self, random_seed, token):
        self.generator = random.Random(random_seed)
        self.credential = decode_token(token)[1]
        self.old_packets = {}  # By part index and packet index.
        self.connection_keys = {}  # By client, for each of its Welcomes.
        self.link_idle_time = 0.0

    def observe_payload(self, payload, client):
        if payload[0] == MEDIA:
            self.old_packets.setdefault(payload[13:15], payload)
        elif payload[0] == WELCOME:
            self.connection_keys.setdefault(client, []).append(
                derive_secret(self.credential, "connection", payload[5:21])[:16])

    def corrupt_media(self, payload, _):
        payload = bytearray(payload)
        if payload[0] == MEDIA:
            payload[self.generator.randrange(1, len(payload))] ^= 1 << self.generator.randrange(8)
        return payload

    def conceal_corruption(self, payload, client):
        """The relay also discards the Requests that would tell the seeder."""
        return self.corrupt_media(payload, client) if self.generator.random() < RARE_CORRUPTION_RATIO else payload

    def withhold_media(self, payload, _):
        return None if payload[0] == MEDIA else payload

    def replay_media(self, payload, _):
        return self.old_packets[payload[13:15]] if payload[0] == MEDIA else payload

    def falsify_time(self, payload, client):
        """Affects the viewers alone, because the relay has only their keys."""
        if payload[0] not in (WELCOME, STATUS):
            return payload
        offset, keys = (29, self.connection_keys.get(client, [])) if payload[0] == STATUS else (
            40, [derive_secret(self.credential, "handshake")[:16]])
        for key in reversed(keys):
            if compute_mac(key, payload[:-8]) == payload[-8:]:
                message = bytearray(payload[:-8])
                struct.pack_into("<q", message, offset, struct.unpack_from("<q", message, offset)[0] + CLOCK_ERROR_US)
                return message + compute_mac(key, bytes(message))
        return payload

    def overstate_capacity(self, payload, _):
        if payload[0] == MEDIA:
            if self.link_idle_time > time.monotonic() + NARROW_LINK_QUEUE_S:
                return None
            self.link_idle_time = max(self.link_idle_time, time.monotonic()) + 1 / NARROW_LINK_PACKET_RATE
        return payload


def run_relay(seeder_address, port, behaviors, alter_payload):
    start_event = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: start_event.set())
    selector = selectors.DefaultSelector()

    def open_socket(local_port, client):
        new_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        new_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**22)
        new_socket.bind(("", local_port))
        selector.register(new_socket, selectors.EVENT_READ, client)
        return new_socket

    listener = open_socket(port, None)
    upstream_sockets = {}
    while True:
        for key, _ in selector.select():
            payload, sender = key.fileobj.recvfrom(2048)
            if key.fileobj is listener:
                if (alter_payload is Behaviors.conceal_corruption and payload[0] == REQUEST
                        and payload[17] & CORRUPT_PACKET_FLAG):
                    continue
                if sender not in upstream_sockets:
                    upstream_sockets[sender] = open_socket(0, sender)
                upstream_sockets[sender].sendto(payload, (seeder_address, port))
                continue
            behaviors.observe_payload(payload, key.data)
            if payload := alter_payload(behaviors, payload, key.data) if start_event.is_set() else payload:
                listener.sendto(payload, key.data)


if __name__ == "__main__":
    run_relay(sys.argv[1], int(sys.argv[2]), Behaviors(int(sys.argv[3]), pathlib.Path(sys.argv[5]).read_text()),
              getattr(Behaviors, sys.argv[4]))
