#!/usr/bin/env python3
"""Measures the CPU time of the publisher's input threads per byte, for each kind of input and each executable."""
import argparse
import contextlib
import json
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

FFMPEG = ["ffmpeg", "-nostdin", "-loglevel", "quiet"]
DURATION_S = 8
# The publisher's input and ffmpeg's output. {} stands for an address.
INPUTS = {"pipe": ("-", "-f mpegts -"),
          "udp": ("udp://{}", "-f mpegts udp://{}?pkt_size=1316"),
          "rtp": ("rtp://{}", "-f rtp_mpegts udp://{}?pkt_size=1328"),
          "srt": ("srt://{}?mode=listener", "-f mpegts srt://{}")}


def find_free_address() -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def measure_input(executable: Path, clip_path: Path, name: str) -> float:
    """Returns published megabits per CPU-second of all threads but the main one, which seals and serves."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def start_process(*arguments: Any, **options: Any) -> "subprocess.Popen[bytes]":
            process = subprocess.Popen(arguments, cwd=directory, stderr=subprocess.DEVNULL, **options)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        subprocess.run([executable, "keygen", directory / "keys"], check=True, capture_output=True)
        publisher_address, input_address = find_free_address(), find_free_address()
        location, output = (text.format(input_address) for text in INPUTS[name])
        publisher = start_process(executable, "publish", "--key", "keys/publisher.key", "--listen", publisher_address,
                                  "--input", location, "--events", "events", stdin=subprocess.PIPE)
        for _ in range(3):
            start_process(executable, "seed", "--key", "keys/seeder.key", "--publisher", publisher_address,
                          "--listen", find_free_address(), "--upload-cap-mbps", "1000")
        time.sleep(1.5)
        start_process(*FFMPEG, "-re", "-i", clip_path, "-c", "copy", *output.split(), stdout=publisher.stdin).wait()
        tasks = [task for task in Path(f"/proc/{publisher.pid}/task").iterdir() if task.name != str(publisher.pid)]
        cpu_time_s = sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9
        time.sleep(1)
        events = map(json.loads, (directory / "events").read_text().splitlines())
    return sum(int(event["size_bytes"]) for event in events if event["event"] == "published") * 8e-6 / cpu_time_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executables", type=Path, nargs="+", help="run alternately, three times each")
    executables = [path.resolve() for path in parser.parse_args().executables]
    for rate in "4M", "30M":
        with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
            clip_path = Path(directory) / "clip.ts"
            options = (f"-f lavfi -i testsrc2=size=320x180:rate=25 -f lavfi -i sine -t {DURATION_S} -c:v libx264 -g 25 "
                       f"-preset ultrafast -b:v {rate} -maxrate {rate} -bufsize 2M -nal-hrd cbr -c:a aac")
            subprocess.run([*FFMPEG, *options.split(), clip_path], check=True)
            for executable in executables * 3:
                results = {name: executor.submit(measure_input, executable, clip_path, name) for name in INPUTS}
                figures = ", ".join(f"{name} {result.result():.0f}" for name, result in results.items())
                print(f"{executable.name} at {rate}bit/s, Mbit per CPU-second: {figures}", flush=True)


if __name__ == "__main__":
    main()
