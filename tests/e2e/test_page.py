"""What the player page plays, and what it says when it does not."""
import contextlib
import signal
import subprocess
import time

from deployment import Deployment
from players import start_encoder, start_http_viewer, start_nginx, start_server_viewer
from processes import allocate_address, allocate_port, wait_until
from streams import make_encoder_command

AUDIO_PID = 0x101
OPEN_GOP = "-preset veryfast -tune film -bf 3 -x264-params open-gop=1:b-adapt=0:scenecut=0"
# ffmpeg's options, and the tracks that the page must play.
STREAMS = {
    "open_gop": (f"{OPEN_GOP} -g 26", "H.264 · AAC"),
    "short_open_gop_without_cabac": (f"{OPEN_GOP}:cabac=0 -g 12", "H.264 · AAC"),
    "intra_refresh_with_absent_audio": ("-x264-params intra-refresh=1", "H.264"),
    "mp2": ("-c:a mp2", "H.264"),
    "mp2_then_mp3": ("-map 0 -map 1 -map 1 -c:a:0 mp2 -c:a:1 libmp3lame", "H.264 · MP3"),
    "radio_and_ac3_first": ("-map 0 -map 1 -map 1 -map 1 -c:a:0 ac3 -c:a:2 mp2 -program st=3 -program st=0:st=1:st=2",
                            "H.264 · AAC"),
}
LIST_CLIPPED_TEXTS_SCRIPT = """
    return [...document.querySelectorAll('html, #totals dd, .panel')]
      .filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.innerText)"""


def encode_stream(name):
    media = subprocess.check_output([*make_encoder_command(45, "128x72"), "-b:v", "200k", "-x264-params",
                                     "nal-hrd=none", *STREAMS[name][0].split(), "-"])
    packets = (media[offset:offset + 188] for offset in range(0, len(media), 188))
    return b"".join(packet for packet in packets
                    if "absent_audio" not in name or int.from_bytes(packet[1:3], "big") & 0x1FFF != AUDIO_PID)


def test_page_joins_unusual_streams(tmp_path, browser):
    with contextlib.ExitStack() as stack:
        viewers = {}
        for name in STREAMS:
            deployment = stack.enter_context(Deployment(tmp_path / name))
            (tmp_path / f"{name}.ts").write_bytes(encode_stream(name))
            deployment.start_seeders(3)
            deployment.start_publisher(tmp_path / f"{name}.ts")
            viewers[name] = start_http_viewer(deployment)
        for name, viewer in viewers.items():
            wait_until(lambda: len(viewer.read_events("played")) >= 2, "a segment after the IDR picture")
            browser.get(viewer.url)
            wait_until(lambda: browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames") > 35,
                       f"over a group of pictures of {name}")
            assert browser.read_texts("#format") == [f"128 × 72 · {STREAMS[name][1]}"]


def test_page_behind_a_proxy_names_each_state(deployment, browser, long_sample_path):
    input_url, address, port = f"udp://{allocate_address()}", allocate_address(), allocate_port()
    page_url = f"http://tv.test:{port}/live/"
    seeders = deployment.start_seeders(4)
    deployment.start_publisher(input_url).wait_for_log("publishing with")
    viewer = start_server_viewer(deployment, "--http", address)
    start_nginx(deployment, f"server {{ listen 127.0.0.1:{port}; location /live/ {{ proxy_pass http://{address}/; }}}}",
                f"http://127.0.0.1:{port}/live/")
    encoder = start_encoder(deployment, long_sample_path, "-f", "mpegts", input_url)
    browser.get(page_url)
    wait_until(lambda: "--http-public-url" in browser.read_texts("#screen")[0], "the setting's name on the page")
    viewer.kill()
    viewer.wait()
    viewer = start_server_viewer(deployment, "--http", address, "--http-public-url", page_url, "--live-delay-ms", 2000)
    browser.get(page_url)
    browser.wait_for_state("Live")
    assert page_url + "stream.m3u8" in browser.read_texts("#addresses code")
    for width in (1280, 360):
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                                {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False})
        assert not browser.execute_script(LIST_CLIPPED_TEXTS_SCRIPT)

    browser.execute_script("document.querySelector('video').pause()")
    viewer.wait_for_events("played")
    buffer_end_s = browser.read_video_property("buffered.end(0)")
    viewer.send_signal(signal.SIGSTOP)
    browser.wait_for_state("Not responding")
    viewer.send_signal(signal.SIGCONT)
    viewer.wait_for_events("played", 2)
    assert viewer.read_events("skipped")
    browser.wait_for_state("Paused")
    assert browser.read_video_property("buffered.end(0)") == buffer_end_s  # So no pause is too long.
    browser.execute_script("document.querySelector('video').play()")
    time.sleep(1.5)  # Longer than the old buffer.
    browser.wait_for_state("Live")

    encoder.terminate()
    browser.wait_for_state("No signal")
    for seeder in seeders:
        seeder.kill()
    browser.wait_for_state("No connection")
    assert browser.read_texts("#sender-count") == ["Mbit/s from 0 senders"]
    viewer.kill()
    browser.wait_for_state("Disconnected")
    assert browser.read_texts("#delay, #rate, #senders tr") == ["–", "0.0"]


def test_page_plays_the_next_stream(deployment, browser, sample_path):
    deployment.start_seeders(3)
    address = allocate_address()
    viewer = start_server_viewer(deployment, "--http", address, "--live-delay-ms", 2000)
    browser.get(f"http://{address}/")
    publishers = []
    for _ in range(2):
        publishers.append(deployment.start_publisher(sample_path))
        browser.wait_for_state("Live")
        browser.wait_for_state("Ended")
        assert publishers[-1].wait(30) == 0
    viewer.terminate()
    assert viewer.wait(10) == 0
    assert ([event["sha256"] for event in viewer.read_events()] ==
            [event["sha256"] for publisher in publishers for event in publisher.read_events("published")])
