"""The page moves between WebTransport, WebSocket and HLS."""
import signal

import pytest

from browser_site import BROWSERS, start_seeders_behind_link, start_websocket_seeder
from processes import allocate_address, run_braidcast, wait_until
from test_browser_known_issues import require_playback
from test_browser_viewer import assert_reports_match_publication, wait_for_status
from test_page_states import start_hls_stream


def wait_for_transport(browser, transport):
    """Returns the first status with a moving picture and only senders of `transport`."""
    def uses_transport(status):
        is_websocket = {sender["address"].startswith("ws") for sender in status["senders"]}
        return (status["label"], status.get("transport")) == ("Live", transport) and (
            transport == "hls" or len(status["senders"]) >= 4 and is_websocket == {transport == "websocket"})

    return wait_until(lambda: list(filter(uses_transport, browser.read_events("status")[-1:])), transport, 60)[0]


@pytest.mark.parametrize("kind", BROWSERS)
def test_without_udp_it_skips_nothing_through_a_kill_and_a_pause(deployment, site, long_sample_path, kind):
    seeders = start_seeders_behind_link(deployment, 7)
    deployment.link.send_signal(signal.SIGHUP)
    publisher = deployment.start_publisher(long_sample_path)
    site.write_websocket_config(seeders[:1])
    browser = site.start_browser(kind)
    for signal_number in signal.SIGKILL, signal.SIGSTOP:
        senders = wait_for_transport(browser, "websocket")["senders"]
        url = max(senders, key=lambda sender: sender["receive_rate_kbps"])["address"]
        next(seeder for seeder in seeders if seeder.websocket_url == url).send_signal(signal_number)
        browser.wait_for_events("played", 6)
    assert {event["event"] for event in assert_reports_match_publication(browser, [publisher])} == {"played"}


@pytest.mark.parametrize("kind", BROWSERS)
def test_loss_and_return_of_udp_cost_no_segment_after_the_join(deployment, site, long_sample_path, kind):
    site.write_websocket_config(start_seeders_behind_link(deployment, 6))
    publisher = deployment.start_publisher(long_sample_path)
    browser = site.start_browser(kind)
    wait_for_transport(browser, "webtransport")
    skip_counts = []
    for signal_number, transport in ((signal.SIGHUP, "websocket"), (signal.SIGUSR2, "webtransport"),
                                     (signal.SIGHUP, "websocket")):
        deployment.link.send_signal(signal_number)
        wait_for_transport(browser, transport)
        browser.wait_for_events("played", 5)
        skip_counts.append(len(browser.read_events("skipped")))
    assert_reports_match_publication(browser, [publisher])
    # At the first loss, the page has just joined, and may lack a segment that is due before a WebSocket opens.
    assert skip_counts[0] == skip_counts[-1] <= 2
    if skip_counts[0] > 0:
        pytest.xfail(f"the loss of UDP just after the join cost {skip_counts[0]} segments")


def test_it_moves_to_hls_during_a_match_and_reports_that_time_on_its_return(deployment, site, long_sample_path):
    site.write_websocket_config(start_seeders_behind_link(deployment, 5), "--hls-url", site.url + "stream.m3u8")
    deployment.start_publisher(long_sample_path)
    start_hls_stream(site, long_sample_path, 0)
    browser = site.start_browser("chromium")
    browser.wait_for_events("played", 2, timeout_s=60)
    deployment.link.send_signal(signal.SIGUSR1)
    wait_for_transport(browser, "hls")
    played = browser.read_events("played")
    deployment.link.send_signal(signal.SIGUSR2)
    next_segment = browser.wait_for_events("played", 2)[len(played)]["segment"]
    assert wait_for_status(browser, "Live")["state"] == "playing"
    missing_duration_ms = pytest.approx(1000 * (next_segment - played[-1]["segment"] - 1), abs=100)
    assert [(gap["segment"], gap["min_duration_ms"], gap["max_duration_ms"]) for gap in browser.read_events("gap")] == [
        (next_segment, missing_duration_ms, missing_duration_ms)]


def test_chromium_finds_the_only_live_seeder_of_sixty(deployment, site, publisher):
    addresses = [start_websocket_seeder(deployment).address, *(allocate_address() for _ in range(59))]
    site.write_config(",".join(addresses), "--websocket-urls", ",".join(f"ws://{each}" for each in addresses))
    browser = site.start_browser("chromium")
    browser.wait_for_events("status", timeout_s=60)
    require_playback(browser, 20)


def test_chromium_returns_soon_after_a_long_outage_of_all_seeders(deployment, site, long_sample_path):
    addresses = [allocate_address() for _ in range(4)]
    site.write_config(",".join(addresses), "--websocket-urls", ",".join(f"ws://{each}" for each in addresses))
    browser = site.start_browser("chromium")
    browser.wait_for_events("status", 175, timeout_s=120)
    for address in addresses:
        start_websocket_seeder(deployment, address=address)
    deployment.start_publisher(long_sample_path).wait_for_events("published")
    require_playback(browser, 6)


@pytest.mark.parametrize("url, cause", [("https://s1.example", "expected wss://"), ("wss://s1.example:6000", "block")])
def test_page_config_refuses_a_url_that_no_browser_can_use(deployment, url, cause):
    result = run_braidcast("page-config", "--key", deployment.seeder_key_path, "--seeders", "127.0.0.1:7100",
                           "--websocket-urls", url)
    assert result.returncode != 0 and url in result.stderr and cause in result.stderr and not result.stdout
