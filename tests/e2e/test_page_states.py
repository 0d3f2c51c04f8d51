"""Each state of the two pages is true, and ends when its cause does."""
import itertools
import re
import subprocess

import pytest

from players import start_http_viewer
from processes import allocate_address, wait_until
from streams import FFMPEG

EMBED_SCRIPT = """
    const [token, done] = arguments;
    const { BraidcastPlayer } = await import('./braidcast.js');
    const video = document.body.appendChild(Object.assign(document.createElement('video'), { muted: true }));
    window.lastFrame = document.createElement('canvas');
    const config = await (await fetch('braidcast.json')).json();
    window.player = new BraidcastPlayer(video, { token, config, lastFrame });
    window.events = [];
    for (const type of ['played', 'skipped']) {
      player.addEventListener(type, ({ detail }) => events.push({ type, ...detail }));
    }
    video.addEventListener('playing', () => done());"""
RECORD_LABELS_SCRIPT = """
    const element = document.querySelector('#state');
    window.labels = [element.textContent];
    new MutationObserver(() => labels.push(element.textContent)).observe(element, { childList: true });"""
PLAYLIST_HEADER = "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-START:TIME-OFFSET=0\n"
RECORD_ERRORS_SCRIPT = """
    window.errorMessages = [];
    addEventListener('error', ({ target }) => target.error && errorMessages.push(target.error.message), true);"""
# The element fails as if its decoder had.
FAIL_SCRIPT = "document.querySelector('video').src = URL.createObjectURL(new Blob(['no media']));"
# Silence has under 300 bytes per second, and the tests' tone over 4,000.
HAS_SOUND = "webkitAudioDecodedByteCount > 1000 * (document.querySelector('video').currentTime + 1)"
RECORD_PICTURES_SCRIPT = """
    window.pictures = [];
    addEventListener('loadedmetadata', function startRecording({ target: video }) {
      const recordPicture = (_, { mediaTime }) => {
        const context = new OffscreenCanvas(16, 9).getContext('2d');
        context.drawImage(video, 0, 0, 16, 9);
        const values = context.getImageData(0, 0, 16, 9).data.filter((_, index) => index % 4 < 3);
        const grayCount = values.filter((value) => Math.abs(value - 130) < 4).length;
        pictures.push({ time: mediaTime, gray_share: grayCount / values.length });
        video.requestVideoFrameCallback(recordPicture);
      };
      video.requestVideoFrameCallback(recordPicture);
    }, { capture: true, once: true });"""
LEAD_IN_START_S = 1  # The position at which a stream without an IDR picture starts.
PLAY_SCRIPT = "document.querySelector('video').play().catch(() => {});"


def list_labels_after(browser, script):
    """Returns the page's labels from just before `script` until 4 s after it."""
    return browser.execute_async_script(f"{RECORD_LABELS_SCRIPT} {script} setTimeout(arguments[0], 4000, labels);")


def hide_tab(browser):
    """Chromium pauses a muted video until `otherTab` is closed."""
    browser.execute_script("window.otherTab = open('about:blank')")
    wait_until(lambda: browser.read_video_property("paused && document.hidden"), "a paused video in a hidden tab")


def start_hls_stream(site, media_path, first_number, *options):
    return site.deployment.start_process("encoder", [
        *FFMPEG, "-re", "-i", media_path, "-c", "copy", "-hls_time", 1, "-hls_flags", "temp_file",
        "-start_number", first_number, *options, site.directory / "stream.m3u8"])


def open_hls_fallback(site, browser, state="Live"):
    site.write_config(allocate_address(), "--hls-url", site.url + "stream.m3u8")
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": "delete window.WebTransport"})
    browser.get(site.url)
    browser.wait_for_state(state)


def write_media_segments(site, frame_counts, *output_options, audio_input=("-f", "lavfi", "-i", "sine")):
    """Cuts a clip without remuxing it, as an origin does. Returns the playlist."""
    media = subprocess.check_output([
        *FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72", *audio_input, "-t", "20", "-c:v",
        "libx264", "-preset", "ultrafast", "-g", "51", *output_options, "-f", "mpegts", "-"])
    frame_offsets = [offset for offset in range(0, len(media), 188) if media[offset + 1:offset + 3] == b"\x41\x00"]
    frame_offsets[0] = 0
    playlist = PLAYLIST_HEADER
    for index, (start, end) in enumerate(itertools.pairwise(itertools.accumulate([0, *frame_counts]))):
        (site.directory / f"{index}.ts").write_bytes(media[frame_offsets[start]:frame_offsets[end]])
        playlist += f"#EXTINF:{(end - start) / 25},\n{index}.ts\n"
    return playlist


def replace_playlist(site, playlist):
    (site.directory / "next.m3u8").write_text(playlist)
    (site.directory / "next.m3u8").replace(site.directory / "stream.m3u8")


def play_fixed_playlist(site, browser, playlist):
    """Changes a comment in `playlist` until the page takes it for live, and requests 0.ts."""
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                            {"source": RECORD_ERRORS_SCRIPT + RECORD_PICTURES_SCRIPT})
    open_hls_fallback(site, browser, "No connection")

    def change_playlist():
        replace_playlist(site, f"{playlist}# {len(site.request_log)}\n")
        return "/0.ts" in "".join(site.request_log)

    wait_until(change_playlist, "a request for the first media segment")


