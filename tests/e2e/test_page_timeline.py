"""The page keeps its media for as long as it says, and a failure costs only its own interval."""
import itertools
import signal
import subprocess

import pytest

from browser_site import start_seeders_behind_link
from processes import wait_until
from streams import FFMPEG
from test_page_states import (EMBED_SCRIPT, PLAYLIST_HEADER, assert_continuous_pictures,
                              list_pictures, measure_audio_rate, play_fixed_playlist, replace_playlist,
                              start_hls_stream, write_media_segments)

END_TAG = "#EXT-X-ENDLIST\n"


def measure_array_buffers_mb(browser):
    for _ in range(2):
        browser.execute_cdp_cmd("HeapProfiler.collectGarbage", {})
    return browser.execute_cdp_cmd("Runtime.getHeapUsage", {})["backingStorageSize"] / 1e6


def wait_for_position(browser, position_s, timeout_s=30):
    wait_until(lambda: max(list_pictures(browser, "time"), default=0) > position_s, f"a picture after {position_s} s",
               timeout_s)


@pytest.mark.parametrize("is_paused", [False, True], ids=["playing", "paused"])
def test_memory_is_bounded_at_a_high_bitrate(site, browser, is_paused):
    path = site.directory / "0.ts"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=400x224,noise=alls=60:allf=t", "-f", "lavfi", "-i",
                    "sine", "-t", "2", "-c:v", "libx264", "-preset", "ultrafast", "-qp", "5", "-c:a", "aac", path],
                   check=True)
    entry_count = 250_000_000 // path.stat().st_size
    entries = [f"#EXT-X-DISCONTINUITY\n#EXTINF:2,\n0.ts?{index}\n" for index in range(entry_count)]
    play_fixed_playlist(site, browser, PLAYLIST_HEADER + "".join(entries[:2]))
    wait_for_position(browser, 0.5)
    if is_paused:
        browser.find_element("id", "pause").click()
    replace_playlist(site, PLAYLIST_HEADER + "".join(entries))
    wait_until(lambda: f"/0.ts?{entry_count - 1} " in "".join(site.request_log), "250 MB of media", 60)
    assert 80 < measure_array_buffers_mb(browser) < 150
    if is_paused:
        browser.find_element("id", "pause").click()
    wait_for_position(browser, entry_count)


def test_replay_runs_after_the_end_and_the_next_stream_repeats_nothing(site, browser):
    write_media_segments(site, [51] * 3, "-c:a", "aac")

    def play_stream(first_number, is_playing):
        playlist = (f"{PLAYLIST_HEADER}#EXT-X-MEDIA-SEQUENCE:{first_number}\n" +
                    "".join(f"#EXTINF:2.04,\n{index}.ts?{first_number}\n" for index in range(3)))
        if first_number == 0:
            play_fixed_playlist(site, browser, playlist)
        replace_playlist(site, playlist)
        wait_until(is_playing, "the next stream")
        replace_playlist(site, playlist + END_TAG)

    play_stream(0, lambda: list_pictures(browser, "time"))
    wait_until(lambda: browser.read_video_property("ended"), "the end")
    browser.find_element("id", "back").click()
    browser.wait_for_state("Replay")
    # The next stream arrives during the replay, and a seek into it is not limited to the first one's duration.
    play_stream(100, lambda: browser.read_range_end("seekable") > 12)
    wait_until(lambda: browser.read_video_property("ended"), "the second end")
    browser.execute_script("pictures.length = 0")
    end_position_s = browser.read_video_property("currentTime")
    play_stream(200, lambda: list_pictures(browser, "time"))
    assert min(list_pictures(browser, "time")) > end_position_s - 0.15


def test_media_that_the_browser_evicts_is_written_again(site, browser):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """
        const { addSourceBuffer } = MediaSource.prototype;
        MediaSource.prototype.addSourceBuffer = function (type) {
          const buffer = addSourceBuffer.call(this, type);
          return type.startsWith('video') ? (window.videoBuffer = buffer) : buffer;
        };"""})
    play_fixed_playlist(site, browser, write_media_segments(site, [51] * 5, "-c:a", "aac"))
    wait_until(lambda: browser.execute_script("""
        const canEvict = window.videoBuffer?.updating === false && videoBuffer.buffered.length > 0 &&
          videoBuffer.buffered.end(0) > 7 && pictures.length > 0;
        if (canEvict) videoBuffer.remove(4, 6);
        return canEvict;"""), "7 s of buffered video")
    wait_for_position(browser, 7)
    assert_continuous_pictures(browser)


