#!/usr/bin/python3
"""Exchanges one machine's media rate with all other machines in the largest datagrams, without any protocol.

Its CPU time is the least that the network charges for test day. All machines run it at the same time.
"""

import argparse
import contextlib
import itertools
import random
import socket
import time

POLL_INTERVAL_S = 0.008  # That of `lab` on a busy machine.
DATAGRAM_SIZE = 58_000
RECEIVE_BUFFER_SIZE = 16 << 20


def exchange_datagrams(addresses: list[str], port: int, rate_mbps: float, start_unix_s: float,
                       duration_s: float) -> int:
    """Returns the received bytes."""
    connection = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_SIZE)
    connection.bind(("", port))
    destinations = itertools.cycle(random.sample(addresses, len(addresses)))
    buffer = bytearray(DATAGRAM_SIZE)
    sent_size = received_size = 0
    time.sleep(max(start_unix_s - time.time(), 0))
    while (elapsed_s := time.time() - start_unix_s) < duration_s:
        with contextlib.suppress(BlockingIOError):
            while sent_size < elapsed_s * rate_mbps * 1e6 / 8:
                sent_size += connection.sendto(buffer, (next(destinations), port))
        with contextlib.suppress(BlockingIOError):
            while True:
                received_size += connection.recv_into(buffer)
        time.sleep(-time.time() % POLL_INTERVAL_S)
    return received_size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True, metavar="HOST,HOST,...")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--rate-mbps", type=float, required=True)
    parser.add_argument("--start-unix-s", type=float, required=True)
    parser.add_argument("--duration-s", type=float, required=True)
    options = parser.parse_args()
    addresses = [socket.gethostbyname(host) for host in options.hosts.split(",")]
    print(exchange_datagrams(addresses, options.port, options.rate_mbps, options.start_unix_s, options.duration_s))


if __name__ == "__main__":
    main()
