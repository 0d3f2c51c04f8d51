#!/usr/bin/python3
"""Measures the delay from a clock in the raw picture to Chromium's screen, on each system's own page.

A Braidcast seeder is killed every 20 s. MediaMTX is one server, and is never killed.
"""

import argparse
import itertools
import json
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from harness.environment import (REPOSITORY_DIRECTORY, Row, create_parser, get_braidcast_path, print_progress,
                                 run_benchmark, write_results)
from harness.link import EmulatedLink, LinkClass
from harness.pool import FIRST_SEEDER_PORT, PUBLISHER_PORT, SEEDER_COUNT
from harness.sandbox import Namespace, Process, Sandbox, format_options, run_command, sleep_for, sleep_until
from screen import clock_source
from screen.chromium import Chromium, Picture

LINKS = {"clean": LinkClass(0, 30), "lossy": LinkClass(5, 100), "worst": LinkClass(10, 300)}
SYSTEMS = ["braidcast", "ll-hls", "webrtc"]
SERVER_HOST, VIEWER_HOST = "10.1.0.1", "10.2.0.1"
INPUT_ADDRESS = "127.0.0.1:5000"
PAGE_PORT = 8080
KILL_INTERVAL_S = 20.03
MIN_FREEZE_MS = 200


def start_encoder(sandbox: Sandbox, servers: Namespace, audio_codec: str) -> None:
    source = sandbox.start_process(servers, [sys.executable, clock_source.__file__], stdout=subprocess.PIPE)
    frame_rate = clock_source.FRAME_RATE
    arguments = (f"-v error -probesize 32 -f rawvideo -pix_fmt yuv420p -s {clock_source.WIDTH}x{clock_source.HEIGHT} "
                 f"-r {frame_rate} -i - -f lavfi -i sine=r=48000 -c:v libx264 -preset ultrafast -tune zerolatency "
                 f"-threads 1 -g {2 * frame_rate} -b:v 3800k -maxrate 3800k -bufsize 500k -c:a {audio_codec} "
                 f"-f mpegts -muxdelay 0 -pes_payload_size 0 -flush_packets 1 udp://{INPUT_ADDRESS}?pkt_size=1316")
    sandbox.start_process(servers, ["ffmpeg", *arguments.split()], stdin=source.popen.stdout)


