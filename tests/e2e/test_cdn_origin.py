"""Two origins behind the nginx configuration of docs/cdn.md."""
import contextlib
import re
import signal
import socket
import subprocess
import urllib.error
import urllib.request

import pytest

from players import read_cdn_configuration, start_nginx, start_server_viewer
from processes import REPOSITORY, allocate_address, fetch_url, wait_until
from streams import make_encoder_command
from tokens import issue_token

SECRET = "0123456789abcdef0123456789abcdef"
PLAY_SCRIPT = """
    const video = document.body.appendChild(document.createElement('video'));
    video.muted = video.autoplay = true;
    window.problems = [];
    const player = new Hls();
    player.on(Hls.Events.ERROR, (_, error) => problems.push(error.details));
    player.loadSource(arguments[0]);
    player.attachMedia(video);
"""


def read_hls_js():
    directory = REPOSITORY / ".cache" / "hls_js"
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cmake", "-P", REPOSITORY / "cmake" / "NpmPackage.cmake"], cwd=directory, check=True)
    return (directory / "package" / "dist" / "hls.light.min.js").read_text()


def fetch_from_origin(address, path):
    request = urllib.request.Request(f"http://{address}/{path}", headers={"X-Origin-Secret": SECRET})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as response:
        return response.read()


def test_origin_does_not_hide_the_drops_of_a_player(deployment, publisher):
    secret_path = deployment.directory / "cdn.secret"
    secret_path.write_text(SECRET)
    http_address = allocate_address()
    viewer = start_server_viewer(deployment, "--http", http_address, "--cdn-origin", allocate_address(),
                                 "--cdn-secret-file", secret_path)
    viewer.wait_for_events("played", 1)
    with socket.create_connection(tuple(http_address.split(":"))) as player:
        player.sendall(b"GET /stream.ts HTTP/1.1\r\nHost: localhost\r\n\r\n")
        wait_until(lambda: "player_stalled" in {event["reason"] for event in viewer.read_events("skipped")},
                   "a report of the player's drops")


@pytest.mark.parametrize("token_options", [(), ("--max-viewers", 2)], ids=["unlimited", "limited"])
def test_origin_that_skips_near_the_end_serves_the_whole_final_playlist(deployment, tmp_path, token_options):
    secret_path, input_path = tmp_path / "cdn.secret", tmp_path / "input.ts"
    secret_path.write_text(SECRET)
    subprocess.run([*make_encoder_command(12, "128x72"), "-g", "25", input_path], check=True, capture_output=True)
    deployment.start_seeders(4)
    addresses = [allocate_address(), allocate_address()]
    token_path = issue_token(deployment, "origins", *token_options)
    origins = [start_server_viewer(deployment, "--cdn-origin", address, "--cdn-secret-file", secret_path,
                                   "--token-file", token_path) for address in addresses]
    deployment.start_publisher(input_path)
    origins[0].wait_for_events("played", 6)
    origins[0].send_signal(signal.SIGSTOP)
    origins[1].wait_for_events("played", 3)
    origins[0].send_signal(signal.SIGCONT)
    origins[0].wait_for_log("fetching the end of the stream again")

    def fetch_playlist(address):
        with contextlib.suppress(urllib.error.HTTPError):
            return fetch_from_origin(address, "stream.m3u8")

    wait_until(lambda: fetch_playlist(addresses[0]), "the final playlist")
    playlist = fetch_playlist(addresses[0])
    assert origins[0].read_events("skipped")
    assert playlist.endswith(b"#EXT-X-ENDLIST\n") and playlist == fetch_playlist(addresses[1])
    for path in re.findall(r"hls/\d+\.ts", playlist.decode()):
        assert fetch_from_origin(addresses[0], path) == fetch_from_origin(addresses[1], path)


@pytest.mark.xfail(reason="an origin fetches the end only from the last two publishers", strict=False,
                   raises=pytest.fail.Exception)
