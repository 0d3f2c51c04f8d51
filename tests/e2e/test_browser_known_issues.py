"""Expected failures of the browser viewer. docs/known-issues.md describes them."""
import time

import pytest

from browser_site import start_seeders_behind_link
from processes import allocate_address

WATCH_RESUMPTION_TIME_S = 2.3  # The longest in journal/bugs/browser-returns-late-after-link-outage.md.


def require_playback(browser, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not browser.read_events("played") and time.monotonic() < deadline:
        time.sleep(0.1)
    if not browser.read_events("played"):
        pytest.fail(f"no played event within {timeout_s} s")


@pytest.mark.xfail(reason="Chromium permits 12 failed handshakes in 30 s, and the order is random", strict=False,
                   raises=pytest.fail.Exception)
def test_chromium_finds_the_only_live_seeder_of_sixty(deployment, site, publisher):
    site.write_config(",".join([deployment.seeders[0].address, *(allocate_address() for _ in range(59))]))
    browser = site.start_browser("chromium")
    browser.wait_for_events("status", timeout_s=60)
    require_playback(browser, 20)


@pytest.mark.xfail(reason="Chromium's handshakes are about as far apart as the outage is long", strict=False,
                   raises=pytest.fail.Exception)
def test_chromium_returns_soon_after_a_long_outage_of_all_seeders(deployment, site, long_sample_path):
    addresses = [allocate_address() for _ in range(4)]
    site.write_config(",".join(addresses))
    browser = site.start_browser("chromium")
    browser.wait_for_events("status", 175, timeout_s=120)
    for address in addresses:
        deployment.start_seeder(address=address)
    deployment.start_publisher(long_sample_path).wait_for_events("published")
    require_playback(browser, 6)


@pytest.mark.xfail(reason="a new session takes three more round trips", raises=pytest.fail.Exception, strict=False)
def test_chromium_resumes_as_soon_as_watch_after_a_long_outage_of_the_worst_link(deployment, site, long_sample_path):
    seeders = start_seeders_behind_link(deployment, 5, loss=0.1, rtt_ms=300)
    deployment.start_publisher(long_sample_path)
    site.write_config(",".join(seeder.public_address for seeder in seeders))
    browser = site.start_browser("chromium")
    browser.wait_for_events("played", 3, timeout_s=60)
    site.response_delay_s = 0.3
    site.interrupt_link(24)
    return_time = time.monotonic()
    browser.wait_for_events("played")
    if (delay_s := time.monotonic() - return_time) > WATCH_RESUMPTION_TIME_S:
        pytest.fail(f"played after {delay_s:.1f} s; expected at most {WATCH_RESUMPTION_TIME_S} s")
