"""The page lists a ticket's streams, switches between them, and renews the ticket."""
import subprocess

from selenium.webdriver.support.select import Select

from broadcast_clip import write_broadcast_clip
from browser_site import start_websocket_seeder
from processes import BRAIDCAST, allocate_address, run_braidcast, wait_until
from streams import FFMPEG, make_encoder_command
from test_named_streams import create_stream_key, publish_stream
from test_page_states import EMBED_SCRIPT, FAIL_SCRIPT
from tokens import revoke_tokens

WIDTHS = {"league/a": 128, "league/b": 160, "cup/final": 96}


def issue_token_text(deployment, *arguments):
    return run_braidcast("token", "--key", deployment.publisher_key_path, *arguments, check=True).stdout.strip()


def start_streams(deployment, duration_s=60):
    for name, width in WIDTHS.items():
        path = deployment.directory / f"{width}.ts"
        subprocess.run([*make_encoder_command(duration_s, f"{width}x72"), path], check=True)
        publish_stream(deployment, create_stream_key(deployment, name)[0], path).wait_for_events("published")


def wait_for_stream(browser, name):
    wait_until(lambda: browser.read_video_property("videoWidth") == WIDTHS[name], f"the picture of {name}")
    browser.wait_for_state("Live")
    wait_until(lambda: browser.read_texts("#streams [aria-pressed=true]") == [name], "the stream's button")


def test_switch_keeps_the_sound_and_full_screen(deployment, site, browser):
    addresses = [allocate_address() for _ in range(4)]
    site.write_websocket_config([start_websocket_seeder(deployment, "--peers", addresses[0], address=address)
                                 for address in addresses])
    start_streams(deployment)
    token = issue_token_text(deployment, "--streams", "league")
    browser.get(f"{site.url}#{token}")
    wait_for_stream(browser, "league/a")
    assert browser.read_texts("#streams button") == ["league/a", "league/b"]
    browser.find_element("id", "unmute").click()
    browser.execute_cdp_cmd("Runtime.evaluate", {"expression": "document.querySelector('video').requestFullscreen()",
                                                 "userGesture": True, "awaitPromise": True})
    browser.execute_script("document.querySelector('#streams').lastChild.click()")
    wait_for_stream(browser, "league/b")
    assert not browser.read_video_property("muted") and browser.execute_script("return !!document.fullscreenElement")
    # A new link is the same page, whichever stream the fan has chosen.
    browser.execute_script("window.isSamePage = true")
    browser.get(f"{site.url}#{issue_token_text(deployment, '--streams', 'league')}")
    wait_until(lambda: browser.execute_script("return history.state"), "the renewal")
    assert browser.execute_script("return window.isSamePage")
    browser.refresh()
    wait_for_stream(browser, "league/b")

    browser.get(f"{site.url}?transport=websocket#{token}")
    wait_for_stream(browser, "league/a")
    browser.find_elements("css selector", "#streams button")[1].click()
    wait_for_stream(browser, "league/b")
    browser.get(f"{site.url}?stream=league/later#{token}")
    browser.wait_for_state("Waiting")
    wait_until(lambda: browser.read_texts("#streams button") == ["league/a", "league/b"], "the live streams")
    browser.get(f"{site.url}?stream=cup/final#{token}")
    browser.wait_for_state("No access")
    assert "not valid for this stream" in browser.read_texts("#message")[0]


def count_bright_pixels(browser):
    """Of the rendered video element, with its captions."""
    pixels = subprocess.check_output([*FFMPEG, "-i", "-", "-pix_fmt", "gray", "-f", "rawvideo", "-"],
                                     input=browser.find_element("css selector", "video").screenshot_as_png)
    return sum(value > 128 for value in pixels)


def test_switch_on_a_phone_removes_the_rendered_caption_and_moves_no_button(deployment, site, browser):
    addresses = [allocate_address() for _ in range(4)]
    site.write_websocket_config([start_websocket_seeder(deployment, "--peers", addresses[0], address=address)
                                 for address in addresses])
    black_path = deployment.directory / "black.ts"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "color=size=160x72:duration=60", "-c:v", "libx264", "-preset",
                    "ultrafast", "-g", "25", black_path], check=True)
    caption_path = write_broadcast_clip(deployment.directory / "captions.ts", 60, "128x72")
    for name, path in ("league/a", caption_path), ("league/b", black_path):
        publish_stream(deployment, create_stream_key(deployment, name)[0], path).wait_for_events("published")
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True})
    browser.get(f"{site.url}#{issue_token_text(deployment, '--streams', 'league')}")
    wait_for_stream(browser, "league/a")
    wait_until(lambda: len(browser.read_texts("#captions option")) == 2, "the captions' menu")
    Select(browser.find_element("id", "captions")).select_by_visible_text("On")
    wait_until(lambda: browser.read_video_property("textTracks[0].activeCues.length"), "a caption")
    # A reload of the element must not leave a caption behind either.
    position_s = browser.read_video_property("currentTime")
    browser.execute_script(FAIL_SCRIPT)
    wait_until(lambda: browser.read_video_property("currentTime") > position_s + 2, "playback")
    button = browser.find_elements("css selector", "#streams button")[1]
    expected_box = button.rect
    button.click()
    wait_for_stream(browser, "league/b")
    assert button.rect == expected_box
    browser.execute_script("document.activeElement.blur()")
    assert count_bright_pixels(browser) == 0