def list_pictures(browser, field):
    """Returns `field` of each picture that the page of play_fixed_playlist has shown."""
    return [picture[field] for picture in browser.execute_script("return pictures")]


def assert_continuous_pictures(browser, max_interval_s=0.5, start_s=0):
    times = [time - start_s for time in list_pictures(browser, "time")]
    assert times[0] < 0.5 and all(0 <= end - start < max_interval_s for start, end in itertools.pairwise(times)), times


def measure_audio_rate(browser):
    """Returns the bytes of audio that are decoded in the next second."""
    return browser.execute_async_script("""const video = document.querySelector('video');
        const startCount = video.webkitAudioDecodedByteCount;
        setTimeout(() => arguments[0](video.webkitAudioDecodedByteCount - startCount), 1000);""")


def assert_error_free_playback(site, browser, playlist):
    play_fixed_playlist(site, browser, playlist)
    browser.execute_script("document.querySelector('video').addEventListener('error', () => window.hasFailed = true)")
    wait_until(lambda: browser.read_video_property("currentTime > pictures[0]?.time + 7 || window.hasFailed"),
               "7 s of playback")
    assert not browser.execute_script("return window.hasFailed")


def test_blocked_page_reports_what_it_missed_and_a_stopped_player_uncovers_the_video(
        deployment, site, publisher, browser):
    site.write_config(deployment.get_seeder_addresses())
    browser.get(site.url + "page.css")
    browser.set_script_timeout(90)
    browser.execute_async_script(EMBED_SCRIPT, deployment.token_path.read_text().strip())
    # The page has up to 3 s of media before it is due.
    browser.execute_script("events.length = 0; for (const end = Date.now() + 7000; Date.now() < end;);")
    wait_until(lambda: browser.execute_script("return events.some(({ type }) => type === 'played')"), "a played event")
    events = browser.execute_script("return events")
    assert [(event.get("reason"), event.get("duration_ms")) for event in events[:3]] == 3 * [("late", 1000)]
    assert [event["segment"] - events[0]["segment"] for event in events] == list(range(len(events)))
    wait_until(lambda: browser.read_video_property("readyState") >= 2, "a picture")
    assert browser.execute_script("player.destroy(); return lastFrame.hidden")


def test_fan_page_retries_its_files_and_names_the_end_truly(deployment, site, sample_path, browser):
    seeders = deployment.start_seeders(4)
    module_path = site.directory / "viewer.wasm"
    hidden_path = module_path.rename(site.directory / "hidden")
    browser.get(f"{site.url}#{deployment.token_path.read_text().strip()}")
    wait_until(lambda: "braidcast.json" in browser.read_texts("#message")[0], "the missing file's name")
    site.write_config(deployment.get_seeder_addresses())
    wait_until(lambda: "viewer.wasm" in browser.read_texts("#message")[0], "the missing file's name")
    hidden_path.rename(module_path)
    browser.wait_for_state("Waiting")
    browser.execute_cdp_cmd("Runtime.evaluate", {"expression": "document.querySelector('video').requestFullscreen()",
                                                 "userGesture": True, "awaitPromise": True})
    wait_until(lambda: "not started" in browser.read_video_property("textTracks[0]?.cues[0]?.text ?? ''"), "a caption")
    deployment.start_publisher(sample_path)
    browser.wait_for_state("Ended")
    wait_until(lambda: browser.execute_script("return !document.fullscreenElement"), "the end of full screen")
    browser.execute_script("const video = document.querySelector('video'); video.focus(); video.src = '';")
    browser.execute_async_script("setTimeout(arguments[0], 500)")  # Two status events.
    assert browser.execute_script("return document.activeElement.tagName") == "VIDEO"
    browser.refresh()
    browser.wait_for_state("Ended")
    for seeder in seeders:
        seeder.kill()
    browser.wait_for_state("No connection")


def test_hls_fallback_follows_pauses_stalls_and_the_next_stream(site, long_sample_path, browser):
    encoder = start_hls_stream(site, long_sample_path, 0)
    open_hls_fallback(site, browser)
    browser.execute_script("document.querySelector('video').pause()")
    lag = "seekable.end(0) - document.querySelector('video').currentTime"
    wait_until(lambda: browser.read_video_property(lag) > 9, "a long buffer")
    browser.execute_async_script("document.querySelector('video').play().finally(arguments[0])")
    browser.wait_for_state("Live")
    assert browser.read_video_property(lag) < 7
    encoder.terminate()
    browser.wait_for_state("Ended")
    assert list_labels_after(browser, PLAY_SCRIPT) == ["Ended"]
    encoder = start_hls_stream(site, long_sample_path, 1000)
    browser.wait_for_state("Live")
    encoder.kill()
    browser.wait_for_state("No signal")
    assert "broadcaster" not in browser.read_texts("#message")[0]
    browser.refresh()
    browser.wait_for_state("No signal")
    assert browser.read_video_property("played.length") == 0


