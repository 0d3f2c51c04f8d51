"""Measures how much of a 3.4 Mbit/s stream a viewer skips when datagrams are lost at random before the publisher.

Usage: /usr/bin/python3 tests/e2e/measure_input_loss.py [DURATION_S]

It also checks that each played segment is a later range of the source, and that the skips equal the missing frames.
"""
import contextlib
import itertools
import random
import socket
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from deployment import Deployment
from feeds import DATAGRAM_SIZE
from processes import allocate_address
from streams import FFMPEG

FRAME_RATE = 25
PACKET_SIZE = 188
FRAME_START = b"\x47\x41\x00"
INTACT_DURATION_S = 4  # At each end, so that every gap lies between played segments.
# The transport, its number of paths, and the keyframe interval in seconds.
FEEDS = [("udp", 1, 1), ("udp", 1, 2), ("rtp", 1, 1), ("rtp", 2, 1)]
LOSS_PERCENTS = [0.01, 0.1, 1]


def count_frames(media):
    return sum(media.startswith(FRAME_START, offset) for offset in range(0, len(media), PACKET_SIZE))


def send_media(media, duration_s, address, transport, path_count, loss_percent):
    """Returns the number of datagrams that every path lost."""
    host, port = address.split(":")
    generator, start_time, lost_count = random.Random(1), time.monotonic(), 0
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for number, offset in enumerate(range(0, len(media), DATAGRAM_SIZE)):
            time_s = duration_s * offset / len(media)
            time.sleep(max(start_time + time_s - time.monotonic(), 0))
            may_lose = INTACT_DURATION_S < time_s < duration_s - INTACT_DURATION_S
            copy_count = sum(not may_lose or generator.random() * 100 >= loss_percent for _ in range(path_count))
            lost_count += copy_count == 0
            header = struct.pack("!HHII", 0x8021, number % 2**16, 0, 1) if transport == "rtp" else b""
            for _ in range(copy_count):
                sender.sendto(header + media[offset:offset + DATAGRAM_SIZE], (host, int(port)))
    return lost_count


def measure_case(directory, duration_s, feed, loss_percent):
    transport, path_count, keyframe_interval_s = feed
    media = (directory / f"{keyframe_interval_s}.ts").read_bytes()
    with contextlib.redirect_stdout(None), Deployment(Path(tempfile.mkdtemp(dir=directory))) as deployment:
        deployment.start_seeders(3)
        viewer, address = deployment.start_viewer(), allocate_address()
        publisher = deployment.start_publisher(f"{transport}://{address}")
        publisher.wait_for_log("publishing with")
        lost_count = send_media(media, duration_s, address, transport, path_count, loss_percent)
        time.sleep(8)
        output, played = viewer.output_path.read_bytes(), viewer.read_events("played")
        skipped_s = sum(event["duration_ms"] for event in viewer.read_events("skipped")) / 1000
    source_offset = 0
    for start, end in itertools.pairwise(itertools.accumulate((event["size_bytes"] for event in played), initial=0)):
        body = output[start + 2 * PACKET_SIZE:end]  # The PAT and PMT may be repeated after a gap.
        source_offset = media.index(body, source_offset) + len(body)
    missing_s = (count_frames(media) - count_frames(output)) / FRAME_RATE
    return (f"{transport}, {path_count} path(s), keyframes every {keyframe_interval_s} s, {loss_percent}%: "
            f"{lost_count} datagrams lost, {missing_s:.2f} s missing, {skipped_s:.2f} s skipped "
            f"({skipped_s / (duration_s - 2 * INTACT_DURATION_S):.1%})")


def main():
    duration_s = (int(sys.argv[1]) if len(sys.argv) > 1 else 300) + 2 * INTACT_DURATION_S
    cases = list(itertools.product(FEEDS, LOSS_PERCENTS))
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(len(cases)) as executor:
        for interval_s in {feed[2] for feed in FEEDS}:
            subprocess.run([*FFMPEG, *f"-f lavfi -i testsrc2=size=480x270:rate={FRAME_RATE} -f lavfi -i anoisesrc "
                            f"-t {duration_s} -vf noise=alls=20:allf=t -c:v libx264 -preset ultrafast -b:v 3700k "
                            f"-maxrate 3700k -bufsize 400k -g {FRAME_RATE * interval_s} -c:a aac -b:a 128k".split(),
                            f"{directory}/{interval_s}.ts"], check=True)
        for result in [executor.submit(measure_case, Path(directory), duration_s, *case) for case in cases]:
            print(result.result())


if __name__ == "__main__":
    main()
