"""A fan replays, chooses a commentary and captions, and renews the ticket, on a phone and by keyboard."""
import re

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.support.select import Select

from broadcast_clip import CUE_INTERVAL_S, write_broadcast_clip
from browser_site import SiteHandler
from processes import wait_until
from test_page_states import EMBED_SCRIPT, RECORD_LABELS_SCRIPT, measure_audio_rate
from test_page_streams import issue_token_text

LIST_BAD_CONTROLS_SCRIPT = """
    return [...document.querySelectorAll('button, select, input')].filter((element) => {
      const { width, height, left, right } = element.getBoundingClientRect();
      return width > 0 && (Math.min(width, height) < 44 || left < 0 || right > 390 || element.scrollWidth > width);
    }).map((element) => element.id);"""
READ_CAPTION_SCRIPT = """
    const video = document.querySelector('video');
    const track = [...video.textTracks].find(({ mode }) => mode === 'showing');
    return track?.activeCues[0]?.getCueAsHTML().textContent;"""


@pytest.fixture(scope="module")
def clip_path(tmp_path_factory):
    return write_broadcast_clip(tmp_path_factory.mktemp("clip") / "clip.ts", 90)


@pytest.fixture
def match_publisher(deployment, site, clip_path):
    deployment.start_seeders(4)
    site.write_config(deployment.get_seeder_addresses())
    publisher = deployment.start_publisher(clip_path)
    publisher.wait_for_events("published")
    return publisher


def open_page(site, browser, token=None):
    browser.get(f"{site.url}#{token or site.deployment.token_path.read_text().strip()}")
    browser.wait_for_state("Live")


def tap_element(browser, element_id, horizontal_share=0.5):
    box = browser.find_element("id", element_id).rect
    point = {"x": box["x"] + horizontal_share * box["width"], "y": box["y"] + box["height"] / 2}
    for event_type, points in ("touchStart", [point]), ("touchEnd", []):
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": event_type, "touchPoints": points})


def press_keys(browser, *keys):
    ActionChains(browser).send_keys(*keys).perform()
    return browser.execute_script("return document.activeElement.id || document.activeElement.tagName")


def read_time_behind_s(browser):
    return int(wait_until(lambda: re.fullmatch(r"(\d+) s behind", browser.read_texts("#delay")[0]), "the delay")[1])


def read_caption_number(browser):
    return int(wait_until(lambda: re.fullmatch(r"<(\d\d)> & GO", browser.execute_script(READ_CAPTION_SCRIPT) or ""),
                          "a caption")[1])


def test_fan_on_a_phone_chooses_tracks_replays_30_s_and_returns(site, match_publisher, browser):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 844, "deviceScaleFactor": 2, "mobile": True})
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    open_page(site, browser)
    tap_element(browser, "unmute")
    wait_until(lambda: browser.read_texts("#unmute") == ["Mute"], "sound")
    wait_until(lambda: len(browser.read_texts("#captions option")) == 2, "the captions' menu")
    assert not browser.execute_script(LIST_BAD_CONTROLS_SCRIPT)
    assert browser.read_texts("#audio option") == ["English", "Spanish"] and measure_audio_rate(browser) > 4000
    Select(browser.find_element("id", "audio")).select_by_visible_text("Spanish")
    wait_until(lambda: measure_audio_rate(browser) < 1000, "the silent commentary")
    assert browser.execute_script(READ_CAPTION_SCRIPT) is None
    Select(browser.find_element("id", "captions")).select_by_visible_text("On")

    wait_until(lambda: browser.read_video_property("currentTime - document.querySelector('video').seekable.start(0)")
               > 34, "34 s to replay", 60)
    assert browser.read_texts("#delay") == ["Delay 4 s"]
    live_number = read_caption_number(browser)
    for _ in range(3):
        tap_element(browser, "back")
    browser.wait_for_state("Replay")
    wait_until(lambda: read_time_behind_s(browser) >= 29, "three steps back")
    assert read_caption_number(browser) == pytest.approx(live_number - 30, abs=4)
    position_s = browser.read_video_property("currentTime")
    wait_until(lambda: browser.read_video_property("currentTime") > position_s + 4, "4 s of the replay")
    assert read_time_behind_s(browser) == pytest.approx(30, abs=2) and measure_audio_rate(browser) < 1000
    tap_element(browser, "position", 0.75)
    wait_until(lambda: 5 < read_time_behind_s(browser) < 15, "the tapped position")
    tap_element(browser, "live")
    browser.wait_for_state("Live")
    wait_until(lambda: read_caption_number(browser) >= len(match_publisher.read_events("published")) - 5,
               "live captions")


