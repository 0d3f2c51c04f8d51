"""The HLS fallback selects the same tracks as the WebTransport viewer, and names the codecs that it cannot play."""
import re
import subprocess

import pytest

from processes import wait_until
from streams import FFMPEG
from test_page_states import HAS_SOUND, PLAYLIST_HEADER, play_fixed_playlist, replace_playlist

# Inputs 0 and 1 differ in width. Input 2 is a tone, and input 3 is silence.
INPUTS = ["testsrc2=size=128x72", "testsrc2=size=160x72", "sine", "anullsrc=channel_layout=mono"]
TWO_PROGRAMS = "-program program_num=1:st=1 -program program_num=2:st=0"


def write_clip(site, options, segment_duration_s=2):
    """Cuts 12 s of media at the keyframes of the first video track that has any. Returns the playlist."""
    media = subprocess.check_output([
        *FFMPEG, *(word for source in INPUTS for word in ("-f", "lavfi", "-i", source)), "-t", "12", "-c:v", "libx264",
        "-preset", "ultrafast", "-g", "50", "-c:a", "aac", "-max_interleave_delta", "0", *options.split(), "-f",
        "mpegts", "-"])
    packets = [media[offset:offset + 188] for offset in range(0, len(media), 188)]
    tables = b"".join({packet[1:3]: packet for packet in packets if packet[1] in (0x40, 0x50)}.values())
    keyframes = [(packet[2], index) for index, packet in enumerate(packets) if packet[1] == 0x41 and packet[3] & 0x20
                 and packet[5] & 0x40 and packet[5 + packet[4]:].startswith(b"\x00\x00\x01\xe0")]
    indices = [index for pid, index in keyframes if pid == keyframes[0][0]]
    for number, (start, end) in enumerate(zip(indices, [*indices[1:], None])):
        (site.directory / f"{number}.ts").write_bytes(tables + b"".join(packets[start:end]))
    return PLAYLIST_HEADER + "".join(f"#EXTINF:{segment_duration_s},\n{number}.ts\n" for number in range(len(indices)))


def list_requested_numbers(site):
    return [int(number) for number in re.findall(r"GET /(\d+)\.ts", "".join(site.request_log))]


def wait_for_position(browser, position_s):
    wait_until(lambda: browser.read_video_property("currentTime") > position_s, f"playback beyond {position_s} s")


# The preferred track's first keyframe is in 2.ts. With 75, it also has frames in 1.ts.
@pytest.mark.parametrize("options", [
    rf"-map 1 -map 0 {TWO_PROGRAMS} -bsf:1 noise=drop=lt(n\,100)",
    rf"-map 1 -map 0 {TWO_PROGRAMS} -bsf:1 noise=drop=lt(n\,75)",
    r"-map 0 -map 1 -bsf:0 noise=drop=lt(n\,101) -g:0 101"], ids=["program", "program_within_a_gop", "track"])
def test_hls_fallback_changes_to_the_preferred_video_at_its_first_keyframe(site, browser, options):
    play_fixed_playlist(site, browser, write_clip(site, options))
    wait_for_position(browser, 6)
    assert browser.read_video_property("videoWidth") == 128
    assert list_requested_numbers(site)[:5] == [0, 1, 2, 3, 4]


def test_hls_fallback_starts_at_once_after_the_last_audio_before_an_outage(site, browser):
    playlist = write_clip(site, "-map 0 -map 2")
    media = (site.directory / "0.ts").read_bytes()
    packets = [media[offset:offset + 188] for offset in range(0, len(media), 188) if media[offset + 2] == 1]
    second_pes_index = [index for index, packet in enumerate(packets) if packet[1] & 0x40][1]
    (site.directory / "0.ts").write_bytes(b"".join(packets[:second_pes_index]) + (site.directory / "3.ts").read_bytes())
    play_fixed_playlist(site, browser, re.sub(r"#EXTINF:2,\n[123]\.ts\n", "", playlist))
    wait_for_position(browser, 2)
    assert browser.read_video_property("played.start(0)") < 1


def test_hls_fallback_keeps_its_program_through_a_media_segment_without_its_frames(site, browser):
    play_fixed_playlist(site, browser, write_clip(
        site, rf"-map 1 -map 0 {TWO_PROGRAMS} -bsf:1 noise=drop=between(n\,50\,99)"))
    wait_for_position(browser, 5)
    assert browser.read_video_property("videoWidth") == 128
    assert browser.read_video_property("played.start(0)") < 1


@pytest.mark.parametrize("options", [
    "-map 0 -map 3 -map 2 -bsf:1 noise=drop=1", "-map 0 -map 3 -map 2 -c:1 mp2 -bsf:1 noise=drop=1",
    "-map 1 -map 0 -map 2 -bsf:0 noise=drop=1", "-map 0 -map 3 -map 2 -c:1 ac3", "-map 1 -map 0 -map 2 -c:0 libx265"],
    ids=["empty_aac", "empty_mp2", "empty_h264", "ac3", "hevc"])
