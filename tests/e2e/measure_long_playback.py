"""Plays a match of 4 Mbit/s in browsers, with replays, pauses, switches and renewals on the way.

Usage: /usr/bin/python3 tests/e2e/measure_long_playback.py [DURATION_MIN [BROWSER...]]

Each minute it prints each browser's memory, and the faults of its picture and sound that no event explains.
The exit status is 1 after such a fault, or if the memory has grown. Firefox needs an audio device, or $PULSE_SERVER.
"""
import collections
import contextlib
import io
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import browser_site
from browser_site import BROWSERS, Site, start_websocket_seeder
from deployment import Deployment
from processes import allocate_address
from streams import FFMPEG
from test_named_streams import create_stream_key, publish_stream
from test_page_streams import issue_token_text

TOKEN_LIFETIME_S = 360
SETTLING_DURATION_MIN = 3
MAX_GROWTH_MB = 100
# The top of each picture has its index in 9 bits. The noise fills the bitrate, since the page discards filler data.
PICTURE_FILTER = ("color=gray:size=288x160:rate=25,noise=alls=90:allf=t,"
                  "geq=lum='if(lt(Y,16),255*mod(floor(N/pow(2,floor(X/32))),2),lum(X,Y))':cb=128:cr=128")


def measure_memory_mb(process_id):
    """Returns the proportional set size of a process and its descendants."""
    size_mb = 0
    with contextlib.suppress(OSError, TypeError):
        size_mb = int(re.search(r"Pss: +(\d+)", Path(f"/proc/{process_id}/smaps_rollup").read_text())[1]) / 1000
        for path in Path(f"/proc/{process_id}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                size_mb += sum(map(measure_memory_mb, path.read_text().split()))
    return size_mb


def start_matches(deployment, site):
    addresses = [allocate_address() for _ in range(5)]
    site.write_websocket_config([start_websocket_seeder(deployment, "--peers", addresses[0], address=address)
                                 for address in addresses])
    path = deployment.directory / "pictures.mp4"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", PICTURE_FILTER, "-frames:v", "512", "-pix_fmt", "yuv420p", "-preset",
                    "veryfast", "-g", "32", "-b:v", "3800k", "-maxrate", "3800k", "-bufsize", "1900k", path],
                   check=True)
    for name in "league/a", "league/b":
        input_url = f"udp://{allocate_address()}"
        publisher = publish_stream(deployment, create_stream_key(deployment, name)[0], input_url)
        deployment.start_process("encoder", [
            *FFMPEG, "-re", "-stream_loop", -1, "-i", path, "-f", "lavfi", "-i", "sine=sample_rate=48000", "-c:v",
            "copy", "-c:a", "aac", "-f", "mpegts", input_url])
        publisher.wait_for_events("published", 3)


def publish_next_token(deployment, site):
    token = issue_token_text(deployment, "--streams", "league", "--expires-in-s", TOKEN_LIFETIME_S)
    (site.directory / "next_token.txt").write_text(token)
    (site.directory / "next_token.txt").replace(site.directory / "token.txt")
    return token


def play_matches(deployment, site, duration_min, kinds):
    """Returns whether every browser has passed."""
    start_matches(deployment, site)
    (site.directory / "long_playback.html").symlink_to(Path(__file__).with_name("long_playback.html"))
    browser_site.CHROMIUM_FLAGS.append("autoplay-policy=no-user-gesture-required")
    browser_site.FIREFOX_PREFERENCES.update({"media.autoplay.default": 0, "media.autoplay.block-webaudio": False})
    token = publish_next_token(deployment, site)
    browsers = {kind: site.start_browser(kind, token, "long_playback.html") for kind in kinds}
    sizes_mb, printed_counts = collections.defaultdict(list), collections.Counter()
    for minute in range(1, duration_min + 1):
        time.sleep(60)
        publish_next_token(deployment, site)
        for kind, browser in browsers.items():
            sizes_mb[kind].append(measure_memory_mb(browser.pid))
            events = browser.read_events("fault", "error", "gap", "jump")[printed_counts[kind]:]
            printed_counts[kind] += len(events)
            print(f"{minute} min, {kind}: {sizes_mb[kind][-1]:.0f} MB", *events, sep="\n  ", file=sys.stderr)
    return all([check_browser(kind, browser, sizes_mb[kind]) for kind, browser in browsers.items()])


def check_browser(kind, browser, sizes_mb):
    settled = sizes_mb[SETTLING_DURATION_MIN - 1:] or sizes_mb
    count = max(1, len(settled) // 3)
    first_mb, last_mb = statistics.median(settled[:count]), statistics.median(settled[-count:])
    actions = browser.read_events("action")
    fault_count = len(browser.read_events("fault", "error"))
    renewal_count = sum(not event["error"] for event in browser.read_events("renewal"))
    print(f"{kind}: {first_mb:.0f} MB in the first third and {last_mb:.0f} MB in the last; {fault_count} faults, "
          f"{renewal_count} renewals, {dict(collections.Counter(event['action'] for event in actions))}",
          file=sys.stderr)
    has_run_throughout = bool(actions) and actions[-1]["time_s"] > 60 * len(sizes_mb) - 120
    return has_run_throughout and fault_count == 0 and last_mb < first_mb + MAX_GROWTH_MB


def main():
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
          contextlib.redirect_stdout(io.StringIO()), Deployment(Path(directory)) as deployment,
          Site(deployment) as site):
        has_passed = play_matches(deployment, site, int(sys.argv[1]) if sys.argv[1:] else 90, sys.argv[2:] or BROWSERS)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
