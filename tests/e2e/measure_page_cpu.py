"""Measures the CPU time of all of Chromium's processes while it plays the fan's page, and plain hls.js beside it.

Usage: /usr/bin/python3 tests/e2e/measure_page_cpu.py [DURATION_S [OTHER_SITE_DIRECTORY...]]

The stream has 4 Mbit/s at 320x180, so that decoding hides little. All browsers run at the same time, and show
a picture of the same size.
"""
import collections
import contextlib
import io
import re
import sys
import tempfile
import time
from pathlib import Path

from browser_site import Site, start_websocket_seeder
from deployment import Deployment
from streams import FFMPEG, encode_sample
from test_cdn_origin import read_hls_js

SETTLING_DURATION_S = 20
HLS_PAGE = """<!doctype html><link rel="stylesheet" href="style.css"><link rel="stylesheet" href="page.css">
<main id="player"><div id="screen"><video muted autoplay></video></div></main>
<script src="hls.light.min.js"></script><script>
  const hls = new Hls();
  hls.loadSource('stream.m3u8');
  hls.attachMedia(document.querySelector('video'));
</script>"""
REPORT_SCRIPT = """<script>setInterval(() => fetch('/' + new URLSearchParams(location.search).get('name'), {
  method: 'POST',
  body: `{"event":"frames","count":${document.querySelector('video').getVideoPlaybackQuality().totalVideoFrames}}`,
}), 5000);</script>"""


def read_thread_times(process_id):
    """Returns seconds by thread name, with those of all descendants."""
    times = collections.Counter()
    for task in Path(f"/proc/{process_id}/task").glob("*"):
        with contextlib.suppress(OSError):
            name = re.sub(r"\d+$", "", (task / "comm").read_text().strip())
            times[name, task.name] += int((task / "schedstat").read_text().split()[0]) / 1e9
            for child_id in (task / "children").read_text().split():
                times += read_thread_times(child_id)
    return times


def measure_pages(deployment, site, duration_s, other_directories):
    """Returns a line for each page."""
    path = encode_sample(deployment.directory / "sample.ts", duration_s + SETTLING_DURATION_S + 20, size="320x180")
    seeders = [start_websocket_seeder(deployment) for _ in range(6)]
    deployment.start_process("packager", [*FFMPEG, "-re", "-i", path, "-c", "copy", "-hls_time", 2, "-hls_flags",
                                          "temp_file", site.directory / "stream.m3u8"])
    deployment.start_publisher(path).wait_for_events("published", 7)
    site.write_websocket_config(seeders)
    (site.directory / "hls.light.min.js").write_text(read_hls_js())
    index = (site.directory / "index.html").read_text()
    pages = {"hls.js": HLS_PAGE, "webtransport": index, "websocket": index}
    for directory in other_directories:
        (site.directory / directory.name).mkdir()
        for source in (*directory.iterdir(), site.directory / "braidcast.json"):
            (site.directory / directory.name / source.name).symlink_to(source.resolve())
        pages[f"{directory.name}/page"] = (directory / "index.html").read_text()
    browsers = {}
    for name, page in pages.items():
        (site.directory / f"{name}.html").write_text(page + REPORT_SCRIPT)
        browsers[name] = site.start_browser("chromium", page=f"{name}.html", transport=name)
    time.sleep(SETTLING_DURATION_S)
    start_times = {name: read_thread_times(browser.pid) for name, browser in browsers.items()}
    time.sleep(duration_s)
    lines = []
    for name, browser in browsers.items():
        shares = collections.Counter()
        for (thread_name, _), time_s in (read_thread_times(browser.pid) - start_times[name]).items():
            shares[thread_name] += 100 * time_s / duration_s
        counts = [event["count"] for event in browser.read_events("frames")[-(duration_s // 5):]]
        frame_rate = (counts[-1] - counts[0]) / 5 / (len(counts) - 1)
        lines.append(f"{name}: {shares.total():.1f}% of a core at {frame_rate:.0f} frames/s; "
                     + ", ".join(f"{thread_name} {share:.1f}" for thread_name, share in shares.most_common(8)))
    return lines


def main():
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
          contextlib.redirect_stdout(io.StringIO()), Deployment(Path(directory)) as deployment,
          Site(deployment) as site):
        lines = measure_pages(deployment, site, int(sys.argv[1]) if sys.argv[1:] else 40, map(Path, sys.argv[2:]))
    print("\n".join(lines))


if __name__ == "__main__":
    main()