def test_hls_fallback_omits_an_empty_or_unplayable_first_track(site, browser, options):
    play_fixed_playlist(site, browser, write_clip(site, options))
    wait_for_position(browser, 3)
    assert browser.read_video_property("videoWidth") == 128
    assert browser.read_video_property(HAS_SOUND)
    assert "No sound" not in browser.read_texts("#notice")[0]
    assert browser.read_texts("#state") != ["Unsupported"]


def test_hls_fallback_changes_to_the_first_audio_track_when_its_packets_begin(site, browser):
    play_fixed_playlist(site, browser, write_clip(site, r"-map 0 -map 2 -map 3 -bsf:1 noise=drop=lt(n\,200)"))
    wait_for_position(browser, 7)
    assert browser.read_video_property("webkitAudioDecodedByteCount") > 15_000  # All of the silence has 6 kB.
    assert list_requested_numbers(site)[:5] == [0, 1, 2, 3, 4]


def test_hls_fallback_changes_to_the_first_audio_track_without_video(site, browser):
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", INPUTS[2], "-f", "lavfi", "-i", INPUTS[3], "-map", "0", "-map", "1",
                    "-t", "12", "-c:a", "aac", "-bsf:0", r"noise=drop=lt(n\,200)", "-max_interleave_delta", "0", "-f",
                    "segment", "-reference_stream", "1", site.directory / "%d.ts"], check=True)
    play_fixed_playlist(site, browser, PLAYLIST_HEADER + "".join(f"#EXTINF:2,\n{number}.ts\n" for number in range(6)))
    wait_for_position(browser, 8)
    assert browser.read_video_property("webkitAudioDecodedByteCount") > 15_000
    assert list_requested_numbers(site)[:5] == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("options", [
    r"-map 0 -map 2 -map 3 -bsf:1 noise=drop=lt(n\,200)", "-map 0 -map 3 -map 2 -bsf:1 noise=drop=1"],
    ids=["late_first_track", "empty_first_track"])
def test_hls_fallback_selects_audio_without_the_random_access_indicator(site, browser, options):
    playlist = write_clip(site, options)
    for path in site.directory.glob("*.ts"):
        media = bytearray(path.read_bytes())
        for offset in range(0, len(media), 188):
            if media[offset + 3] & 0x20 and media[offset + 4]:
                media[offset + 5] &= ~0x40
        path.write_bytes(media)
    play_fixed_playlist(site, browser, playlist)
    wait_until(lambda: browser.read_video_property("webkitAudioDecodedByteCount") > 15_000, "15 kB of decoded audio",
               timeout_s=10)


@pytest.mark.parametrize("options", ["-c:a libopus", "-mpegts_flags latm", "-c:a libopus -ac 6", "-ac 6"])
def test_hls_fallback_plays_each_audio_codec_of_the_browser(site, browser, options):
    play_fixed_playlist(site, browser, write_clip(site, f"-map 0 -map 2 {options}"))
    wait_for_position(browser, 3)
    assert browser.read_video_property(HAS_SOUND) and not browser.execute_script("return errorMessages")


@pytest.mark.parametrize("options, codec_name", [
    ("-c:a ac3", "AC-3"), ("-c:a ac3 -mpegts_flags system_b", "AC-3"),
    ("-af aformat=channel_layouts=5.1(side)", "this channel layout of AAC")])
def test_hls_fallback_names_unplayable_audio(site, browser, options, codec_name):
    play_fixed_playlist(site, browser, write_clip(site, f"-map 0 -map 2 {options}"))
    browser.wait_for_state("Live")
    assert browser.read_texts("#notice")[0].startswith(f"No sound. This browser cannot play {codec_name}.")


@pytest.mark.xfail(reason="the page gives the browser no frames of these formats", strict=True,
                   raises=pytest.fail.Exception)
@pytest.mark.parametrize("options", ["-c:a mp2", "-af aformat=channel_layouts=5.1(side)"], ids=["mp2", "side_layout"])
def test_page_plays_the_audio_of_ffmpeg_defaults(site, browser, options):
    play_fixed_playlist(site, browser, write_clip(site, f"-map 0 -map 2 {options}"))
    browser.wait_for_state("Live")
    if (notice := browser.read_texts("#notice")[0]).startswith("No sound."):
        pytest.fail(notice)


@pytest.mark.parametrize("options, codec_name", [
    ("-map 2 -c:v mpeg2video", "MPEG-2 video"), ("-map 2 -c:v libx265", "HEVC"), ("-c:v libx265", "HEVC")])
def test_hls_fallback_names_unplayable_video_until_the_stream_ends(site, browser, options, codec_name):
    playlist = "".join(write_clip(site, f"-map 0 {options}").partition("2.ts\n")[:2])
    play_fixed_playlist(site, browser, playlist)
    browser.wait_for_state("Unsupported")
    assert codec_name in browser.read_texts("#message")[0]
    replace_playlist(site, playlist + "#EXT-X-ENDLIST\n")
    browser.wait_for_state("Ended")


def test_hls_fallback_plays_media_segments_of_one_frame(site, browser):
    play_fixed_playlist(site, browser, write_clip(site, "-map 0 -map 2 -vf fps=1 -g 1", segment_duration_s=1))
    wait_until(lambda: browser.read_range_end("buffered") > 9, "9 s of buffered media", timeout_s=8)