def test_seek_to_the_end_of_a_finished_stream_completes(site, browser):
    # The audio that is written from the last keyframe ends a few milliseconds before the page's timeline.
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72:duration=1.2", "-f", "lavfi", "-i",
                    "sine=duration=1.3", "-c:v", "libx264", "-g", "22", "-c:a", "aac", site.directory / "0.ts"],
                   check=True)
    playlist = PLAYLIST_HEADER + "#EXTINF:1.3,\n0.ts\n"
    play_fixed_playlist(site, browser, playlist)
    replace_playlist(site, playlist + "#EXT-X-ENDLIST\n")
    wait_until(lambda: browser.read_video_property("ended"), "the end of playback")
    assert browser.execute_async_script(f"""let seekCount = 0;
        addEventListener('seeking', () => ++seekCount, true);
        {PLAY_SCRIPT}
        setTimeout(() => arguments[0](seekCount), 1000);""") < 5
    assert browser.read_video_property("ended")


def test_hls_fallback_plays_no_old_media_when_its_tab_is_shown(site, long_sample_path, browser):
    encoder = start_hls_stream(site, long_sample_path, 0)
    open_hls_fallback(site, browser)
    hide_tab(browser)
    encoder.kill()
    browser.wait_for_state("No signal")
    assert list_labels_after(browser, "otherTab.close();") == ["No signal"]
    start_hls_stream(site, long_sample_path, 1000)
    browser.wait_for_state("Live")


def test_hls_fallback_replays_nothing_when_resumed_just_after_a_stall(site, long_sample_path, browser):
    encoder = start_hls_stream(site, long_sample_path, 0)
    open_hls_fallback(site, browser)
    start_position = browser.read_video_property("currentTime")
    wait_until(lambda: browser.read_video_property("currentTime") > start_position + 4, "4 s of playback")
    encoder.kill()
    wait_until(lambda: browser.read_texts("#state") != ["Live"], "a stall")
    browser.execute_async_script("document.querySelector('video').pause(); setTimeout(arguments[0], 2200);")
    assert "Live" not in list_labels_after(browser, PLAY_SCRIPT)
    start_hls_stream(site, long_sample_path, 1000)
    browser.wait_for_state("Live")


@pytest.mark.parametrize("audio_options, has_sound", [
    (["-c:a", "mp2"], False), (["-map", "0", "-map", "0:a", "-c:a:1", "eac3"], True)])
def test_hls_fallback_plays_the_picture_beside_unplayable_audio(
        site, long_sample_path, browser, audio_options, has_sound):
    start_hls_stream(site, long_sample_path, 0, *audio_options)
    open_hls_fallback(site, browser)
    wait_until(lambda: browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > 200, "200 frames")
    assert browser.read_video_property(HAS_SOUND) == has_sound
    assert ("No sound" in browser.read_texts("#notice")[0]) != has_sound


@pytest.mark.parametrize("mux_options", [
    ["-map", "0:a", "-program", "program_num=1:st=2", "-program", "program_num=2:st=0:st=1"],
    ["-map", "0", "-program", "program_num=1:st=2:st=3", "-program", "program_num=2:st=0:st=1",
     "-bsf:2", "noise=drop=1"],
    ["-mpegts_flags", "nit"]], ids=["radio_program", "program_without_video_packets", "network_table"])
def test_hls_fallback_plays_a_program_that_the_pat_does_not_list_first(site, sample_path, browser, mux_options):
    subprocess.run([*FFMPEG, "-i", sample_path, "-map", "0", *mux_options, "-c", "copy", site.directory / "0.ts"],
                   check=True)
    play_fixed_playlist(site, browser, PLAYLIST_HEADER + "#EXTINF:6,\n0.ts\n")
    wait_until(lambda: browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > 50, "50 frames")
    assert browser.read_video_property(HAS_SOUND)


def test_hls_fallback_joins_h264_without_an_idr_picture(site, tmp_path, browser):
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72:duration=70", "-c:v", "libx264", "-preset",
                    "veryfast", "-g", "26", "-x264-params", "intra-refresh=1", tmp_path / "clip.ts"], check=True)
    start_hls_stream(site, tmp_path / "clip.ts", 0, "-ss", 0.5)
    open_hls_fallback(site, browser)
    wait_until(lambda: browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > 200, "200 frames")


def test_hls_fallback_loads_what_follows_a_media_segment_of_one_frame(site, browser):
    playlist = write_media_segments(site, [50, 1] * 9, "-c:a", "aac", "-b:a", "32k")
    play_fixed_playlist(site, browser, playlist)
    wait_until(lambda: "/17.ts" in "".join(site.request_log), "a request for the last media segment", timeout_s=15)


@pytest.mark.parametrize("audio_codecs", [
    ("aac", "none"), ("none", "aac"), ("aac", "mp3"), ("mp3", "aac"), ("aac", "empty")], ids="-".join)