def start_braidcast(arguments: argparse.Namespace, sandbox: Sandbox, servers: Namespace,
                    viewer: Namespace) -> tuple[str, Callable[[int], None]]:
    """Returns the page's URL, and a function that kills a seeder and restarts the one before."""
    executable, keys, site = get_braidcast_path(arguments), sandbox.directory / "keys", sandbox.directory / "site"
    publisher = f"{SERVER_HOST}:{PUBLISHER_PORT}"
    endpoints = [f"{SERVER_HOST}:{FIRST_SEEDER_PORT + index}" for index in range(SEEDER_COUNT)]

    def start_seeder(index: int) -> Process:
        return sandbox.start_process(servers, [executable, "seed", *format_options(
            key=keys / "seeder.key", publisher=publisher, listen=endpoints[index], upload_cap_mbps=100, threads=1)])

    def kill_seeder(kill_index: int) -> None:
        if kill_index > 0:
            seeders[(kill_index - 1) % SEEDER_COUNT] = start_seeder((kill_index - 1) % SEEDER_COUNT)
        seeders[kill_index % SEEDER_COUNT].kill()

    run_command(executable, "keygen", keys)
    sandbox.start_process(servers, [executable, "publish", *format_options(
        key=keys / "publisher.key", listen=publisher, input=f"udp://{INPUT_ADDRESS}",
        segment_duration_ms=arguments.segment_duration_ms)])
    seeders = [start_seeder(index) for index in range(SEEDER_COUNT)]
    shutil.copytree(arguments.site_directory, site)
    (site / "braidcast.json").write_text(run_command(executable, "page-config", *format_options(
        key=keys / "seeder.key", seeders=",".join(endpoints), live_delay_ms=arguments.live_delay_ms)))
    sandbox.start_process(viewer, [sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", site, PAGE_PORT])
    return f"http://127.0.0.1:{PAGE_PORT}/#{(keys / 'viewer.token').read_text().strip()}", kill_seeder


def start_mediamtx(arguments: argparse.Namespace, sandbox: Sandbox, servers: Namespace, system: str) -> str:
    """Returns the URL of its page. The servers' TCP uses BBR, which suits lossy links best."""
    servers.set_parameters("net.ipv4.tcp_congestion_control=bbr")
    path = sandbox.directory / "mediamtx.yml"
    paths = {"live": {"source": f"udp+mpegts://{INPUT_ADDRESS}"}}
    path.write_text(json.dumps({"hlsAlwaysRemux": True, "paths": paths}))
    sandbox.start_process(servers, [arguments.mediamtx, path])
    return f"http://{SERVER_HOST}:{8888 if system == 'll-hls' else 8889}/live/"


def summarize_pictures(pictures: list[Picture], start_ms: float, end_ms: float) -> Row:
    times_ms = [start_ms, *(picture.display_time_ms for picture in pictures), end_ms]
    freezes_ms = [later - earlier for earlier, later in itertools.pairwise(times_ms) if later - earlier > MIN_FREEZE_MS]
    delays_ms = sorted(picture.delay_ms for picture in pictures)
    delays = {"median delay, ms": round(statistics.median(delays_ms)),
              "p99, ms": round(delays_ms[len(delays_ms) * 99 // 100])} if pictures else {}
    return {**delays, "freezes": len(freezes_ms), "frozen": f"{sum(freezes_ms) / (end_ms - start_ms):.2%}",
            "pictures a second": round(len(pictures) * 1000 / (end_ms - start_ms), 1)}


def run_trial(arguments: argparse.Namespace, system: str, link_name: str, seed: int) -> Row:
    with Sandbox() as sandbox:
        servers, viewer = sandbox.create_namespace("servers"), sandbox.create_namespace("viewer")
        EmulatedLink(sandbox, servers, viewer, LINKS[link_name], seed)
        servers.configure_network(f"address add {SERVER_HOST}/32 dev tun0")
        viewer.configure_network(f"address add {VIEWER_HOST}/32 dev tun0")
        kill_seeder = None
        if system == "braidcast":
            url, kill_seeder = start_braidcast(arguments, sandbox, servers, viewer)
        else:
            url = start_mediamtx(arguments, sandbox, servers, system)
        sleep_for(2)
        start_encoder(sandbox, servers, "libopus" if system == "webrtc" else "aac")
        sleep_for(5)
        browser = Chromium(sandbox, viewer, url)
        sleep_for(arguments.warmup_s)
        browser.start_sampling()
        start_s, start_ms = time.monotonic(), time.time() * 1000
        for kill_index in range(round(arguments.duration_s / KILL_INTERVAL_S) if kill_seeder else 0):
            sleep_until(start_s + (kill_index + 0.25) * KILL_INTERVAL_S)
            assert kill_seeder is not None
            kill_seeder(kill_index)
        sleep_until(start_s + arguments.duration_s)
        end_ms = time.time() * 1000
        pictures = browser.read_pictures()
        counts = {name: browser.count_events(name) for name in ("played", "skipped")} if kill_seeder else {}
        sandbox.check_processes()
    return {"system": system, "link": LINKS[link_name].format_label(),
            **summarize_pictures(pictures, start_ms, end_ms), **counts}


def run_trials(arguments: argparse.Namespace) -> None:
    rows = []
    for seed, link_name, system in itertools.product(range(arguments.repeats), arguments.links, arguments.systems):
        rows.append(run_trial(arguments, system, link_name, seed + 1))
        print_progress(str(rows[-1]))
    write_results(arguments, {"Delay from the raw picture to the screen": rows})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS, help="systems to measure")
    parser.add_argument("--links", nargs="+", choices=LINKS, default=list(LINKS), help="links of the viewer")
    parser.add_argument("--segment-duration-ms", type=int, default=250, help="of Braidcast")
    parser.add_argument("--live-delay-ms", default="auto", help="of Braidcast")
    parser.add_argument("--site-directory", type=Path, default=REPOSITORY_DIRECTORY / "build-browser" / "site",
                        help="the result of `make browser`")
    parser.add_argument("--mediamtx", default="mediamtx", help="executable of MediaMTX, which conda-forge has")
    parser.add_argument("--warmup-s", type=float, default=40, help="from the page's load to the first sample")
    parser.add_argument("--duration-s", type=float, default=100, help="of the samples of each trial")
    parser.add_argument("--repeats", type=int, default=3, help="trials of each system on each link")
    run_benchmark(parser, run_trials)


if __name__ == "__main__":
    main()