def test_renewal_outlasts_the_first_token_and_a_damaged_one_changes_nothing(deployment, site, publisher, browser):
    def renew_token(token):
        return browser.execute_async_script("""
            player.addEventListener('renewal', ({ detail }) => arguments[1](detail.error), { once: true });
            player.renewToken(arguments[0]);""", token)

    site.write_config(deployment.get_seeder_addresses())
    browser.get(site.url + "page.css")
    short_token = issue_token_text(deployment, "--expires-in-s", 12)
    browser.execute_async_script(EMBED_SCRIPT, short_token)
    token = issue_token_text(deployment)
    assert "token" in renew_token(token[:-3])
    assert renew_token(token) == ""
    wait_until(lambda: browser.execute_script("return events.length") > 20, "20 segments", 60)
    assert {event["type"] for event in browser.execute_script("return events")} == {"played"}

    # A player that has stopped takes only a token that a seeder accepts.
    assert revoke_tokens(deployment, deployment.get_seeder_addresses(), token).returncode == 0
    wait_until(lambda: browser.read_video_property("readyState") == 0, "the end of playback")
    assert "token" in renew_token("<!doctype html>")
    assert "expired" in renew_token(short_token)
    assert browser.execute_script("return player.token") == token
    assert renew_token(issue_token_text(deployment)) == ""
    wait_until(lambda: browser.read_video_property("played.length"), "playback")


def test_switch_waits_for_the_pending_token_that_it_needs(deployment, site, browser):
    def renew_and_switch(token):
        return browser.execute_async_script("""
            player.addEventListener('renewal', ({ detail }) => arguments[1](detail.error), { once: true });
            player.renewToken(arguments[0]);
            player.switchStream('cup/final');""", token)

    expired_token = issue_token_text(deployment, "--streams", "league,cup", "--expires-in-s", 1)
    first_address = allocate_address()
    for address in first_address, allocate_address(), allocate_address():
        deployment.start_seeder("--peers", first_address, address=address)
    start_streams(deployment)
    site.write_config(deployment.get_seeder_addresses())
    browser.get(site.url + "page.css")
    browser.execute_async_script(EMBED_SCRIPT, issue_token_text(deployment, "--streams", "league"))
    browser.execute_script("""
        window.errors = [];
        for (const target of [window, player]) {
          target.addEventListener('error', (event) => errors.push(event.message ?? event.detail.message));
        }""")
    assert "expired" in renew_and_switch(expired_token)
    assert browser.read_video_property("videoWidth") in (WIDTHS["league/a"], WIDTHS["league/b"])
    assert renew_and_switch(issue_token_text(deployment, "--streams", "league,cup")) == ""
    wait_until(lambda: browser.read_video_property("videoWidth") == WIDTHS["cup/final"], "the picture of cup/final")
    assert browser.execute_script("return errors") == []


def test_player_stopped_by_the_viewer_limit_fetches_no_token(deployment, site, publisher, browser):
    site.write_config(deployment.get_seeder_addresses())
    browser.get(site.url + "page.css")
    token = issue_token_text(deployment, "--max-viewers", 1, "--expires-in-s", 3600)
    browser.execute_script("window.requestCount = 0")
    browser.execute_async_script(
        EMBED_SCRIPT.replace("config, lastFrame", "config, fetchToken: async () => (++requestCount, token)"), token)
    browser.execute_script("player.addEventListener('error', ({ detail }) => (window.stopMessage = detail.message))")
    token_path = deployment.directory / "second_device.token"
    token_path.write_text(token)
    deployment.start_process("second_device", [
        BRAIDCAST, "watch", "--token-file", token_path, "--seeders", deployment.get_seeder_addresses(),
        "--output", deployment.directory / "second_device.ts"])
    wait_until(lambda: browser.execute_script("return window.stopMessage"), "the player's error", 60)
    assert "more viewers" in browser.execute_script("return stopMessage")
    # Both clocks advance to the token's last minute.
    assert browser.execute_async_script("""
        for (const clock of [Date, performance]) {
          const readTime = clock.now.bind(clock);
          clock.now = () => readTime() + 3550_000;
        }
        let statusCount = 0;
        player.addEventListener('status', () => ++statusCount === 5 && arguments[0](requestCount));""") == 0