def test_hls_fallback_continues_at_the_media_segment_with_other_audio(site, browser, audio_codecs):
    audio_options = {"aac": ["-c:a", "aac"], "mp3": ["-c:a", "mp3"], "none": ["-an"],
                     "empty": ["-bsf:a", "noise=drop=1"]}
    playlist = PLAYLIST_HEADER
    for numbers, codec, width in zip(([0, 1, 2], [3, 4, 5]), audio_codecs, (128, 160)):
        subprocess.run([
            *FFMPEG, "-f", "lavfi", "-i", f"testsrc2=size={width}x72", "-f", "lavfi", "-i", "sine", "-t", "6", "-c:v",
            "libx264", "-preset", "ultrafast", "-g", "50", *audio_options[codec], "-start_number",
            str(numbers[0]), "-hls_segment_filename", "%d.ts", "unused.m3u8"], cwd=site.directory, check=True)
        playlist += "#EXT-X-DISCONTINUITY\n" + "".join(f"#EXTINF:2,\n{number}.ts\n" for number in numbers)
    play_fixed_playlist(site, browser, playlist)
    wait_until(lambda: browser.read_video_property("videoWidth") == 160, "the second encoder's picture")
    wait_until(lambda: browser.read_video_property("currentTime") > 9, "3 s of its playback")
    assert_continuous_pictures(browser)
    assert (measure_audio_rate(browser) > 2000) == (audio_codecs[1] in ("aac", "mp3"))


def test_hls_fallback_continues_with_an_encoder_without_audio(site, long_sample_path, browser):
    encoder = start_hls_stream(site, long_sample_path, 0)
    open_hls_fallback(site, browser)
    wait_until(lambda: browser.read_video_property(HAS_SOUND), "decoded audio")
    encoder.kill()
    encoder.wait()
    start_hls_stream(site, long_sample_path, 0, "-an", "-hls_flags", "temp_file+append_list")
    wait_until(lambda: measure_audio_rate(browser) < 1000, "the end of the audio")
    frame_count = browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames")
    wait_until(lambda: browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > frame_count + 50
               and browser.read_texts("#state") == ["Live"], "playback without audio", timeout_s=15)


def test_hls_fallback_continues_when_the_audio_packets_end(site, long_sample_path, browser):
    start_hls_stream(site, long_sample_path, 0, "-bsf:a", r"noise=drop=gt(pts*tb\,12)", "-max_interleave_delta", 1)
    open_hls_fallback(site, browser)
    browser.execute_script(RECORD_LABELS_SCRIPT)
    wait_until(lambda: browser.read_video_property("currentTime") > 15, "playback without audio")
    assert browser.execute_script("return labels") == ["Live"]


@pytest.mark.parametrize("audio_options", [["-an"], ["-c:a", "aac", "-bsf:a", "noise=drop=1"]],
                         ids=["track", "packets"])
def test_hls_fallback_continues_at_once_when_audio_ends_without_a_discontinuity(site, browser, audio_options):
    playlist = write_media_segments(site, [51] * 9, "-c:a", "aac")
    first_media = (site.directory / "0.ts").read_bytes()
    write_media_segments(site, [51] * 9, *audio_options)
    (site.directory / "0.ts").write_bytes(first_media)
    play_fixed_playlist(site, browser, playlist)
    browser.wait_for_state("Live")
    wait_until(lambda: browser.read_video_property("currentTime") > 4, "4 s of playback", timeout_s=6)


def test_hls_fallback_plays_audio_while_the_video_packets_pause(site, browser):
    playlist = write_media_segments(site, [51] * 9, "-c:a", "aac")
    video_pid = 0x100
    for number in range(2, 9):
        path = site.directory / f"{number}.ts"
        media = path.read_bytes()
        packets = (media[offset:offset + 188] for offset in range(0, len(media), 188))
        path.write_bytes(b"".join(packet for packet in packets if (packet[1] & 0x1f) << 8 | packet[2] != video_pid))
    play_fixed_playlist(site, browser, playlist)
    wait_until(lambda: browser.read_video_property("currentTime") > 3, "playback of the 4 s with video")
    wait_until(lambda: browser.read_video_property("currentTime") > 10, "6 s of audio without video", timeout_s=10)


def write_channel_changes(site, periods, *output_options):
    """`periods` has a duration in seconds and a channel count for each part of the audio. Returns the playlist."""
    path = site.directory / "audio.aac"
    path.write_bytes(b"".join(
        subprocess.check_output([*FFMPEG, "-f", "lavfi", "-i", f"sine=duration={duration_s}", "-ac", channel_count,
                                 "-f", "adts", "-"]) for duration_s, channel_count in periods))
    return write_media_segments(site, [51] * 9, "-c:a", "copy", *output_options, audio_input=["-i", path])


def test_hls_fallback_plays_through_a_change_of_the_channel_count(site, browser):
    assert_error_free_playback(site, browser, write_channel_changes(site, [(4.2, "2"), (16, "6")]))
    assert browser.read_video_property(HAS_SOUND)


# After a change at 3.8 s, 1.ts has no audio of the new configuration. After one at 7.2 s, that of 3.ts begins late.
@pytest.mark.parametrize("periods", [[(3.8, "2"), (16, "1")], [(4.2, "2"), (3, "1"), (13, "2")]], ids=["one", "two"])
def test_hls_fallback_continues_in_order_at_changes_of_the_channel_count(site, browser, periods):
    play_fixed_playlist(site, browser, write_channel_changes(site, periods, "-bf", "2"))
    wait_until(lambda: browser.read_video_property("currentTime") > 9, "9 s of playback")
    assert browser.read_video_property(HAS_SOUND)
    numbers = re.findall(r"GET /(\d)\.ts", "".join(site.request_log))
    assert numbers == sorted(numbers)


