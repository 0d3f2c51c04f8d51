"""The WebAssembly viewer, in real browsers."""
import subprocess

import pytest

from browser_site import BROWSERS, start_relayed_seeder, start_seeders_behind_link
from players import start_nginx, start_server_viewer
from processes import REPOSITORY, allocate_address, run_braidcast, wait_until
from streams import assert_gaps_cover_skips
from test_failover import start_feed


def wait_for_status(browser, label):
    return wait_until(lambda: [event for event in browser.read_events("status")[-1:] if event["label"] == label],
                      f"the status {label!r}", 60)[0]


def assert_reports_match_publication(browser, publishers):
    """Returns the events, which cover the published media from the first to the last once and in order."""
    events = browser.read_events("played", "skipped")
    published = sorted((event["segment"], event["sha256"])
                       for each in publishers for event in each.read_events("published"))
    digests = list(dict.fromkeys(digest for _, digest in published))
    expected = digests[digests.index(events[0]["sha256"]):]
    assert len(expected) >= len(events)
    assert [event.get("sha256", digest) for event, digest in zip(events, expected)] == expected[:len(events)]
    assert_gaps_cover_skips(browser)
    return events


@pytest.mark.exclusive
@pytest.mark.parametrize("kind", BROWSERS)
def test_worst_link_skips_nothing_through_kills_a_takeover_and_a_hidden_tab(deployment, site, long_sample_path, kind):
    feed_addresses = [allocate_address(), allocate_address()]
    standby_address = allocate_address()
    publishers = f"{deployment.publisher_address},{standby_address}"
    seeders = start_seeders_behind_link(deployment, 7, "--publisher", publishers, loss=0.1, rtt_ms=300)
    primary = deployment.start_publisher(f"udp://{feed_addresses[0]}")
    primary.wait_for_log("publishing with")
    standby = deployment.start_publisher(f"udp://{feed_addresses[1]}", address=standby_address)
    standby.wait_for_log("on standby")
    start_feed(deployment, long_sample_path, feed_addresses)
    site.write_config(seeders[0].public_address)
    browser = site.start_browser(kind, hide_at=9, show_at=14)

    for _ in range(2):
        browser.wait_for_events("played", 3, timeout_s=60)
        rates = {each["address"]: each["receive_rate_kbps"] for each in browser.read_events("status")[-1]["senders"]}
        seeders.sort(key=lambda seeder: rates.get(seeder.public_address, 0))
        seeders.pop().kill()
    browser.wait_for_events("played", 2)
    primary.kill()
    browser.wait_for_events("played", 8)

    assert 4 <= len(wait_for_status(browser, "Live")["senders"]) <= 8
    events = assert_reports_match_publication(browser, [primary, standby])
    assert [event for event in events if event["event"] == "skipped"] == []
    assert events[-1]["segment"] > standby.read_events("published")[0]["segment"]
    assert sum(event["is_hidden"] for event in events) >= 3


@pytest.mark.parametrize("kind", BROWSERS)
def test_hidden_tab_follows_an_end_a_restart_of_the_pool_and_the_next_stream(
        deployment, site, sample_path, long_sample_path, kind):
    seeders = start_seeders_behind_link(deployment, 3, loss=0, rtt_ms=20)
    site.write_config(seeders[0].public_address)
    browser = site.start_browser(kind, hide_at=1, show_at=10)
    wait_for_status(browser, "Waiting")
    first_publisher = deployment.start_publisher(sample_path)
    assert wait_for_status(browser, "Ended")["is_hidden"]
    first_publisher.wait(60)
    for seeder in seeders:
        seeder.kill()
        seeder.wait()
    assert wait_for_status(browser, "No connection")["is_hidden"]
    for seeder in seeders:
        start_relayed_seeder(deployment, seeder.address, seeder.public_address)
    publisher = deployment.start_publisher(long_sample_path)
    wait_until(lambda: not wait_for_status(browser, "Live")["is_hidden"], "a picture in the visible tab", 60)
    published = {event["segment"]: event["sha256"] for event in publisher.read_events("published")}
    played = [event for event in browser.read_events("played") if event["segment"] in published]
    assert played[0]["is_hidden"]
    assert all(event["sha256"] == published[event["segment"]] for event in played)


@pytest.mark.parametrize("kind", BROWSERS)
def test_narrow_link_plays_until_the_token_expires(deployment, site, long_sample_path, kind):
    seeders = start_seeders_behind_link(deployment, 5, "--threads", 2, loss=0.01, rtt_ms=60, downlink_mbps=6)
    publisher = deployment.start_publisher(long_sample_path)
    site.write_config(seeders[0].public_address)
    token = run_braidcast("token", "--key", deployment.publisher_key_path, "--expires-in-s", 20, check=True).stdout
    browser = site.start_browser(kind, token.strip())

    browser.wait_for_events("played", 8)
    assert {event["event"] for event in assert_reports_match_publication(browser, [publisher])} == {"played"}
    assert wait_for_status(browser, "No access")["message"] == "This link has expired. Ask for a new one."


