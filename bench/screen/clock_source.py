#!/usr/bin/python3
"""Writes raw YUV 4:2:0 pictures in real time. The top rows of each are a bar code of the Unix time in milliseconds."""

import itertools
import random
import sys
import time

WIDTH, HEIGHT = 640, 360
FRAME_RATE = 50
BIT_COUNT = 20  # The code repeats after 17 minutes.
CODE_HEIGHT = 32
BIT_ROWS = [bytes([16]) * (WIDTH // BIT_COUNT), bytes([235]) * (WIDTH // BIT_COUNT)]


def write_frames() -> None:
    # Noise that moves keeps the encoder at its rate limit.
    noise = bytes(96 + value % 64 for value in random.Random(1).randbytes(2 * WIDTH * HEIGHT))
    chroma = bytes([128]) * (WIDTH * HEIGHT // 2)
    start_s = time.monotonic()
    for index in itertools.count():
        time.sleep(max(0.0, start_s + index / FRAME_RATE - time.monotonic()))
        time_ms = round((time.time() - time.monotonic() + start_s + index / FRAME_RATE) * 1000)
        code = b"".join(BIT_ROWS[time_ms >> bit & 1] for bit in range(BIT_COUNT))
        offset = index * 7919 % (WIDTH * HEIGHT)
        sys.stdout.buffer.write(code * CODE_HEIGHT + noise[offset:offset + WIDTH * (HEIGHT - CODE_HEIGHT)] + chroma)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    write_frames()
