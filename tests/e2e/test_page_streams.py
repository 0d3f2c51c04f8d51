"""The page lists a ticket's streams, switches between them, and renews the ticket."""
import subprocess

from browser_site import start_websocket_seeder
from processes import allocate_address, run_braidcast, wait_until
from streams import make_encoder_command
from test_named_streams import create_stream_key, publish_stream
from test_page_states import EMBED_SCRIPT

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
    browser.refresh()
    wait_for_stream(browser, "league/b")

    browser.get(f"{site.url}?transport=websocket#{token}")
    wait_for_stream(browser, "league/a")
    browser.find_elements("css selector", "#streams button")[1].click()
    wait_for_stream(browser, "league/b")
    browser.get(f"{site.url}?stream=cup/final#{token}")
    browser.wait_for_state("No access")
    assert "not valid for this stream" in browser.read_texts("#message")[0]


def test_renewal_outlasts_the_first_token_and_a_damaged_one_changes_nothing(deployment, site, publisher, browser):
    def renew_token(token):
        return browser.execute_async_script("""
            player.addEventListener('renewal', ({ detail }) => arguments[1](detail.error), { once: true });
            player.renewToken(arguments[0]);""", token)

    site.write_config(deployment.get_seeder_addresses())
    browser.get(site.url + "page.css")
    browser.execute_async_script(EMBED_SCRIPT, issue_token_text(deployment, "--expires-in-s", 12))
    token = issue_token_text(deployment)
    assert "token" in renew_token(token[:-3])
    assert renew_token(token) == ""
    wait_until(lambda: browser.execute_script("return events.length") > 20, "20 segments", 60)
    assert {event["type"] for event in browser.execute_script("return events")} == {"played"}
