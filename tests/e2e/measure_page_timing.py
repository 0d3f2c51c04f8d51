"""Measures how soon the fan's page moves after a navigation and a switch, its delay, and how far two fans are apart.

Usage: /usr/bin/python3 tests/e2e/measure_page_timing.py [VISIT_COUNT [BROWSER [RTT_MS [SIZE]]]]

Two streams of 4 Mbit/s have a keyframe every 2 s. The browser is already running, and has none of the page's files
in its cache. The link has 50 Mbit/s. A request to the web server takes one round trip, whatever its size. Motion is the
second picture that the browser presents. The delay is from the publisher's input to a picture's presentation, from 10 s
after a fan's start.
"""
import contextlib
import io
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from browser_site import Site, start_seeders_behind_link
from deployment import Deployment
from streams import make_encoder_command
from test_named_streams import create_stream_key, publish_stream
from test_page_streams import issue_token_text

STEADY_DURATION_S = 40
# Opens the page in frames, under a new path each time.
VISITOR_PAGE = """<!doctype html><body><script type="module">
  import { BraidcastPlayer } from './braidcast.js';
  import { postInOrder } from './ordered_post.js';
  const query = new URLSearchParams(location.search);
  const waitForMs = (duration) => new Promise((resolve) => setTimeout(resolve, duration));
  const postEvent = (event) => postInOrder(query.get('name'), JSON.stringify(event));
  const waitForFrame = (video) => new Promise(
    (resolve) => video.requestVideoFrameCallback((_, frame) => resolve(frame)));
  const appendElement = (name, values) => (
    Object.assign(document.body.appendChild(document.createElement(name)), values));
  // Also returns the longest time without a new picture in the next 2 s.
  async function measureMotion(video, startTime) {
    for (let count = 0; count < 2;) count = (await waitForFrame(video), video.paused ? 1 : count + 1);
    const motionTime = performance.now();
    let freeze = 0;
    for (let time = motionTime; time < motionTime + 2000; time = performance.now()) {
      await waitForFrame(video);
      freeze = Math.max(freeze, performance.now() - time);
    }
    return [motionTime - startTime, freeze];
  }
  for (let index = 0; index < Number(query.get('visit_count')); ++index) {
    await waitForMs((index ? 300 : 3000) + 2000 * Math.random());
    const frame = appendElement('iframe', { width: 700, height: 600 });
    const startTime = performance.now();
    frame.src = `${index}/?stream=league/a${location.hash}`;
    while (!frame.contentDocument.querySelector('video')) await waitForMs(2);
    const video = frame.contentDocument.querySelector('video');
    const [navigation, navigation_freeze] = await measureMotion(video, startTime);
    await waitForMs(2000 * Math.random());
    const switchTime = performance.now();
    frame.contentDocument.querySelector('#streams').lastChild.click();
    const [change, switch_freeze] = await measureMotion(video, switchTime);
    postEvent({ event: 'visit', navigation, navigation_freeze, switch: change, switch_freeze });
    frame.remove();
  }
  const config = await (await fetch('braidcast.json')).json();
  await Promise.all([0, 1, 2].map(async (index) => {
    await waitForMs(1700 * index);
    const video = appendElement('video', { muted: true, width: 200 });
    const player = new BraidcastPlayer(video, { token: location.hash.slice(1), config, stream: 'league/a' });
    await waitForMs(10_000);
    const fan = { event: 'fan', delays: [], rate_change_count: 0 };
    video.onratechange = () => ++fan.rate_change_count;
    player.addEventListener('programtime', async ({ detail }) => {
      const { mediaTime, expectedDisplayTime } = await waitForFrame(video);
      const displayTime = Date.now() + expectedDisplayTime - performance.now();
      fan.delays.push(displayTime - detail.program_time_ms - 1000 * (mediaTime - detail.position_s));
    });
    await waitForMs(Number(query.get('steady_duration_ms')));
    postEvent(fan);
  }));
</script>"""


def measure_timing(deployment, site, visit_count=20, kind="chromium", rtt_ms=30, size="640x360"):
    """Returns the events of the visits, and those of three fans who watch at once."""
    visit_count = int(visit_count)
    duration_s = 10 * visit_count + STEADY_DURATION_S + 50
    path = deployment.directory / "sample.ts"
    subprocess.run([*make_encoder_command(duration_s, size), "-g", "50", path], check=True)
    seeders = start_seeders_behind_link(deployment, 6, "--upload-cap-mbps", 400, rtt_ms=rtt_ms, has_peers=True)
    for name in "league/a", "league/b":
        publish_stream(deployment, create_stream_key(deployment, name)[0], path).wait_for_events("published", 3)
    site.write_websocket_config(seeders)
    site.response_delay_s = float(rtt_ms) / 1000
    (site.directory / "visitor.html").write_text(VISITOR_PAGE)
    for index in range(visit_count):
        (site.directory / str(index)).symlink_to(".")
    browser = site.start_browser(kind, issue_token_text(deployment, "--streams", "league"), "visitor.html",
                                 visit_count=visit_count, steady_duration_ms=1000 * STEADY_DURATION_S)
    fans = browser.wait_for_events("fan", 3, timeout_s=duration_s)
    return browser.read_events("visit"), fans


def main():
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
          contextlib.redirect_stdout(io.StringIO()), Deployment(Path(directory)) as deployment,
          Site(deployment) as site):
        visits, fans = measure_timing(deployment, site, *sys.argv[1:])
    for name in "navigation", "navigation_freeze", "switch", "switch_freeze":
        times = sorted(round(visit[name]) for visit in visits)
        print(f"{name}: median {statistics.median(times):.0f} ms of {times}")
    for fan in fans:
        print(f"delay: median {statistics.median(fan['delays']):.0f} ms, from {min(fan['delays']):.0f} to "
              f"{max(fan['delays']):.0f} ms; {fan['rate_change_count']} changes of the rate in {STEADY_DURATION_S} s")


if __name__ == "__main__":
    main()