def test_page_names_a_video_profile_that_the_browser_lacks_and_plays_the_sound(site, browser):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """
        const { isTypeSupported } = MediaSource;
        MediaSource.isTypeSupported = (type) => !type.includes('avc1.7A') && isTypeSupported(type);"""})
    play_fixed_playlist(site, browser, write_media_segments(site, [51] * 5, "-c:a", "aac", "-pix_fmt", "yuv422p"))
    wait_until(lambda: "High 4:2:2" in browser.read_texts("#message")[0], "the profile's name")
    wait_until(lambda: measure_audio_rate(browser) > 4000, "the sound")
    assert "AAC" not in browser.read_texts("#notice")[0]


def test_frozen_tab_continues_unless_the_fan_has_paused(site, browser):
    def freeze_tab():
        for state in "frozen", "active":
            browser.execute_cdp_cmd("Page.setWebLifecycleState", {"state": state})
        browser.execute_cdp_cmd("Emulation.setFocusEmulationEnabled", {"enabled": True})
        wait_until(lambda: browser.execute_script("return !document.hidden"), "a visible tab")

    play_fixed_playlist(site, browser, write_media_segments(site, [51] * 9, "-c:a", "aac"))
    browser.find_element("id", "unmute").click()
    wait_for_position(browser, 0.5)
    freeze_tab()
    wait_for_position(browser, browser.read_video_property("currentTime") + 1, 10)
    browser.find_element("id", "pause").click()
    browser.execute_async_script("document.dispatchEvent(new Event('resume')); setTimeout(arguments[0], 500)")
    assert browser.read_video_property("paused")


def test_player_that_waits_in_an_outage_goes_back_from_its_last_picture(deployment, site, publisher, browser):
    site.write_config(deployment.get_seeder_addresses())
    browser.get(site.url + "page.css")
    browser.execute_async_script(EMBED_SCRIPT, deployment.token_path.read_text().strip())
    browser.execute_script("player.addEventListener('status', ({ detail }) => (window.latestStatus = detail))")
    wait_until(lambda: browser.execute_script("return window.latestStatus?.replay_duration_s > 2"), "2 s to replay")
    publisher.kill()
    wait_until(lambda: browser.execute_script("return latestStatus.behind_live_s > 3"), "3 s without media")
    assert browser.execute_script("""player.seekBehindLive(3);
        return new Promise((done) => player.addEventListener('status', ({ detail }) => done(detail.is_replaying)));""")


def test_replay_outlasts_both_changes_of_the_source(deployment, site, long_sample_path, browser):
    site.write_websocket_config(start_seeders_behind_link(deployment, 4), "--hls-url", site.url + "stream.m3u8")
    deployment.start_publisher(long_sample_path)
    start_hls_stream(site, long_sample_path, 0)
    browser.get(site.url + "page.css")
    browser.execute_async_script(EMBED_SCRIPT, deployment.token_path.read_text().strip())
    browser.execute_script("""const video = document.querySelector('video');
        window.statuses = [];
        player.addEventListener('status', ({ detail }) => statuses.push({ ...detail, time: video.currentTime }));""")
    wait_until(lambda: browser.execute_script("return statuses.at(-1)?.replay_duration_s ?? 0") > 6, "6 s to replay")
    browser.execute_script("player.seekBehindLive(6); document.querySelector('video').playbackRate = 0.25")
    wait_until(lambda: browser.execute_script("return statuses.splice(0).at(-1)?.label") == "Replay", "the replay")
    for signal_number, state in (signal.SIGUSR1, "hls"), (signal.SIGUSR2, "playing"):
        deployment.link.send_signal(signal_number)
        wait_until(lambda: browser.execute_script("return statuses.at(-1)?.state") == state, f"the state {state}", 60)
    statuses = browser.execute_script("return statuses")
    assert all(status["is_replaying"] for status in statuses)
    assert all(0 <= second["time"] - first["time"] < 1.5 for first, second in itertools.pairwise(statuses))
    # The time behind keeps growing while nothing arrives.
    assert next(status for status in statuses if status["state"] == "hls")["behind_live_s"] > 12
