"""The page's HLS fallback behind the nginx configuration of docs/cdn.md that checks fans' links."""
import base64
import functools
import re
import time
import types
import urllib.parse

import pytest

from browser_site import SiteHandler
from players import read_cdn_configuration, start_nginx, start_player, start_server_viewer
from processes import BRAIDCAST, allocate_address, fetch_url, run_braidcast, wait_until
from test_page_streams import WIDTHS, issue_token_text, start_streams
from tokens import issue_token, revoke_tokens

SECRET = "0123456789abcdef0123456789abcdef"
# The device's date is two days behind, and `dateOffsetMs` changes it further.
DEVICE_SCRIPT = """
    delete window.WebTransport;
    window.dateOffsetMs = -2 * 86400_000;
    const readDate = Date.now;
    Date.now = () => readDate() + dateOffsetMs;"""


def start_cdn(deployment, start_origin):
    secret_path, log_path = deployment.directory / "cdn.secret", deployment.directory / "cdn.log"
    secret_path.write_text(SECRET)
    origin_address, cdn_address = allocate_address(), allocate_address()
    origin = start_origin("--cdn-origin", origin_address, "--cdn-secret-file", secret_path)
    # The preferred origin is down.
    configuration = read_cdn_configuration(1, [allocate_address(), origin_address], SECRET, cdn_address)
    start_nginx(deployment, configuration.replace("listen", f"access_log {log_path}; listen"), f"http://{cdn_address}/")
    return types.SimpleNamespace(url=f"http://{cdn_address}/stream.m3u8", log_path=log_path, origin=origin)


@pytest.fixture
def cdn(deployment, publisher):
    instance = start_cdn(deployment, functools.partial(start_server_viewer, deployment))
    instance.origin.wait_for_events("played", 9)
    return instance


def wait_for_denial(browser, cause):
    wait_until(lambda: cause in browser.read_texts("#message")[0], f"a message with {cause!r}")
    assert browser.read_texts("#state") == ["No access"]


def test_page_plays_over_hls_only_while_its_token_is_valid(deployment, site, cdn, browser):
    expired_token = issue_token(deployment, "expired", "--expires-in-s", 1).read_text().strip()
    token = issue_token(deployment, "fan").read_text().strip()
    site.write_config(allocate_address(), "--hls-url", cdn.url)  # The page reaches no seeder.
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": DEVICE_SCRIPT})
    browser.get(f"{site.url}#{token}")
    browser.wait_for_state("Live")

    # The page renews its credential without an interruption.
    browser.execute_script("dateOffsetMs += 400_000")
    end_position_s = wait_until(lambda: browser.read_range_end("buffered"), "buffered media") + 3
    wait_until(lambda: browser.read_video_property("currentTime") > end_position_s, "media after the renewal")
    assert browser.read_video_property("played.length") == 1
    assert len(set(re.findall(r"\.ts\?credential=(\w+)", cdn.log_path.read_text()))) == 2

    assert revoke_tokens(deployment, deployment.get_seeder_addresses(), token).returncode == 0
    wait_for_denial(browser, "canceled")
    log = cdn.log_path.read_text()
    secrets = base64.urlsafe_b64decode(token.split(".")[1] + "==")[49:113]
    assert token[-60:-40] not in log and not any(secrets[index:index + 8].hex() in log for index in range(57))

    for link_token, cause in (expired_token, "expired"), (token[:-1], "opened all of it"), (token, "canceled"):
        browser.get(f"{site.url}#{link_token}")
        wait_for_denial(browser, cause)
    assert '" 200 ' not in cdn.log_path.read_text()[len(log):]


@pytest.mark.parametrize("device_script", [DEVICE_SCRIPT, ""], ids=["without_viewer", "isolated_viewer"])
def test_page_renews_over_hls_before_the_expiry_and_only_to_a_valid_token(deployment, site, cdn, browser, monkeypatch,
                                                                          device_script):
    next_token, revoked_token = (issue_token(deployment, name).read_text().strip() for name in ("next", "revoked"))
    assert revoke_tokens(deployment, deployment.get_seeder_addresses(), revoked_token).returncode == 0
    answers, request_times_s = ["<!doctype html>", revoked_token], []

    def renew_token(handler):
        assert handler.rfile.read(int(handler.headers["Content-Length"])).decode() == token
        request_times_s.append(time.time())
        handler.send_response(200)
        handler.end_headers()
        handler.wfile.write((answers.pop(0) if answers else next_token).encode())

    monkeypatch.setattr(SiteHandler, "do_POST", renew_token)
    site.write_config(allocate_address(), "--hls-url", cdn.url, "--renewal-url", "/renew")
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": device_script})
    expiry_time_s = time.time() + 24
    token = issue_token_text(deployment, "--expires-in-s", 24)
    browser.get(f"{site.url}#{token}")
    wait_until(lambda: not browser.current_url.endswith(token), "a renewal", 60)
    assert browser.current_url.endswith(next_token) and request_times_s[0] < expiry_time_s
    browser.wait_for_state("Live")


