"""Real players on `watch --http`."""
import re
import signal
import time

from players import compute_frame_checksums, get_sample_directory, start_encoder, start_http_viewer, start_player
from processes import allocate_address, fetch_url, wait_until

FRAME_RATE = 25


def test_players_join_mid_stream_and_continue_after_a_skip_and_an_encoder_restart(
        deployment, browser, long_sample_path, sample_path):
    input_url = f"udp://{allocate_address()}"
    deployment.start_seeders(4)
    deployment.start_publisher(input_url).wait_for_log("publishing with")
    viewer = start_http_viewer(deployment)
    encoder = start_encoder(deployment, long_sample_path, "-f", "mpegts", input_url)
    viewer.wait_for_events("played", 2)

    browser.open_page(viewer.url)
    players = {"chromium": lambda: [checksum for _, checksum in browser.read_frames()]}
    for path in ("stream.ts", "stream.m3u8"):
        players[f"ffmpeg {path}"] = start_player(deployment, ["ffmpeg", "-analyzeduration", "200000", "-i",
                                                              viewer.url + path])
    players["mpv"] = start_player(deployment, ["mpv", "--profile=low-latency", "--loop-playlist", "--cache=no",
                                               "--stream-lavf-o=recv_buffer_size=65536",
                                               viewer.url + "stream.ts?until=discontinuity"])
    for name, read_checksums in players.items():
        wait_until(lambda: len(read_checksums()) >= 10, f"the first frames in {name}")
    assert len(browser.read_texts("#senders tr")) == 4
    assert all(re.search(r"\d%\s+\d+ ms", row) for row in browser.read_texts("#senders tr"))
    assert browser.read_texts("#segments .played div")
    assert not browser.read_texts("button:not([hidden])")

    viewer.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    viewer.send_signal(signal.SIGCONT)
    wait_until(lambda: viewer.read_events("skipped"), "a skip")
    viewer.wait_for_events("played", 2)
    wait_until(lambda: browser.read_texts("#segments .skipped") and browser.read_texts("#skipped") != ["0"],
               "the skip on the page")

    encoder.terminate()
    encoder.wait()
    start_encoder(deployment, sample_path, "-f", "mpegts", input_url)  # Its picture has another size.
    second_run = compute_frame_checksums(sample_path)
    late_frames = set(second_run[3 * FRAME_RATE:])
    for name, read_checksums in players.items():
        wait_until(lambda: late_frames.intersection(read_checksums()), f"frames from after the restart in {name}")
    received = {name: read_checksums() for name, read_checksums in players.items()}
    viewer.terminate()
    assert viewer.wait(10) == 0

    first_run = compute_frame_checksums(long_sample_path)
    played = compute_frame_checksums(viewer.output_path)
    source_indexes = {checksum: index for index, checksum in enumerate(first_run + second_run)}
    played_indexes = [source_indexes[checksum] for checksum in played]
    break_indexes = {later for earlier, later in zip(played_indexes, played_indexes[1:]) if later != earlier + 1}
    near_breaks = {index + offset for index in break_indexes for offset in range(3 * FRAME_RATE)}
    for name, checksums in received.items():
        indexes = [source_indexes[checksum] for checksum in checksums]
        assert indexes == sorted(indexes), name
        assert any(min(break_indexes) <= index < len(first_run) for index in indexes), name
        if name == "chromium":  # A browser drops frames to keep up.
            continue
        assert indexes[0] % FRAME_RATE == 0, name
        missing = {index for index in played_indexes if indexes[0] <= index <= indexes[-1]} - set(indexes)
        # mpv reconnects at each break, and joins at a later keyframe if that takes it over a second.
        assert missing <= (near_breaks if name == "mpv" else set()), name


def test_page_names_a_codec_that_the_browser_cannot_play(deployment, browser):
    deployment.start_seeders(3)
    viewer = start_http_viewer(deployment)
    browser.open_page(viewer.url)
    wait_until(lambda: browser.read_texts("#state") == ["Waiting"], "the page to wait for the stream")
    deployment.start_publisher(get_sample_directory() / "hevc.ts")
    wait_until(lambda: "cannot play HEVC" in browser.read_texts("#message")[0], "a message that names HEVC")


def test_page_of_another_origin_cannot_read_the_viewer(deployment, browser):
    deployment.start_seeders(1)
    viewer = start_http_viewer(deployment)
    assert fetch_url(viewer.url + "statistics.json")[0] == 200
    # The viewer's own pages forbid requests to other origins, so the other page is a directory listing.
    other_address = allocate_address()
    host, port = other_address.split(":")
    (deployment.directory / "empty").mkdir()
    deployment.start_process("server", ["/usr/bin/python3", "-m", "http.server", "--bind", host, port],
                             cwd=deployment.directory / "empty")
    wait_until(lambda: fetch_url(f"http://{other_address}/")[0] == 200, "the other server")
    browser.get(f"http://{other_address}/")
    script = "fetch(arguments[0], {mode: arguments[1]}).then(() => true, () => false).then(arguments[2])"
    assert browser.execute_async_script(script, "/", "cors")
    for mode in ("cors", "no-cors"):
        assert not browser.execute_async_script(script, viewer.url + "statistics.json", mode)
