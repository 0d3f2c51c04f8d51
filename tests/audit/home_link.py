"""A home link that is independent of the product's emulator: two TUN devices, with loss and delay between them."""

import collections
import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000

HomeLink = collections.namedtuple("HomeLink", "loss_ratio rtt_s random_seed")


def open_tun_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def forward_packets(descriptors, link):
    generator, queue = random.Random(link.random_seed), collections.deque()
    destinations = dict(zip(descriptors, reversed(descriptors)))
    while True:
        timeout_s = max(queue[0][0] - time.monotonic(), 0) if queue else None
        for descriptor in select.select(descriptors, [], [], timeout_s)[0]:
            packet = os.read(descriptor, 2048)
            if generator.random() >= link.loss_ratio:
                queue.append((time.monotonic() + link.rtt_s / 2, destinations[descriptor], packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1:])


def start_home_link(descriptors, link):
    """A fork would keep the publishers' input pipes open."""
    subprocess.Popen([sys.executable, __file__, *map(str, [*descriptors, *link])], pass_fds=descriptors)


if __name__ == "__main__":
    forward_packets(list(map(int, sys.argv[1:3])), HomeLink(*map(float, sys.argv[3:])))
