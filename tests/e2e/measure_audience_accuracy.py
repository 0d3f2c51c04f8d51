"""Compares `audience-report` and `status` with the viewers' own events, and exits with 1 if they differ by over 2%.

Usage: /usr/bin/python3 tests/e2e/measure_audience_accuracy.py

Three streams of 1 Mbit/s have keyframe intervals of 0.5, 2 and 4 s. Chromium uses WebTransport, and Firefox WebSocket.
One player never reads, and more viewers join than the pool admits. Then a seeder is killed and restarted, another is
paused, and so are three viewers. `status` is compared while the audience is steady, before and after those faults.
"""
from __future__ import annotations

import contextlib
import io
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from browser_site import Site, start_websocket_seeder
from deployment import Deployment
from processes import Process, run_braidcast, wait_until
from streams import make_encoder_command
from test_audience import make_report
from test_named_streams import create_stream_key, publish_stream
from tokens import issue_token

KEYFRAME_INTERVALS = {"": 12, "league/a": 50, "league/b": 100}  # In frames, by stream.
SEEDER_COUNT = 6
UPLOAD_CAP_MBPS = 12
VIEWER_COUNT = 75
MAX_ERROR_RATIO = 0.02
STATUS_SAMPLE_COUNT = 5
# The recorder destroys its player after this many status events, of which there are five a second.
BROWSER_STATUS_COUNT = 700


def start_seeder(deployment: Deployment, address: str | None = None) -> Process:
    peer_arguments = ["--peers", deployment.seeders[0].address] if deployment.seeders else []
    return start_websocket_seeder(deployment, "--upload-cap-mbps", UPLOAD_CAP_MBPS, *peer_arguments, "--session-log",
                                  deployment.directory / f"sessions{len(deployment.seeders)}", address=address)


def start_streams(deployment: Deployment) -> None:
    paths = {name: deployment.directory / f"clip{interval}.ts" for name, interval in KEYFRAME_INTERVALS.items()}
    rate_arguments = [word for option in ("-b:v", "-minrate", "-maxrate", "-bufsize") for word in (option, "800k")]
    for name, interval in KEYFRAME_INTERVALS.items():
        subprocess.run([*make_encoder_command(200, "128x72"), "-g", str(interval), "-sc_threshold", "0", "-aac_coder",
                        "fast", *rate_arguments, paths[name]], check=True)
    publishers = [publish_stream(deployment, create_stream_key(deployment, name)[0], path) if name
                  else deployment.start_publisher(path) for name, path in paths.items()]
    for publisher in publishers:
        publisher.wait_for_events("published", 3)


def count_received_segments(viewer: Process) -> int:
    """A viewer that waits for room in the pool skips too, and is no viewer for `status`."""
    return sum(event.get("reason", "player_stalled") == "player_stalled"
               for event in viewer.read_events("played", "skipped"))


def compare_status(deployment: Deployment, token_path: Path, viewers: list[Process]) -> tuple[int, int]:
    segment_counts = list(map(count_received_segments, viewers))
    result = run_braidcast("status", "--token-file", token_path, "--seeders", deployment.get_seeder_addresses(),
                           "--json", check=True)
    status = json.loads(result.stdout)
    return (sum(stream["viewers"] for stream in status["streams"]),
            sum(count_received_segments(viewer) > count for viewer, count in zip(viewers, segment_counts)))


def inject_faults(deployment: Deployment, viewers: list[Process]) -> None:
    killed_seeder, paused_seeder = deployment.seeders[1:3]
    killed_seeder.kill()
    time.sleep(8)
    start_seeder(deployment, killed_seeder.address)
    time.sleep(8)
    for processes in ([paused_seeder], viewers[:3]):
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(7)
        for process in processes:
            process.send_signal(signal.SIGCONT)


def compare_report(report: dict, viewers: list[Process]) -> dict[str, tuple[float, float]]:
    events = [viewer.read_events("played", "skipped") for viewer in viewers]
    skips = [event for viewer_events in events for event in viewer_events if event["event"] == "skipped"]
    return {"sessions": (report["sessions"], len(viewers)),
            "played_segments": (report["played_segments"], sum(map(len, events)) - len(skips)),
            "skipped_segments": (report["skipped_segments"], len(skips)),
            "skipped_ms": (report["skipped_ms"], sum(event["duration_ms"] for event in skips))}


def measure_figures(deployment: Deployment, site: Site) -> dict[str, tuple[float, float]]:
    """Returns each figure as reported, and as the viewers' events give it."""
    site.write_websocket_config([start_seeder(deployment) for _ in range(SEEDER_COUNT)])
    start_streams(deployment)
    operator_token_path = deployment.directory / "operator.token"
    run_braidcast("token", "--key", deployment.publisher_key_path, "--streams", "*", "--operator", "--output",
                  operator_token_path, check=True)
    calls = json.dumps([[BROWSER_STATUS_COUNT, "destroy", None]])
    browsers = {"webtransport": site.start_browser("chromium", calls=calls),
                "websocket": site.start_browser("firefox", calls=calls, without_webtransport=1)}
    for browser in browsers.values():
        browser.wait_for_events("played", timeout_s=60)
    os.mkfifo(deployment.directory / "player")
    with open(deployment.directory / "player", "r+b", buffering=0):
        viewers = [deployment.start_viewer("--output", deployment.directory / "player")]
        for index in range(1, VIEWER_COUNT):
            name = list(KEYFRAME_INTERVALS)[index % len(KEYFRAME_INTERVALS)]
            token_path = issue_token(deployment, f"fan{index}.token", *["--streams", name] * bool(name))
            viewers.append(deployment.start_viewer("--token-file", token_path, *["--stream", name] * bool(name)))
            time.sleep(0.2)
        time.sleep(15)
        all_viewers = [*viewers, *browsers.values()]
        figures = {f"status before the faults, {index}": compare_status(deployment, operator_token_path, all_viewers)
                   for index in range(STATUS_SAMPLE_COUNT)}
        inject_faults(deployment, viewers[1:])
        time.sleep(20)
        figures |= {f"status after the faults, {index}": compare_status(deployment, operator_token_path, all_viewers)
                    for index in range(STATUS_SAMPLE_COUNT)}
        for browser in browsers.values():
            wait_until(lambda: time.time() - browser.events_path.stat().st_mtime > 3, "a destroyed player", 120)
        for processes in (viewers, deployment.seeders):
            for process in processes:
                process.terminate()
            for process in processes:
                process.wait(30)
    report = make_report(deployment.directory)
    figures["sessions_without_playback"] = (report["sessions_without_playback"],
                                            sum(not viewer.read_events("played") for viewer in all_viewers))
    figures |= compare_report(report, all_viewers)
    for transport, browser in browsers.items():
        figures |= {f"{transport} {name}": pair
                    for name, pair in compare_report(report["transports"][transport], [browser]).items()}
    return figures


def main() -> None:
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
          contextlib.redirect_stdout(io.StringIO()), Deployment(Path(directory)) as deployment,
          Site(deployment) as site):
        figures = measure_figures(deployment, site)
        site.shutdown()
    are_accurate = [abs(reported - actual) <= MAX_ERROR_RATIO * actual for reported, actual in figures.values()]
    for (name, (reported, actual)), is_accurate in zip(figures.items(), are_accurate):
        print(f"{name}: {reported} reported, {actual} by the events{'' if is_accurate else ': DIFFERS'}")
    sys.exit(0 if all(are_accurate) else 1)


if __name__ == "__main__":
    main()
