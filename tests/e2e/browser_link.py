"""A browser's home link: relays in front of seeders, which impair QUIC packets and pass all other datagrams at once.

Usage: browser_link.py LOSS RTT_MS DOWNLINK_MBPS RELAY_PORT:SEEDER_PORT...

TCP on the same ports shares the delay and the rate, and has no loss. A connection first takes
two round trips, for the handshakes of TCP and TLS. SIGUSR1 starts an outage, SIGHUP blocks UDP, and SIGUSR2 ends both.
"""
import contextlib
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


def get_relay_host(relay_port):
    """Of its TCP listener. A browser opens the WebSockets to one IP address one after another."""
    return f"127.1.{relay_port >> 8}.{relay_port & 255}"


class Link:
    def __init__(self, loss, rtt_ms, downlink_mbps):
        self.loss, self.delay_s, self.byte_rate = loss, rtt_ms / 2000, downlink_mbps * 125_000
        self.generator = random.Random(1)
        self.selector = selectors.DefaultSelector()
        self.upstream_sockets = {}
        self.queue = []
        self.sequence_numbers = itertools.count()
        self.downlink_idle_time = 0
        self.last_signal = signal.SIGUSR2
        self.stalled_writes = []  # Of TCP, during an outage.
        for number in (signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP):
            signal.signal(number, lambda received, _: setattr(self, "last_signal", received))

    def open_socket(self, port, handle_datagram):
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        udp_socket.bind(("127.0.0.1", port))
        self.selector.register(udp_socket, selectors.EVENT_READ,
                               lambda: handle_datagram(udp_socket, *udp_socket.recvfrom(65535)))
        return udp_socket

    def forward_to_seeder(self, seeder_port, relay_socket, payload, client):
        if (client, seeder_port) not in self.upstream_sockets:
            self.upstream_sockets[client, seeder_port] = self.open_socket(
                0, lambda _, reply, __: self.send_datagram(relay_socket, reply, client, is_downlink=True))
        self.send_datagram(self.upstream_sockets[client, seeder_port], payload, ("127.0.0.1", seeder_port))

    def schedule_call(self, call_time, *call):
        heapq.heappush(self.queue, (call_time, next(self.sequence_numbers), functools.partial(*call)))

    def occupy_downlink(self, size):
        """Returns when `size` bytes have passed it."""
        self.downlink_idle_time = max(time.monotonic(), self.downlink_idle_time) + (size + HEADER_SIZE) / self.byte_rate
        return self.downlink_idle_time

    def send_datagram(self, udp_socket, payload, destination, is_downlink=False):
        send_time = time.monotonic()
        if payload[0] >= 0x40:
            if is_downlink:
                if self.downlink_idle_time > send_time + QUEUE_DURATION_S:
                    return
                send_time = self.occupy_downlink(len(payload))
            if self.last_signal != signal.SIGUSR2 or self.generator.random() < self.loss:
                return
            send_time += self.delay_s
        self.schedule_call(send_time, udp_socket.sendto, payload, destination)

    def accept_connection(self, listener, seeder_port):
        client = listener.accept()[0]
        try:
            seeder = socket.create_connection(("127.0.0.1", seeder_port))
        except OSError:
            return client.close()
        open_time = time.monotonic() + 4 * self.delay_s
        for source, destination in ((client, seeder), (seeder, client)):
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.selector.register(source, selectors.EVENT_READ, functools.partial(
                self.read_stream, source, destination, open_time, is_downlink=source is seeder))

    def read_stream(self, source, destination, open_time, is_downlink):
        data = b""
        with contextlib.suppress(OSError):
            data = source.recv(16384)
        if not data:
            self.selector.unregister(source)
        send_time = self.occupy_downlink(len(data)) if is_downlink else max(time.monotonic(), open_time)
        self.schedule_call(send_time + self.delay_s, self.stalled_writes.append, (destination, data))

    def write_streams(self):
        while self.stalled_writes and self.last_signal != signal.SIGUSR1:
            destination, data = self.stalled_writes.pop(0)
            with contextlib.suppress(OSError):
                if data:
                    destination.sendall(data)
                else:
                    destination.shutdown(socket.SHUT_RDWR)

    def run_relays(self, port_pairs):
        for relay_port, seeder_port in port_pairs:
            self.open_socket(relay_port, functools.partial(self.forward_to_seeder, seeder_port))
            listener = socket.create_server((get_relay_host(relay_port), relay_port))
            self.selector.register(listener, selectors.EVENT_READ,
                                   functools.partial(self.accept_connection, listener, seeder_port))
        print("relaying", file=sys.stderr, flush=True)
        while True:
            for key, _ in self.selector.select(self.queue[0][0] - time.monotonic() if self.queue else 0.1):
                key.data()
            while self.queue and self.queue[0][0] <= time.monotonic():
                heapq.heappop(self.queue)[2]()
            self.write_streams()


if __name__ == "__main__":
    Link(*map(float, sys.argv[1:4])).run_relays(map(int, pair.split(":")) for pair in sys.argv[4:])