def test_hls_fallback_shows_the_pictures_just_before_a_change_of_the_channel_count(site, browser):
    play_fixed_playlist(site, browser, write_channel_changes(site, [(5.5, "2"), (15, "1")]))
    wait_until(lambda: browser.read_video_property("currentTime") > 7, "7 s of playback")
    assert_continuous_pictures(browser)


def test_hls_fallback_buffers_mp3_without_holes(site, browser):
    playlist = write_media_segments(site, [51] * 9, "-c:a", "mp3", "-b:a", "32k")
    # The audio of 4.ts ends 0.3 s before its video.
    play_fixed_playlist(site, browser, "".join(playlist.partition("4.ts\n")[:2]))
    wait_until(lambda: browser.read_video_property("currentTime") > 1, "1 s of playback")
    replace_playlist(site, playlist)
    wait_until(lambda: browser.read_range_end("buffered") > 12, "a range beyond 4.ts", timeout_s=8)
    assert browser.read_video_property("buffered.length") == 1
    assert browser.read_video_property(HAS_SOUND)


def test_hls_fallback_joins_a_frame_that_two_media_segments_divide(site, browser):
    playlist = write_media_segments(site, [51] * 9, "-an", "-qp", "1")
    paths = [site.directory / f"{number}.ts" for number in (0, 1)]
    first, second = (path.read_bytes() for path in paths)
    paths[0].write_bytes(first + second[:4 * 188])
    paths[1].write_bytes(first[:3 * 188] + second[4 * 188:])  # After the tables.
    assert_error_free_playback(site, browser, playlist)


def test_hls_fallback_joins_a_divided_frame_in_a_stream_without_idr_pictures(site, browser):
    write_media_segments(site, [51] * 9, "-an", "-qp", "1", "-x264-params", "intra-refresh=1:repeat-headers=1")
    first, *rest = ((site.directory / f"{number}.ts").read_bytes() for number in range(9))
    rest[:2] = rest[0] + rest[1][:4 * 188], rest[1][4 * 188:]
    for number, media in enumerate(rest):
        (site.directory / f"{number}.ts").write_bytes(first[:3 * 188] + media)  # After the tables.
    entries = [f"#EXTINF:2.04,\n{number}.ts\n" for number in range(len(rest))]
    assert_error_free_playback(site, browser, PLAYLIST_HEADER + "".join(entries))


@pytest.mark.parametrize("x264_parameters", ["open-gop=1:b-adapt=0", "intra-refresh=1"])
@pytest.mark.parametrize("gap_tags", ["#EXT-X-DISCONTINUITY\n", "#EXT-X-GAP\n#EXTINF:2,\nmissing.ts\n"],
                         ids=["discontinuity", "omission"])
def test_hls_fallback_resumes_after_a_gap_without_an_idr_picture(site, browser, x264_parameters, gap_tags):
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=320x180:duration=16", "-c:v", "libx264", "-preset",
                    "veryfast", "-g", "50", "-x264-params", f"{x264_parameters}:repeat-headers=1", "-hls_time", "1",
                    "-hls_segment_filename", "%d.ts", "unused.m3u8"], cwd=site.directory, check=True)
    entries = [f"#EXTINF:2,\n{number}.ts\n" for number in (0, 2, 4, 6)]
    assert_error_free_playback(site, browser, PLAYLIST_HEADER + gap_tags.join(entries))


def test_hls_fallback_shows_the_first_pictures_after_a_gap_that_took_b_frames(site, browser):
    # 1.ts ends with a P-frame, without the three B-frames that are shown before it.
    playlist = write_media_segments(site, [50, 22, 28, 50, 50, 50], "-c:a", "aac", "-g", "50", "-preset", "veryfast",
                                    "-x264-params", "b-adapt=0:scenecut=0")
    first_playlist = "".join(playlist.partition("1.ts\n")[:2])
    play_fixed_playlist(site, browser, first_playlist)
    wait_until(lambda: browser.read_video_property("currentTime") > 2.3, "playback of 1.ts")
    wait_until(lambda: browser.read_video_property("readyState") < 3, "a stall")
    replace_playlist(site, first_playlist + "#EXT-X-DISCONTINUITY\n" + playlist.partition("3.ts\n")[2])
    wait_until(lambda: browser.read_video_property("currentTime") > 6.3, "playback of 5.ts")
    assert browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > 135  # Of 170; 4.ts has 50.


def write_open_gop_segments(site, last_frame_count=26, *output_options):
    """Returns playlist entries from 0.ts on. Each has one open GOP of 26 frames, but 2.ts only `last_frame_count`."""
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72", "-f", "lavfi", "-i", "sine", "-t", "14",
                    "-c:v", "libx264", "-preset", "veryfast", "-g", "26", "-threads", "1", "-x264-params",
                    "open-gop=1:b-adapt=0:scenecut=0:repeat-headers=1", *output_options, "-hls_time", "0.5",
                    "-hls_segment_filename", "gop%d.ts", "unused.m3u8"], cwd=site.directory, check=True)
    entries = []
    for number in range(12):
        media = (site.directory / f"gop{number + 1}.ts").read_bytes()
        offsets = [offset for offset in range(0, len(media), 188) if media[offset + 1:offset + 3] == b"\x41\x00"]
        frame_count = min(last_frame_count, len(offsets)) if number == 2 else len(offsets)
        (site.directory / f"{number}.ts").write_bytes(media[:[*offsets, len(media)][frame_count]])
        entries.append(f"#EXTINF:{frame_count / 25},\n{number}.ts\n")
    return entries


