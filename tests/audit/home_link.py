"""A home link that is independent of the product's emulator: two TUN devices, with loss and delay between them.

Each line of standard input replaces the settings, as a JSON array of the fields of HomeLink.
"""

import collections
import fcntl
import json
import math
import os
import random
import select
import struct
import subprocess
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000
DOWNLINK_QUEUE_SIZE = 750_000  # In bytes, as deep as a cellular link's.

HomeLink = collections.namedtuple("HomeLink", "loss_ratio rtt_s random_seed downlink_mbps", defaults=[math.inf])


def open_tun_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def forward_packets(router_descriptor, node_descriptor, link):
    """The downlink's queue drains at the present rate, and then its packets take half of the round trip."""
    generator, downlink_queue, delay_queue = random.Random(link.random_seed), collections.deque(), collections.deque()
    queued_size, idle_time, descriptors = 0, 0.0, [router_descriptor, node_descriptor, sys.stdin.fileno()]
    while True:
        due_times = [delay_queue[0][0]] if delay_queue else []
        due_times += [idle_time] if downlink_queue else []
        timeout_s = max(min(due_times) - time.monotonic(), 0) if due_times else None
        for descriptor in select.select(descriptors, [], [], timeout_s)[0]:
            packet = os.read(descriptor, 2048)
            if not packet:
                return
            elif descriptor == sys.stdin.fileno():
                link = HomeLink(*json.loads(packet.splitlines()[-1]))
            elif generator.random() < link.loss_ratio:
                continue
            elif descriptor == node_descriptor:
                delay_queue.append((time.monotonic() + link.rtt_s / 2, router_descriptor, packet))
            elif queued_size < DOWNLINK_QUEUE_SIZE:
                idle_time = idle_time if downlink_queue else max(idle_time, time.monotonic())
                downlink_queue.append(packet)
                queued_size += len(packet)
        while downlink_queue and idle_time <= time.monotonic():
            packet = downlink_queue.popleft()
            queued_size -= len(packet)
            idle_time += len(packet) * 8 / 1e6 / link.downlink_mbps
            delay_queue.append((time.monotonic() + link.rtt_s / 2, node_descriptor, packet))
        while delay_queue and delay_queue[0][0] <= time.monotonic():
            os.write(*delay_queue.popleft()[1:])


def start_home_link(descriptors, link):
    """Returns the process. A fork would keep the publishers' input pipes open."""
    return subprocess.Popen([sys.executable, __file__, *map(str, descriptors), json.dumps(link)], pass_fds=descriptors,
                            stdin=subprocess.PIPE, bufsize=0)


def change_home_link(process, link):
    process.stdin.write(f"{json.dumps(link)}\n".encode())


if __name__ == "__main__":
    forward_packets(int(sys.argv[1]), int(sys.argv[2]), HomeLink(*json.loads(sys.argv[3])))
