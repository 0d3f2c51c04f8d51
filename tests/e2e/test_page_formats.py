"""The fan's page plays unusual streams."""
import itertools
import json
import socket
import statistics
import subprocess
import time

import pytest

from broadcast_clip import write_av1_clip, write_broadcast_clip
from browser_site import start_websocket_seeder
from players import start_nginx, start_server_viewer
from processes import allocate_address, allocate_port, wait_until
from streams import FFMPEG, make_encoder_command
from test_page_states import EMBED_SCRIPT, PLAYLIST_HEADER, play_until_stall, write_media_segments


def write_intra_refresh_clip(site):
    """Returns the path of 0.ts, which has 16 s without B-frames and starts at the recovery point of frame 48."""
    write_media_segments(site, [48, 400], "-an", "-g", "48", "-preset", "veryfast", "-bf", "0", "-threads", "1",
                         "-x264-params", "intra-refresh=1:repeat-headers=1")
    path = site.directory / "0.ts"
    path.write_bytes(path.read_bytes()[:3 * 188] + (site.directory / "1.ts").read_bytes())  # After the tables.
    return path


def test_chromium_plays_av1(site, browser):
    write_av1_clip(site.directory / "0.ts", 3)
    play_until_stall(site, browser, PLAYLIST_HEADER + "#EXTINF:3,\n0.ts\n")
    assert browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > 65


def test_chromium_joins_intra_refresh_without_b_frames_over_hls(site, browser):
    write_intra_refresh_clip(site)
    play_until_stall(site, browser, PLAYLIST_HEADER + "#EXTINF:16,\n0.ts\n")


def test_chromium_joins_intra_refresh_without_b_frames_over_webtransport(deployment, site):
    deployment.start_seeders(4)
    site.write_config(deployment.get_seeder_addresses())
    browser = site.start_browser("chromium")
    browser.wait_for_events("status", timeout_s=60)
    deployment.start_publisher(write_intra_refresh_clip(site))
    wait_until(lambda: browser.read_events("status")[-1]["frame_count"] > 25, "25 frames", timeout_s=12)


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


@pytest.mark.parametrize("kind, options", [("firefox", {}), ("webkit", {"without_media_source": True})],
                         ids=["firefox", "webkit_managed_media_source"])
def test_other_browser_changes_the_commentary_replays_and_returns(deployment, site, kind, options):
    site.write_websocket_config([start_websocket_seeder(deployment) for _ in range(4)])
    deployment.start_publisher(write_broadcast_clip(deployment.directory / "clip.ts", 90)).wait_for_events("published")
    calls = [(20, "selectAudioTrack", 0x102), (20, "selectCaptionTrack", "CC1"), (50, "seekBehindLive", 8),
             (75, "returnToLive", None)]
    browser = site.start_browser(kind, calls=json.dumps(calls), **options)

    def list_statuses():
        return list(itertools.dropwhile(lambda status: status["label"] != "Live", browser.read_events("status")))

    wait_until(lambda: len(list_statuses()) > 110, "22 s of playback", 80)
    statuses = list_statuses()
    for start, end, label, delay_s in (35, 49, "Live", 4), (60, 74, "Replay", 12), (95, 110, "Live", 4):
        assert {status["label"] for status in statuses[start:end]} == {label}
        assert statuses[end]["position_s"] - statuses[start]["position_s"] == pytest.approx((end - start) / 5, abs=0.6)
        # WebKit's count starts again at a seek or a change of the rate.
        frame_counts = [status["frame_count"] for status in statuses[start:end]]
        assert sum(max(0, later - earlier) for earlier, later in itertools.pairwise(frame_counts)) > 2 * (end - start)
        assert statuses[end]["delay_s"] == pytest.approx(delay_s, abs=0.8)
    tracks = browser.read_events("tracks")[-1]
    assert [track["language"] for track in tracks["audio"] if track["is_selected"]] == ["spa"]
    assert tracks["captions"] == [{"id": "CC1", "is_selected": True}]
    assert browser.read_events("scte35") and not browser.read_events("video_error")


def test_page_follows_an_automatic_delay_with_short_segments(deployment, site, browser):
    path = deployment.directory / "clip.ts"
    subprocess.run([*make_encoder_command(60, "128x72"), "-g", "50", "-pes_payload_size", "0", path], check=True)
    deployment.start_seeders(4)
    deployment.start_publisher(path, "--segment-duration-ms", 100).wait_for_events("published", 30)
    site.write_config(deployment.get_seeder_addresses(), "--live-delay-ms", "auto")
    browser.get(site.url + "page.css")
    browser.execute_async_script(EMBED_SCRIPT, deployment.token_path.read_text().strip())
    browser.execute_script("""window.samples = [];
        player.addEventListener('live_delay', ({ detail }) => (window.liveDelayMs = detail.live_delay_ms));
        player.addEventListener('programtime', ({ detail }) => (
          samples.push([Date.now() - detail.program_time_ms, window.liveDelayMs])));""")
    wait_until(lambda: browser.execute_script("return samples.length") > 125, "25 s of playback", 40)
    delays_ms, live_delays_ms = zip(*browser.execute_script("return samples.slice(-25)"))
    assert statistics.median(live_delays_ms) < 2000
    assert statistics.median(delays_ms) == pytest.approx(statistics.median(live_delays_ms), abs=150)
