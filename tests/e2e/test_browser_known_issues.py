"""Expected failures of the browser viewer. docs/known-issues.md describes them."""
import socket
import subprocess
import time

import pytest

from browser_site import start_seeders_behind_link
from players import start_nginx, start_server_viewer
from processes import allocate_address, allocate_port, wait_until
from streams import FFMPEG
from test_page_states import PLAYLIST_HEADER, play_until_stall, write_media_segments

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


def write_intra_refresh_clip(site):
    """Returns the path of 0.ts, which has 16 s without B-frames and starts at the recovery point of frame 48."""
    write_media_segments(site, [48, 400], "-an", "-g", "48", "-preset", "veryfast", "-bf", "0", "-threads", "1",
                         "-x264-params", "intra-refresh=1:repeat-headers=1")
    path = site.directory / "0.ts"
    path.write_bytes(path.read_bytes()[:3 * 188] + (site.directory / "1.ts").read_bytes())  # After the tables.
    return path


@pytest.mark.xfail(reason="a new decoder fails at each recovery point of this clip", strict=False)
def test_chromium_joins_intra_refresh_without_b_frames_over_hls(site, browser):
    write_intra_refresh_clip(site)
    play_until_stall(site, browser, PLAYLIST_HEADER + "#EXTINF:16,\n0.ts\n")


@pytest.mark.xfail(reason="a new decoder fails at each recovery point of this clip", strict=False)
def test_chromium_joins_intra_refresh_without_b_frames_over_webtransport(deployment, site):
    deployment.start_seeders(4)
    site.write_config(deployment.get_seeder_addresses())
    browser = site.start_browser("chromium")
    browser.wait_for_events("status", timeout_s=60)
    deployment.start_publisher(write_intra_refresh_clip(site))
    wait_until(lambda: browser.read_events("status")[-1]["frame_count"] > 25, "25 frames", timeout_s=12)


@pytest.mark.xfail(reason="playback stalls at the third gap, for an unknown cause", strict=False)
def test_firefox_hls_fallback_plays_through_input_gaps_with_mp3(deployment, site):
    media = subprocess.check_output([
        *FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72", "-f", "lavfi", "-i", "sine=r=48000", "-t", "40", "-c:v",
        "libx264", "-preset", "veryfast", "-g", "26", "-x264-params", "b-adapt=0:scenecut=0", "-c:a", "mp3", "-f",
        "mpegts", "-"])
    port, origin_address, cdn_address = allocate_port(), allocate_address(), allocate_address()
    deployment.start_seeders(4)
    deployment.start_publisher(f"udp://127.0.0.1:{port}")
    secret_path = deployment.directory / "cdn.secret"
    secret_path.write_text(32 * "a")
    start_server_viewer(deployment, "--cdn-origin", origin_address, "--cdn-secret-file", secret_path)
    start_nginx(deployment, f"server {{ listen {cdn_address}; location / {{ proxy_pass http://{origin_address}; "
                f"proxy_set_header X-Origin-Secret {32 * 'a'}; }} }}", f"http://{cdn_address}/")
    site.write_config(allocate_address(), "--hls-url", f"http://{cdn_address}/stream.m3u8")
    browser = site.start_browser("firefox", without_webtransport=True)
    start_time, position_s = time.monotonic(), 0
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for packet in (media[offset:offset + 188] for offset in range(0, len(media), 188)):
            if packet[3] & 0x20 and packet[4] and packet[5] & 0x10:
                position_s = (int.from_bytes(packet[6:11], "big") >> 7) / 90_000 - 0.7  # The first PCR is 0.7 s.
                time.sleep(max(0, start_time + position_s - time.monotonic()))
            if not any(start <= position_s < end for start, end in [(12.3, 12.6), (17.5, 18.5), (23.7, 25.9)]):
                sender.sendto(packet, ("127.0.0.1", port))
    labels = [event["label"] for event in browser.read_events("status")]
    assert labels[labels.index("Live"):].count("Buffering") < 15  # 3 s.