def play_until_stall(site, browser, playlist):
    """`playlist` has over 2 s of media. The page collects the element's errors in `errorMessages`."""
    play_fixed_playlist(site, browser, playlist)
    wait_without_errors(browser, "currentTime > pictures[0]?.time + 1.5")
    wait_without_errors(browser, "readyState < 3")


def wait_without_errors(browser, video_condition):
    wait_until(lambda: browser.read_video_property(f"{video_condition} || errorMessages.length"), video_condition)
    assert browser.execute_script("return errorMessages") == []


# In the first case, the gap takes the B-frames of the last P-frame. In the second, the picture order count decreases.
@pytest.mark.parametrize("last_frame_count, next_index, output_options", [(3, 5, []), (15, 7, []), (15, 7, ["-an"])],
                         ids=["b_frames", "order_count", "without_audio"])
def test_hls_fallback_decodes_the_whole_open_gop_after_a_gap(site, browser, last_frame_count, next_index,
                                                             output_options):
    entries = write_open_gop_segments(site, last_frame_count, *output_options)
    playlist = PLAYLIST_HEADER + "".join(entries[:3])
    play_until_stall(site, browser, playlist)
    browser.execute_script("document.querySelector('video').onended = () => (window.hasEnded = true)")
    replace_playlist(site, f"{playlist}#EXT-X-DISCONTINUITY\n{''.join(entries[next_index:][:3])}#EXT-X-ENDLIST\n")
    wait_without_errors(browser, "currentTime > 0 && window.hasEnded")
    # The five whole GOPs lose only the leading pictures of their two entry points.
    missing_count = 126 + last_frame_count - browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames")
    assert missing_count <= 0
    assert_continuous_pictures(browser, start_s=LEAD_IN_START_S)
    assert max(list_pictures(browser, "gray_share")) < 0.2  # No picture of a lead-in is shown.


@pytest.mark.parametrize("output_options", [[], ["-an"]], ids=["with_audio", "without_audio"])
def test_open_gops_continue_after_a_long_task_of_the_page_at_a_gap(site, browser, output_options):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """
        const { endOfStream } = MediaSource.prototype;
        MediaSource.prototype.endOfStream = function () {
          MediaSource.prototype.endOfStream = endOfStream;
          endOfStream.call(this);
          window.hasBlocked = true;
          for (const end = Date.now() + 2500; Date.now() < end;);
        };"""})
    entries = write_open_gop_segments(site, 15, *output_options)
    playlist = PLAYLIST_HEADER + "".join(entries[:3])
    play_until_stall(site, browser, playlist)
    playlist += "#EXT-X-DISCONTINUITY\n"
    replace_playlist(site, playlist + entries[7])
    wait_until(lambda: browser.execute_script("return window.hasBlocked"), "the long task")
    replace_playlist(site, playlist + "".join(entries[7:]))
    wait_without_errors(browser, f"currentTime > {LEAD_IN_START_S + 7}")


def test_hls_fallback_restarts_in_played_open_gops_and_shows_no_played_picture(site, browser):
    entries = write_open_gop_segments(site)
    play_until_stall(site, browser, PLAYLIST_HEADER + "".join(entries[:5]))
    browser.execute_script(f"pictures.length = 0; {FAIL_SCRIPT}")
    wait_until(lambda: browser.execute_script("return errorMessages.splice(0).length"), "the element's failure")
    site.response_delay_s = 0.2
    replace_playlist(site, PLAYLIST_HEADER + "".join(entries))
    wait_without_errors(browser, f"currentTime > {LEAD_IN_START_S + 7}")
    assert 4.6 < min(list_pictures(browser, "time")) - LEAD_IN_START_S < 5.4


def test_hls_fallback_seeks_backward_in_open_gops(site, browser):
    play_until_stall(site, browser, PLAYLIST_HEADER + "".join(write_open_gop_segments(site)[:8]))
    # The first two are outside the element's buffer. Within it, a decoder starts before the page sees the seek.
    for position_s in (LEAD_IN_START_S + offset_s for offset_s in (3.8, 1.8, 5.8, 4.8, 5.6)):
        browser.execute_script(f"pictures.length = 0; document.querySelector('video').currentTime = {position_s}")
        wait_until(lambda: len(list_pictures(browser, "time")) > 10, "pictures", timeout_s=2)
        assert list_pictures(browser, "time")[2] == pytest.approx(position_s + 0.1, abs=0.15)
        assert max(list_pictures(browser, "gray_share")) < 0.2
        assert not browser.execute_script("return errorMessages")


