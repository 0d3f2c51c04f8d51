"""Measures the delay from a frame's ingest to its display, for each player command of docs/players.md.

Usage: /usr/bin/python3 tests/e2e/measure_player_delay.py [LIVE_DELAY_MS]

mpv and ffplay run with null video and audio devices that keep real time, and report their playback clock. Chromium
reports each frame's presentation time. The time that a screen takes is not included.
"""
import contextlib
import io
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from deployment import Deployment
from players import Browser, compute_frame_checksums, start_http_viewer
from streams import encode_sample

FRAME_RATE = 25
SETTLING_TIME_S = 20
MEASURING_TIME_S = 20
COMMANDS = [
    "mpv --profile=low-latency --cache=no --stream-lavf-o=recv_buffer_size=65536 --loop-playlist "
    "URL/stream.ts?until=discontinuity",
    "mpv URL/stream.ts",
    "mpv URL/stream.m3u8",
    "ffplay -analyzeduration 200000 -thread_type slice -recv_buffer_size 65536 URL/stream.ts",
    "ffplay URL/stream.ts",
    "ffplay -thread_type slice -recv_buffer_size 65536 URL/stream.m3u8",
]
PIPE_COMMAND = "ffplay -analyzeduration 200000 -thread_type slice -"
CLOCK_OPTIONS = {
    "mpv": ["--no-config", "--vo=null", "--ao=null", "--rebase-start-time=no", "--term-status-msg=${=time-pos} A-V"],
    "ffplay": ["-stats"],
}


def start_clock_reader(deployment, command, **options):
    """Returns a growing list of the Unix times and the timestamps at which a player was."""
    environment = os.environ | {"SDL_VIDEODRIVER": "dummy", "SDL_AUDIODRIVER": "dummy"}
    player = deployment.start_process(command[0], command + CLOCK_OPTIONS[command[0]], env=environment, text=True,
                                      stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **options)
    samples = []

    def read_clock():
        for line in player.stdout:
            if match := re.search(r"([0-9]+\.[0-9]+) A-V", line):
                samples.append((time.time(), float(match[1])))

    threading.Thread(target=read_clock, daemon=True).start()
    return samples


def measure_delays(deployment, browser, live_delay_ms):
    """Returns the delays in seconds, by player."""
    path = encode_sample(deployment.directory / "sample.ts", SETTLING_TIME_S + MEASURING_TIME_S + 15)
    probe = ["ffprobe", "-v", "error", "-select_streams", "v", "-show_entries", "stream=start_time", "-of", "csv=p=0"]
    first_timestamp = float(subprocess.check_output([*probe, path], text=True).split()[0])
    frame_indexes = {checksum: index for index, checksum in enumerate(compute_frame_checksums(path))}
    deployment.start_seeders(5)
    viewer = start_http_viewer(deployment, "--live-delay-ms", live_delay_ms)
    publisher = deployment.start_publisher(path)
    viewer.wait_for_events("played", 5)
    time.sleep(0.5)
    samples = {command: start_clock_reader(deployment, command.replace("URL/", viewer.url).split())
               for command in COMMANDS}
    pipe_viewer = deployment.start_viewer("--output", "-", "--live-delay-ms", live_delay_ms, stdout=subprocess.PIPE)
    samples[PIPE_COMMAND] = start_clock_reader(deployment, PIPE_COMMAND.split(), stdin=pipe_viewer.stdout)
    browser.open_page(viewer.url)
    start_time = time.time() + SETTLING_TIME_S
    time.sleep(SETTLING_TIME_S + MEASURING_TIME_S)
    samples["the page in Chromium"] = [(time_ms / 1000, first_timestamp + frame_indexes[checksum] / FRAME_RATE)
                                       for time_ms, checksum in browser.read_frames()]
    assert not viewer.read_events("skipped")
    # The file is paced in real time, so each frame's ingest time follows from the first one's.
    offset = publisher.read_events("published")[0]["ingest_time_ms"] / 1000 - first_timestamp
    return {name: [now - timestamp - offset for now, timestamp in entries if now >= start_time]
            for name, entries in samples.items()}


def main():
    with (tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()),
          Deployment(Path(directory)) as deployment, Browser() as browser):
        delays = measure_delays(deployment, browser, sys.argv[1] if len(sys.argv) > 1 else "4000")
    for name, values in delays.items():
        print(f"median {statistics.median(values):.2f} s, maximum {max(values):.2f} s: {name}")


if __name__ == "__main__":
    main()