@pytest.mark.parametrize("kind", BROWSERS)
def test_sessions_recover_from_outages_and_from_restarts_of_all_seeders(deployment, site, long_sample_path, kind):
    seeders = start_seeders_behind_link(deployment, 5, loss=0.01, rtt_ms=40)
    publisher = deployment.start_publisher(long_sample_path)
    site.write_config(seeders[0].public_address)
    browser = site.start_browser(kind)
    browser.wait_for_events("played", 2, timeout_s=60)
    for seeder in seeders:
        seeder.kill()
        seeder.wait()
        start_relayed_seeder(deployment, seeder.address, seeder.public_address)
        browser.wait_for_events("played", 2, timeout_s=10)
    site.interrupt_link(2)
    browser.wait_for_events("played", 4, timeout_s=10)
    assert browser.read_events("skipped") == []

    site.interrupt_link(18)
    played = browser.wait_for_events("played", 2, timeout_s=10)
    published = {event["segment"]: event for event in publisher.read_events("published")}
    assert all(event["sha256"] == published[event["segment"]]["sha256"] for event in played)
    missing_count = played[-1]["segment"] - played[0]["segment"] + 1 - len(played)
    assert sum(event["duration_ms"] for event in browser.read_events("skipped")) == pytest.approx(
        1000 * missing_count, abs=100)


@pytest.mark.parametrize("kind", BROWSERS)
def test_bursts_that_arrive_at_once_lose_no_packet(deployment, site, publisher, kind):
    site.write_config(deployment.get_seeder_addresses())
    browser = site.start_browser(kind)
    browser.wait_for_events("played", 6, timeout_s=60)
    assert {event["event"] for event in assert_reports_match_publication(browser, [publisher])} == {"played"}
    assert max(sender["loss"] for sender in wait_for_status(browser, "Live")["senders"]) < 0.05


def test_browsers_without_webtransport_or_udp_say_so_or_play_hls(deployment, site, publisher):
    site.write_config(deployment.get_seeder_addresses())
    for kind in BROWSERS:
        browser = site.start_browser(kind, without_webtransport=True)
        assert "This browser cannot play" in wait_for_status(browser, "Unsupported")["message"]
        browser.kill()

    secret_path = deployment.directory / "cdn.secret"
    secret_path.write_text(32 * "a")
    origin_address, cdn_address = allocate_address(), allocate_address()
    start_server_viewer(deployment, "--cdn-origin", origin_address, "--cdn-secret-file", secret_path)
    start_nginx(deployment, f"server {{ listen {cdn_address}; location / {{ proxy_pass http://{origin_address}; "
                f"proxy_set_header X-Origin-Secret {32 * 'a'}; }} }}", f"http://{cdn_address}/")
    site.write_config(allocate_address(), "--hls-url", f"http://{cdn_address}/stream.m3u8")
    browsers = [site.start_browser("chromium"), site.start_browser("firefox", without_webtransport=True),
                site.start_browser("chromium", without_certificates=True)]
    for browser in browsers:
        assert wait_for_status(browser, "Live")["state"] == "hls"
        wait_until(lambda: browser.read_events("status")[-1]["frame_count"] > 25, "a second of pictures")


def test_page_plays_a_link_and_sends_its_token_to_no_server(deployment, site, publisher, browser):
    site.write_config(deployment.get_seeder_addresses())
    token = deployment.token_path.read_text().strip()
    browser.get(f"{site.url}#{token[:-5]}%E0")
    browser.wait_for_state("No access")
    assert "This link is not valid" in browser.read_texts("#message")[0]
    browser.get(f"{site.url}#{token}")
    browser.wait_for_state("Live")
    assert browser.read_video_property("videoWidth") == 128
    browser.find_element("id", "unmute").click()
    assert not browser.read_video_property("muted") and not browser.read_video_property("paused")
    requests = "".join(site.request_log)
    assert "viewer.wasm" in requests and token[20:40] not in requests


def test_many_webtransport_viewers_join_at_once(deployment, long_sample_path):
    deployment.start_seeders(4, "--upload-cap-mbps", 1000)
    deployment.start_publisher(long_sample_path).wait_for_events("published")
    result = run_braidcast("load", "--token-file", deployment.token_path, "--seeders", deployment.seeders[0].address,
                           "--webtransport", "--viewers", 100, "--duration-s", 8, "--max-skip-ratio", 0.1,
                           "--report", deployment.directory / "report.json")
    assert result.returncode == 0, result.stderr


def test_scripts_pass_their_unit_tests():
    result = subprocess.run(["node", "--test", *(REPOSITORY / "tests" / "browser").glob("*_test.js")],
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stdout