def test_origin_that_skips_before_two_late_takeovers_serves_the_whole_final_playlist(deployment, tmp_path):
    secret_path, input_path = tmp_path / "cdn.secret", tmp_path / "input.ts"
    secret_path.write_text(SECRET)
    subprocess.run([*make_encoder_command(14, "128x72"), input_path], check=True, capture_output=True)
    standby_addresses = [allocate_address(), allocate_address()]
    deployment.start_seeders(4, "--publisher", ",".join([deployment.publisher_address, *standby_addresses]))
    addresses = [allocate_address(), allocate_address()]
    origins = [start_server_viewer(deployment, "--cdn-origin", address, "--cdn-secret-file", secret_path)
               for address in addresses]
    primary = deployment.start_publisher(input_path)
    primary.wait_for_events("published")
    standbys = [deployment.start_publisher(input_path, "--standby", address=address) for address in standby_addresses]
    wait_until(lambda: len(origins[0].read_events("played")) >= 6, "6 played segments")
    origins[0].send_signal(signal.SIGSTOP)
    origins[1].wait_for_events("played", 3)
    origins[0].send_signal(signal.SIGCONT)
    primary.kill()
    successors = wait_until(lambda: [each for each in standbys if each.read_events("published")], "a takeover")
    successors[0].kill()

    def fetch_final_names(address):
        with contextlib.suppress(urllib.error.HTTPError):
            playlist = fetch_from_origin(address, "stream.m3u8").decode()
            return playlist.endswith("#EXT-X-ENDLIST\n") and re.findall(r"hls/\d+\.ts", playlist)

    whole_names, names = (wait_until(lambda: fetch_final_names(address), "the final playlist", 60)
                          for address in reversed(addresses))
    count = min(len(names), len(whole_names))
    assert names[-count:] == whole_names[-count:]
    if names != whole_names:
        pytest.fail(f"one origin lists {len(names)} media segments; expected {len(whole_names)}")


def test_hls_js_plays_while_one_origin_replaces_another(deployment, publisher, browser):
    secret_path = deployment.directory / "cdn.secret"
    secret_path.write_text(SECRET + "\n")
    first_address, second_address, cdn_address = (allocate_address() for _ in range(3))
    configuration = read_cdn_configuration(0, [first_address, second_address], SECRET, cdn_address)

    def start_origin(address):
        return start_server_viewer(deployment, "--cdn-origin", address, "--cdn-secret-file", secret_path)

    def fetch_common_playlist():
        """A segment may become due between the two requests."""
        first, second = (fetch_from_origin(address, "stream.m3u8") for address in (first_address, second_address))
        return first == second and first.decode()

    first_origin = start_origin(first_address)
    start_nginx(deployment, configuration, f"http://{cdn_address}/")
    browser.get(f"http://{first_address}/")  # Any page of another origin than the CDN's.
    browser.execute_script(read_hls_js())
    assert fetch_url(f"http://{first_address}/stream.m3u8")[0] == 403
    wait_until(lambda: fetch_url(f"http://{cdn_address}/stream.m3u8")[0] == 200, "a playlist")
    browser.execute_script(PLAY_SCRIPT, f"http://tv.test:{cdn_address.split(':')[1]}/stream.m3u8")

    start_origin(second_address).wait_for_events("played", 9)
    playlist = wait_until(fetch_common_playlist, "the same playlist from both origins", timeout_s=2)
    for path in re.findall(r"hls/\d+\.ts", playlist):
        assert fetch_from_origin(first_address, path) == fetch_from_origin(second_address, path)
    first_origin.send_signal(signal.SIGSTOP)  # Worse than an exit, since nginx must wait for a timeout.
    end_position_s = wait_until(lambda: browser.read_range_end("buffered"), "buffered media") + 3
    wait_until(lambda: browser.read_video_property("currentTime") > end_position_s, "media from the second origin")
    assert browser.execute_script("return problems") == []
    assert browser.read_video_property("played.length") == 1
