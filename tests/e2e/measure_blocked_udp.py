"""Measures the fan's page with and without UDP: the time until motion, the delay, and the cost of a loss and a return.

Usage: unshare --net --map-root-user /usr/bin/python3 tests/e2e/measure_blocked_udp.py [BROWSER [VISIT_COUNT [RTT_MS]]]

A firewall rule in that network namespace drops the browser's UDP. The stream has 4 Mbit/s and a keyframe every 2 s,
and the link 50 Mbit/s. The browser is already running, and has none of the page's files in its cache. A request to the
web server takes one round trip, whatever its size. Motion is the second picture that the browser presents.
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
from test_page_transports import wait_for_transport

PHASE_SEGMENT_COUNT = 12
# Opens the page in a frame, under a new path each time.
VISITOR_PAGE = """<!doctype html><body><script type="module">
  const waitForMs = (duration) => new Promise((resolve) => setTimeout(resolve, duration));
  for (let index = 0; ; ++index) {
    await waitForMs((index ? 300 : 3000) + 2000 * Math.random());
    const frame = Object.assign(document.body.appendChild(document.createElement('iframe')), { height: 600 });
    const startTime = performance.now();
    frame.src = `${index}/${location.hash}`;
    while (!frame.contentDocument.querySelector('video')) await waitForMs(2);
    const video = frame.contentDocument.querySelector('video');
    for (let count = 0; count < 2; count = video.paused ? 1 : count + 1) {
      await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
    }
    const body = JSON.stringify({ event: 'visit', motion_ms: performance.now() - startTime });
    await fetch(new URLSearchParams(location.search).get('name'), { method: 'POST', body });
    frame.remove();
  }
</script>"""


def set_firewall(seeders, has_udp):
    """The servers use the same ports, and only QUIC has a first byte of 0x40 or more."""
    ports = ", ".join(seeder.public_address.split(":")[1] for seeder in seeders)
    rules = "".join(f"udp {field} {{ {ports} }} @th,64,8 >= 0x40 drop;" for field in ("sport", "dport") if not has_udp)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        f"table ip page\nflush table ip page\n"
        f"table ip page {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"))


def measure_motion(site, kind, visit_count):
    browser = site.start_browser(kind, page="visitor.html")
    visits = browser.wait_for_events("visit", visit_count, timeout_s=30 + 15 * visit_count)
    browser.kill()
    times = sorted(round(visit["motion_ms"]) for visit in visits)
    return f"motion after a median of {statistics.median(times):.0f} ms, of {times}"


def measure_phase(browser, transport):
    """The phase lasts until the page has played PHASE_SEGMENT_COUNT segments over `transport`."""
    start_count = len(browser.read_events("skipped"))
    wait_for_transport(browser, transport)
    browser.wait_for_events("played", PHASE_SEGMENT_COUNT)
    delay_s = statistics.median(status["delay_s"] for status in browser.read_events("status")[-10:])
    return f"{len(browser.read_events('skipped')) - start_count} segments skipped, then a delay of {delay_s:.3f} s"


def measure_page(deployment, site, kind="chromium", visit_count=12, rtt_ms=30):
    """Yields a line for each measurement."""
    visit_count = int(visit_count)
    path = deployment.directory / "sample.ts"
    subprocess.run([*make_encoder_command(150 + 10 * visit_count, "320x180"), "-g", "50", path], check=True)
    seeders = start_seeders_behind_link(deployment, 8, "--upload-cap-mbps", 400, rtt_ms=rtt_ms)
    deployment.start_publisher(path).wait_for_events("published", 3)
    site.write_websocket_config(seeders)
    site.response_delay_s = float(rtt_ms) / 1000
    (site.directory / "visitor.html").write_text(VISITOR_PAGE)
    for index in range(visit_count):
        (site.directory / str(index)).symlink_to(".")
    for has_udp in True, False:
        set_firewall(seeders, has_udp)
        yield f"{'with' if has_udp else 'without'} UDP: {measure_motion(site, kind, visit_count)}"
    browser = site.start_browser(kind)
    for name, has_udp in ("start without UDP", False), ("return", True), ("loss", False), ("return", True):
        set_firewall(seeders, has_udp)
        yield f"{name}: {measure_phase(browser, 'webtransport' if has_udp else 'websocket')}"


def main():
    if subprocess.check_output(["ip", "link", "show", "up"]):
        sys.exit("an interface is up; expected a new network namespace, as `unshare --net` makes")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with (tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory,
          contextlib.redirect_stdout(io.StringIO()), Deployment(Path(directory)) as deployment,
          Site(deployment) as site):
        for line in measure_page(deployment, site, *sys.argv[1:]):
            print(line, file=sys.__stdout__, flush=True)


if __name__ == "__main__":
    main()