@pytest.mark.parametrize("origin_streams, has_narrow_token, token_streams, timeout_s", [
    ("*", False, "league", 60), ("league/a,league/b", False, "league", 60),
    pytest.param("league", False, "*", 20, marks=pytest.mark.xfail(reason="the root lists no streams", strict=True,
                                                                   raises=AssertionError)),
    pytest.param("league/a", True, "league", 20, marks=pytest.mark.xfail(
        reason="an origin checks credentials only for its own token's streams", strict=True, raises=AssertionError))],
    ids=["wide_origin", "narrow_origin", "token_for_all_streams", "origin_with_narrow_token"])
def test_page_finds_a_live_stream_of_its_token_over_hls(deployment, site, browser, origin_streams, has_narrow_token,
                                                        token_streams, timeout_s):
    token_path = deployment.token_path
    if has_narrow_token:
        token_path = deployment.directory / "origin.token"
        token_path.write_text(issue_token_text(deployment, "--operator", "--streams", origin_streams))
    first_address = allocate_address()
    for address in first_address, allocate_address(), allocate_address():
        deployment.start_seeder("--peers", first_address, address=address)
    cdn = start_cdn(deployment, lambda *arguments: deployment.start_process("origin", [
        BRAIDCAST, "watch", "--token-file", token_path, "--seeders", first_address, "--streams", origin_streams,
        *arguments]))
    start_streams(deployment)
    site.write_config(allocate_address(), "--hls-url", cdn.url)
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": DEVICE_SCRIPT})
    browser.get(f"{site.url}#{issue_token_text(deployment, '--streams', token_streams)}")
    wait_until(lambda: browser.read_video_property("videoWidth") in (WIDTHS["league/a"], WIDTHS["league/b"]),
               "a picture of the league", timeout_s)


def test_page_with_a_wide_token_plays_the_root_of_an_origin_with_a_narrow_one(deployment, site, browser):
    first_address = allocate_address()
    for address in first_address, allocate_address(), allocate_address():
        deployment.start_seeder("--peers", first_address, address=address)
    token_path, issuer_key_path = deployment.directory / "origin.token", deployment.directory / "wide_issuer.key"
    token_path.write_text(issue_token_text(deployment, "--operator", "--streams", "league/a"))
    run_braidcast("issuer-key", "--key", deployment.publisher_key_path, "--streams", "*", "--output", issuer_key_path,
                  check=True)
    cdn = start_cdn(deployment, lambda *arguments: deployment.start_process("origin", [
        BRAIDCAST, "watch", "--token-file", token_path, "--seeders", first_address, "--stream", "league/a",
        *arguments]))
    start_streams(deployment)
    site.write_config(allocate_address(), "--hls-url", cdn.url)
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": DEVICE_SCRIPT})
    token = run_braidcast("token", "--key", issuer_key_path, "--streams", "*", check=True).stdout.strip()
    browser.get(f"{site.url}#{token}")
    wait_until(lambda: browser.read_video_property("videoWidth") == WIDTHS["league/a"], "the picture of league/a", 60)


def test_other_player_needs_a_current_credential_for_the_playlist_and_its_media(deployment, cdn):
    def make_query(*arguments):
        result = run_braidcast("cdn-credential", "--token-file", deployment.token_path, *arguments, check=True)
        return f"?credential={result.stdout.strip()}"

    query, expired_query = make_query(), make_query("--expires-in-s", 1)
    list_frames = start_player(deployment, ["ffmpeg", "-re", "-i", cdn.url + query])
    wait_until(lambda: len(list_frames()) > 120, "4 s of frames")
    media_path = re.findall(r"hls/\d+\.ts", fetch_url(cdn.url + query)[1])[-1]
    for url in cdn.url, urllib.parse.urljoin(cdn.url, media_path):
        assert [fetch_url(url + each)[0] for each in (query, "", expired_query, query[:-2])] == [200, 401, 401, 401]