def test_keyboard_reaches_each_control_and_a_pause_keeps_the_position(site, match_publisher, browser):
    open_page(site, browser)
    wait_until(lambda: len(browser.read_texts("#captions option")) == 2, "the captions' menu")
    wait_until(lambda: browser.read_texts("#streams button"), "the stream's button")
    assert [press_keys(browser, Keys.TAB) for _ in range(2)] == ["VIDEO", "unmute"]
    assert press_keys(browser, Keys.ENTER) == "unmute" and not browser.read_video_property("muted")
    assert press_keys(browser, Keys.TAB, Keys.LEFT, Keys.LEFT) == "volume"
    assert browser.read_video_property("volume") == pytest.approx(0.9)
    assert press_keys(browser, Keys.TAB, Keys.SPACE) == "pause"
    browser.wait_for_state("Paused")
    position_s = browser.read_video_property("currentTime")
    wait_until(lambda: read_time_behind_s(browser) >= 4, "a pause of 4 s")
    press_keys(browser, Keys.SPACE)
    browser.wait_for_state("Replay")
    assert browser.read_video_property("currentTime") < position_s + 2
    assert [press_keys(browser, Keys.TAB) for _ in range(4)] == ["back", "fullscreen", "position", "live"]
    press_keys(browser, Keys.ENTER)
    browser.wait_for_state("Live")
    assert [press_keys(browser, Keys.TAB), press_keys(browser, Keys.TAB, Keys.DOWN)] == ["BUTTON", "audio"]
    wait_until(lambda: measure_audio_rate(browser) < 1000, "the silent commentary")
    assert press_keys(browser, Keys.TAB, Keys.DOWN) == "captions"
    read_caption_number(browser)

    browser.execute_script("document.querySelector('video').focus()")
    press_keys(browser, "f", Keys.LEFT)
    browser.wait_for_state("Replay")
    assert browser.execute_script("return document.fullscreenElement.contains(document.querySelector('#live'))")
    press_keys(browser, "l", "f")
    browser.wait_for_state("Live")

    wait_until(lambda: browser.execute_script("return !document.fullscreenElement"), "the end of full screen")
    browser.find_element("id", "fullscreen").click()
    wait_until(lambda: browser.execute_script("return !!document.fullscreenElement"), "full screen")
    press_keys(browser, "M", Keys.SPACE)
    browser.wait_for_state("Paused")
    assert browser.read_video_property("muted && !!document.fullscreenElement")


def test_page_holds_its_delay_at_a_constant_rate_and_reports_cues_at_their_pictures(site, match_publisher, browser):
    browser.get(site.url + "page.css")
    browser.execute_async_script(EMBED_SCRIPT, site.deployment.token_path.read_text().strip())
    browser.execute_script("""const video = document.querySelector('video');
        Object.assign(window, { cues: [], delays: [], rateChangeTimes: [] });
        player.addEventListener('scte35', ({ detail }) => (
          cues.push({ ...detail, lateness: video.currentTime - detail.position_s })));
        player.addEventListener('programtime', ({ detail }) => delays.push(Date.now() - detail.program_time_ms));
        video.addEventListener('ratechange', () => rateChangeTimes.push(delays.length / 5));""")
    wait_until(lambda: browser.execute_script("return delays.length") > 100, "20 s of playback", 60)
    cues, delays_ms, rate_change_times_s = browser.execute_script("return [cues, delays, rateChangeTimes]")
    assert all(3700 < delay_ms <= 4000 for delay_ms in delays_ms[50:]) and max(rate_change_times_s, default=0) < 10
    first_id = cues[0]["event_id"]
    assert [cue["event_id"] for cue in cues] == list(range(first_id, first_id + len(cues))) and len(cues) >= 4
    start_time_ms = match_publisher.read_events("published")[0]["ingest_time_ms"]
    for cue in cues:
        assert (cue["command_type"], cue["is_out_of_network"], cue["duration_s"]) == (5, True, 2)
        assert 0 <= cue["lateness"] < 0.25
        assert cue["program_time_ms"] - start_time_ms == pytest.approx(1000 * CUE_INTERVAL_S * cue["event_id"], abs=250)


