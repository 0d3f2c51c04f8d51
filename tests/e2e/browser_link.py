"""A browser's home link: relays in front of seeders, which impair QUIC packets and pass all others at once.

Usage: browser_link.py LOSS RTT_MS DOWNLINK_MBPS RELAY_PORT:SEEDER_PORT...

SIGUSR1 starts an outage, and SIGUSR2 ends it.
"""
import functools
import heapq
import itertools
import random
import selectors
import signal
import socket
import sys
import time

QUEUE_DURATION_S = 0.1
HEADER_SIZE = 28


class Link:
    def __init__(self, loss, rtt_ms, downlink_mbps):
        self.loss, self.delay_s, self.byte_rate = loss, rtt_ms / 2000, downlink_mbps * 125_000
        self.generator = random.Random(1)
        self.selector = selectors.DefaultSelector()
        self.upstream_sockets = {}
        self.queue = []
        self.sequence_numbers = itertools.count()
        self.downlink_idle_time = 0
        self.is_down = False
        for number in (signal.SIGUSR1, signal.SIGUSR2):
            signal.signal(number, lambda received, _: setattr(self, "is_down", received == signal.SIGUSR1))

    def open_socket(self, port, handle_datagram):
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        udp_socket.bind(("127.0.0.1", port))
        self.selector.register(udp_socket, selectors.EVENT_READ, handle_datagram)
        return udp_socket

    def forward_to_seeder(self, seeder_port, relay_socket, payload, client):
        if (client, seeder_port) not in self.upstream_sockets:
            self.upstream_sockets[client, seeder_port] = self.open_socket(
                0, lambda _, reply, __: self.send_datagram(relay_socket, reply, client, is_downlink=True))
        self.send_datagram(self.upstream_sockets[client, seeder_port], payload, ("127.0.0.1", seeder_port))

    def send_datagram(self, udp_socket, payload, destination, is_downlink=False):
        send_time = time.monotonic()
        if payload[0] >= 0x40:
            if is_downlink:
                if self.downlink_idle_time > send_time + QUEUE_DURATION_S:
                    return
                send_time = max(send_time, self.downlink_idle_time) + (len(payload) + HEADER_SIZE) / self.byte_rate
                self.downlink_idle_time = send_time
            if self.is_down or self.generator.random() < self.loss:
                return
            send_time += self.delay_s
        heapq.heappush(self.queue, (send_time, next(self.sequence_numbers), udp_socket, payload, destination))

    def run_relays(self, port_pairs):
        for relay_port, seeder_port in port_pairs:
            self.open_socket(relay_port, functools.partial(self.forward_to_seeder, seeder_port))
        while True:
            for key, _ in self.selector.select(self.queue[0][0] - time.monotonic() if self.queue else None):
                key.data(key.fileobj, *key.fileobj.recvfrom(65535))
            while self.queue and self.queue[0][0] <= time.monotonic():
                _, _, udp_socket, payload, destination = heapq.heappop(self.queue)
                udp_socket.sendto(payload, destination)


if __name__ == "__main__":
    Link(*map(float, sys.argv[1:4])).run_relays(map(int, pair.split(":")) for pair in sys.argv[4:])