def test_open_gops_are_appended_before_the_seek_with_managed_media_source(site, browser):
    # WebKitGTK can hang at the other order, but not in every run.
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """
        window.ManagedMediaSource = MediaSource;
        window.rangeCounts = [];
        const { get, set } = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, 'currentTime');
        Object.defineProperty(HTMLMediaElement.prototype, 'currentTime', { get, set(position) {
          rangeCounts.push(this.buffered.length);
          set.call(this, position);
        } });"""})
    play_until_stall(site, browser, PLAYLIST_HEADER + "".join(write_open_gop_segments(site)[:3]))
    assert set(browser.execute_script("return rangeCounts")) == {1}


def test_hls_fallback_plays_an_open_gop_after_a_frame_without_stuffing(site, browser):
    entries = write_open_gop_segments(site)
    for number in range(len(entries)):
        path = site.directory / f"{number}.ts"
        media = bytearray(path.read_bytes())
        offset = max(offset for offset in range(0, len(media), 188)
                     if media[offset + 1:offset + 3] in (b"\x01\x00", b"\x41\x00"))
        if media[offset + 3] & 0x20:  # Trailing zero bytes replace the last video packet's adaptation field.
            media[offset + 3] &= ~0x20
            media[offset + 4:offset + 188] = media[offset + 5 + media[offset + 4]:offset + 188].ljust(184, b"\0")
        path.write_bytes(media)
    assert_error_free_playback(site, browser, PLAYLIST_HEADER + "".join(entries))


def write_intra_refresh_segments(site, numbers):
    """Returns playlist entries from 0.ts on, for the refresh periods `numbers` of a clip with B-frames."""
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=320x180:duration=16", "-c:v", "libx264", "-preset",
                    "veryfast", "-g", "50", "-threads", "1", "-x264-params", "intra-refresh=1:repeat-headers=1",
                    "-hls_time", "1", "-hls_segment_filename", "period%d.ts", "unused.m3u8"],
                   cwd=site.directory, check=True)
    for index, number in enumerate(numbers):
        (site.directory / f"period{number}.ts").rename(site.directory / f"{index}.ts")
    return [f"#EXTINF:2,\n{index}.ts\n" for index in range(len(numbers))]


def test_hls_fallback_joins_intra_refresh_at_any_recovery_point(site, browser):
    play_until_stall(site, browser, PLAYLIST_HEADER + "".join(write_intra_refresh_segments(site, [6, 7])))


def test_hls_fallback_decodes_all_of_intra_refresh_after_a_gap(site, browser):
    entries = "#EXT-X-DISCONTINUITY\n".join(write_intra_refresh_segments(site, [0, 2, 4, 6]))
    play_until_stall(site, browser, PLAYLIST_HEADER + entries)
    wait_without_errors(browser, "currentTime > 7.5")
    assert browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > 180


def test_hls_fallback_returns_to_the_live_edge_after_a_short_stall_and_a_burst(site, browser):
    playlist = write_media_segments(site, [51] * 9, "-an")
    play_fixed_playlist(site, browser, "".join(playlist.partition("0.ts\n")[:2]))
    browser.wait_for_state("Live")
    wait_until(lambda: browser.read_texts("#state") != ["Live"], "a stall")
    replace_playlist(site, playlist.replace("#EXT-X-START:TIME-OFFSET=0\n", ""))
    wait_until(lambda: browser.read_video_property("currentTime") > 13, "playback near the end of the playlist")
    assert not [time for time in list_pictures(browser, "time") if 5 < time < 10]


def test_hls_fallback_returns_to_the_live_edge_after_a_burst_without_a_stall(site, browser):
    playlist = write_media_segments(site, [51] * 9, "-an")
    play_fixed_playlist(site, browser, "".join(playlist.partition("2.ts\n")[:2]))
    browser.wait_for_state("Live")
    replace_playlist(site, playlist.replace("#EXT-X-START:TIME-OFFSET=0\n", ""))
    wait_until(lambda: browser.read_video_property("currentTime") > 13, "playback near the end of the playlist")
    assert not [time for time in list_pictures(browser, "time") if 5 < time < 10]


def test_hls_fallback_restarts_when_the_playlist_advances_without_playback(site, long_sample_path, browser):
    start_hls_stream(site, long_sample_path, 0)
    open_hls_fallback(site, browser)
    # The present buffers accept no more media, and report no error.
    browser.execute_script("""const { appendBuffer } = SourceBuffer.prototype;
        SourceBuffer.prototype.appendBuffer = () => {};
        document.querySelector('video').onemptied = () => (SourceBuffer.prototype.appendBuffer = appendBuffer);""")
    wait_until(lambda: browser.read_texts("#state") != ["Live"], "a stall")
    wait_until(lambda: browser.read_texts("#state") == ["Live"], "playback", timeout_s=16)


@pytest.mark.parametrize("path, status", [("/stream.m3u8", 0), ("/stream.m3u8", 502), ("/2.ts", 0)])
def test_hls_fallback_keeps_loading_through_a_cdn_outage(site, browser, path, status):
    playlist = write_media_segments(site, [51] * 9, "-an")
    play_fixed_playlist(site, browser, "".join(playlist.partition("1.ts\n")[:2]))
    browser.wait_for_state("Live")
    site.error_statuses[path] = [status] * 8
    replace_playlist(site, "".join(playlist.partition("3.ts\n")[:2]))
    wait_until(lambda: browser.read_range_end("buffered") > 8, "8 s of buffered media", timeout_s=20)
    assert not site.error_statuses[path]
    assert "".join(site.request_log).count("/0.ts") == 1