def test_player_that_is_destroyed_at_a_cue_leaves_the_element_to_the_page(site, match_publisher, browser):
    browser.get(site.url + "page.css")
    browser.execute_async_script(EMBED_SCRIPT, site.deployment.token_path.read_text().strip())
    assert browser.execute_async_script("""player.addEventListener('scte35', () => {
        const token = player.token;
        player.destroy();
        const video = Object.assign(document.querySelector('video'), { src: 'advertisement.mp4' });
        let eventCount = 0;
        for (const type of ['status', 'played', 'renewal']) player.addEventListener(type, () => ++eventCount);
        player.renewToken(token);
        player.switchStream('other');
        setTimeout(() => arguments[0]([video.getAttribute('src'), eventCount]), 1000);
      });""") == ["advertisement.mp4", 0]


def test_ticket_is_renewed_by_a_new_link_and_by_the_backend(deployment, site, match_publisher, browser, monkeypatch):
    tokens, posted_tokens = [], []

    def renew_token(handler):
        posted_tokens.append(handler.rfile.read(int(handler.headers["Content-Length"])).decode())
        if len(posted_tokens) == 1:
            return handler.send_error(503)
        tokens.append(issue_token_text(deployment))
        handler.send_response(200)
        handler.end_headers()
        handler.wfile.write(f"{tokens[-1]}\n".encode())

    monkeypatch.setattr(SiteHandler, "do_POST", renew_token)
    site.write_config(deployment.get_seeder_addresses(), "--renewal-url", "/renew")
    open_page(site, browser, issue_token_text(deployment))
    browser.execute_script(RECORD_LABELS_SCRIPT)
    short_token = issue_token_text(deployment, "--expires-in-s", 14)
    published_count = len(match_publisher.read_events("published"))
    browser.execute_script("location.hash = arguments[0]", short_token)
    wait_until(lambda: len(match_publisher.read_events("published")) > published_count + 20, "the short token's expiry")
    assert posted_tokens == 2 * [short_token] and browser.current_url == f"{site.url}#{tokens[0]}"
    assert browser.execute_script("return labels") == ["Live"]


def test_session_log_has_a_stall_of_the_element_but_not_a_pause(deployment, site, clip_path, browser):
    log_paths = [deployment.directory / f"sessions{index}.jsonl" for index in range(4)]
    for path in log_paths:
        deployment.start_seeder("--session-log", path)
    site.write_config(deployment.get_seeder_addresses())
    deployment.start_publisher(clip_path).wait_for_events("published", 4)
    open_page(site, browser)
    browser.find_element("id", "pause").click()
    wait_until(lambda: read_time_behind_s(browser) >= 6, "a pause of 6 s")
    browser.find_element("id", "live").click()
    browser.wait_for_state("Live")
    # The element stands for 2 s at its position, without a pause.
    browser.execute_script("""const video = document.querySelector('video');
        Object.defineProperty(video, 'currentTime', { value: video.currentTime, configurable: true, writable: true });
        setTimeout(() => delete video.currentTime, 2000);""")
    stall_durations_ms = wait_until(
        lambda: re.findall(r'"stall_ms": ?(\d+)', "".join(path.read_text() for path in log_paths)), "a stall's record")
    assert 1400 < max(map(int, stall_durations_ms)) < 3500


def test_long_pause_is_no_playback_failure(deployment, site, publisher, browser):
    site.write_config(deployment.get_seeder_addresses())
    browser.get(site.url + "page.css")
    browser.execute_async_script(EMBED_SCRIPT, issue_token_text(deployment))
    # The stall timer runs only while over 1 s of media is buffered, as in a replay.
    wait_until(lambda: browser.execute_script("return events.length") > 4, "5 segments")
    browser.execute_script("player.seekBehindLive(3)")
    wait_until(lambda: not browser.read_video_property("seeking"), "the end of the seek")
    # At the rate 0, the first control step after play() finds the position unchanged.
    assert browser.execute_async_script("""
        const video = document.querySelector('video');
        const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
        await sleep(500);
        player.pausePlayback();
        await sleep(4500);
        const warnings = [];
        console.warn = (message) => warnings.push(message);
        video.addEventListener('play', () => arguments[0](warnings));
        video.playbackRate = 0;
        video.play().catch(() => {});""") == []
