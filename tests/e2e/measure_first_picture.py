"""Measures the time from opening a fan's link to the first picture and to playback, with and without UDP.

Usage: /usr/bin/python3 tests/e2e/measure_first_picture.py [VISIT_COUNT [RTT_MS [LOSS]]]

The browser is already running, and has none of the page's files in its cache. The link has 50 Mbit/s. A request to
the web server takes one round trip, whatever its size. Visits begin at random phases of the segments.
"""
import contextlib
import io
import itertools
import signal
import statistics
import sys
import tempfile
from pathlib import Path

from browser_site import BROWSERS, Site, start_seeders_behind_link
from deployment import Deployment
from streams import encode_sample

# Opens the page in a frame, under a new path each time.
VISITOR_PAGE = """<!doctype html><body><script type="module">
  const waitForMs = (duration) => new Promise((resolve) => setTimeout(resolve, duration));
  for (let index = 0; ; ++index) {
    await waitForMs((index ? 300 : 3000) + 1000 * Math.random());
    const frame = document.body.appendChild(document.createElement('iframe'));
    const startTime = performance.now();
    frame.src = `${index}/${location.hash}`;
    const measureUntil = async (condition) => {
      while (!condition(frame.contentDocument.querySelector('video'))) await waitForMs(5);
      return performance.now() - startTime;
    };
    const visit = {
      event: 'visit',
      picture: await measureUntil((video) => video?.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA),
      playback: await measureUntil(({ played }) => played.length > 0 && played.end(0) > played.start(0)),
    };
    await fetch(new URLSearchParams(location.search).get('name'), { method: 'POST', body: JSON.stringify(visit) });
    frame.remove();
  }
</script>"""


def measure_visits(deployment, site, visit_count=30, rtt_ms=30, loss=0):
    """Returns the events of the visits, by browser."""
    visit_count = int(visit_count)
    path = encode_sample(deployment.directory / "sample.ts", 90 + (16 + rtt_ms / 7) * visit_count)
    seeders = start_seeders_behind_link(deployment, 8, "--upload-cap-mbps", 400, loss=loss, rtt_ms=rtt_ms)
    deployment.start_publisher(path).wait_for_events("published", 3)
    site.write_websocket_config(seeders)
    site.response_delay_s = rtt_ms / 1000
    (site.directory / "visitor.html").write_text(VISITOR_PAGE)
    for index in range(visit_count):
        (site.directory / str(index)).symlink_to(".")
    visits = {}
    for has_udp, kind in itertools.product((True, False), BROWSERS):
        deployment.link.send_signal(signal.SIGUSR2 if has_udp else signal.SIGHUP)
        browser = site.start_browser(kind, page="visitor.html")
        name = kind if has_udp else f"{kind} without UDP"
        visits[name] = browser.wait_for_events("visit", visit_count, timeout_s=30 + 15 * visit_count)
        browser.kill()
    return visits


def main():
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
          contextlib.redirect_stdout(io.StringIO()), Deployment(Path(directory)) as deployment,
          Site(deployment) as site):
        visits = measure_visits(deployment, site, *map(float, sys.argv[1:]))
    for kind, events in visits.items():
        for name in ("picture", "playback"):
            times = sorted(event[name] for event in events)
            print(f"{kind}, {name}: minimum {times[0]:.0f} ms, median {statistics.median(times):.0f} ms, "
                  f"maximum {times[-1]:.0f} ms; {sum(time > 1500 for time in times)} of {len(times)} above 1,500 ms")


if __name__ == "__main__":
    main()