@pytest.mark.parametrize("keyframe_interval", ["51", "204"])
def test_hls_fallback_repeats_no_media_at_a_restart(site, browser, keyframe_interval):
    playlist = write_media_segments(site, [51] * 9, "-c:a", "aac", "-g", keyframe_interval)
    play_fixed_playlist(site, browser, "".join(playlist.partition("1.ts\n")[:2]))
    wait_until(lambda: browser.read_video_property("currentTime") > 3.2, "playback of 1.ts")
    wait_until(lambda: browser.read_video_property("readyState") < 3, "a stall")
    browser.execute_script(FAIL_SCRIPT)
    replace_playlist(site, playlist)
    wait_until(lambda: browser.read_video_property("currentTime") > 5, "playback of 2.ts")
    assert browser.read_video_property("played.start(0)") == pytest.approx(4, abs=0.3)


def test_hls_fallback_completes_a_slow_download_without_a_restart(site, browser):
    playlist = write_media_segments(site, [51] * 9, "-an")
    with open(site.directory / "1.ts", "ab") as media_file:
        media_file.write(b"\x47\x1f\xff\x10".ljust(188, b"\xff") * 35_000)  # Null packets for a download of 13 s.
    browser.set_network_conditions(latency=0, throughput=500_000)
    play_fixed_playlist(site, browser, playlist)

    def change_playlist():
        replace_playlist(site, f"{playlist}# {len(site.request_log)}\n")
        assert "".join(site.request_log).count("/1.ts") <= 1
        return browser.read_video_property("currentTime") > 3

    wait_until(change_playlist, "playback of 1.ts")


def test_video_that_resumes_after_the_end_is_not_live(deployment, site, sample_path, browser):
    deployment.start_seeders(3)
    site.write_config(deployment.get_seeder_addresses())
    browser.get(f"{site.url}#{deployment.token_path.read_text().strip()}")
    browser.wait_for_state("Waiting")
    browser.execute_script("""document.querySelector('video').addEventListener(
        'playing', ({ target }) => target.pause(), { once: true })""")
    deployment.start_publisher(sample_path)
    browser.wait_for_state("Ended")
    assert list_labels_after(browser, "") == ["Ended"]  # The last segment becomes old.
    assert list_labels_after(browser, PLAY_SCRIPT) == ["Ended"]


@pytest.mark.parametrize("change_time_s, new_channel_count", [(4.5, 6), (17.5, 1), (17.5, 6)])
def test_page_plays_through_an_audio_format_change_between_keyframes(
        deployment, tmp_path, browser, change_time_s, new_channel_count):
    audio = b"".join(subprocess.check_output([*FFMPEG, "-f", "lavfi", "-i", f"sine=duration={duration_s}",
                                              "-ac", str(channel_count), "-f", "adts", "-"])
                     for duration_s, channel_count in [(change_time_s, 2), (29.5 - change_time_s, new_channel_count)])
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72:duration=30", "-i", "-", "-c:v", "libx264",
                    "-preset", "ultrafast", "-g", "750", "-c:a", "copy", tmp_path / "clip.ts"], input=audio, check=True)
    deployment.start_seeders(3)
    browser.get(start_http_viewer(deployment).url)
    browser.wait_for_state("Waiting")
    browser.execute_script(RECORD_LABELS_SCRIPT)
    publisher = deployment.start_publisher(tmp_path / "clip.ts")
    publisher.wait_for_events("published", int(change_time_s) + 8, timeout_s=60)
    assert "Cannot decode" not in browser.execute_script("return labels")
    browser.wait_for_state("Live")


def test_player_page_says_busy_in_a_sixth_tab_and_forgets_an_old_skip(deployment, publisher, browser):
    viewer = start_http_viewer(deployment)
    for index in range(6):
        if index > 0:
            browser.switch_to.new_window("tab")
        browser.get(viewer.url)
    browser.wait_for_state("Busy")
    first_tab, *_, last_tab = browser.window_handles
    browser.switch_to.window(first_tab)
    browser.close()
    browser.switch_to.window(last_tab)
    browser.wait_for_state("Live")
    assert browser.execute_async_script("""
        const { renderStatistics } = await import('./dashboard.js');
        const segment = { segment: 1, state: 'skipped', skip_reason: 'late', received_packet_counts: {} };
        arguments[0]([{ skipped_count: 1, segments: [segment] }, { skipped_count: 0 }].map((statistics) => {
          renderStatistics(statistics, {});
          return document.querySelector('#skip-reason').textContent;
        }));""") == ["last: late", "segments"]


def test_page_falls_back_while_it_is_starting_without_any_media(site, browser):
    site.write_config(allocate_address(), "--hls-url", site.url + "stream.m3u8")
    (site.directory / "worker.js").unlink()
    (site.directory / "worker.js").write_text(
        "postMessage({ type: 'status', state: 'starting', senders: [{ receive_rate_kbps: 0 }] });")
    browser.get(site.url)
    wait_until(lambda: "stream.m3u8" in "".join(site.request_log), "a request for the playlist")
