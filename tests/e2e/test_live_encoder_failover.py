"""A running encoder's stream reaches a browser and a recorder unchanged while servers fail under load."""
import contextlib
import hashlib
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from processes import BRAIDCAST, allocate_address, wait_until
from streams import make_encoder_command

LOAD_VIEWER_COUNT = 10


def copy_encoder_output(encoder, publishers):
    """Writes the output of `encoder` to the standard input of each of `publishers`, and returns all of it."""
    source = bytearray()
    while chunk := encoder.stdout.read1():
        source += chunk
        for publisher in publishers:
            with contextlib.suppress(BrokenPipeError):
                publisher.stdin.write(chunk)
    for publisher in publishers:
        publisher.stdin.close()
    return bytes(source)


def assert_events_cover_source(viewer, source):
    """Compares the played digests with the encoder's bytes, so that no publisher's record is trusted."""
    assert viewer.read_events("skipped", "gap") == []
    offset = 0
    for event in viewer.read_events("played"):
        expected_digest = hashlib.sha256(source[offset:offset + event["size_bytes"]]).hexdigest()
        assert event["sha256"] == expected_digest, f"{viewer.name} differs from the source at offset {offset}"
        offset += event["size_bytes"]
    assert offset == len(source)


@pytest.mark.exclusive
def test_browser_and_recorder_get_every_byte_through_seeder_kills_and_a_takeover(deployment, site):
    standby_address = allocate_address()
    seeders = deployment.start_seeders(7, "--publisher", f"{deployment.publisher_address},{standby_address}")
    primary = deployment.start_publisher("-", stdin=subprocess.PIPE, bufsize=0)
    primary.wait_for_log("publishing with")
    standby = deployment.start_publisher("-", "--standby", address=standby_address, stdin=subprocess.PIPE, bufsize=0)
    standby.wait_for_log("on standby")
    site.write_config(deployment.get_seeder_addresses())
    browser = site.start_browser("chromium")
    recorder = deployment.start_viewer()
    report_path = deployment.directory / "load.json"
    load = deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
        "--viewers", LOAD_VIEWER_COUNT, "--duration-s", 300, "--report", report_path])
    recorder.wait_for_log("no stream has started")
    wait_until(lambda: any(event["label"] == "Waiting" for event in browser.read_events("status")),
               "the status 'Waiting'", 60)

    encoder = deployment.start_process("ffmpeg", [*make_encoder_command(300, input_options=["-re"]), "-"],
                                       stdout=subprocess.PIPE)
    source_future = ThreadPoolExecutor(1).submit(copy_encoder_output, encoder, [primary, standby])
    for process in [seeders[0], seeders[1], primary, seeders[2]]:
        browser.wait_for_events("played", 2)
        process.kill()
    standby.wait_for_events("published", 3)
    encoder.terminate()
    source = source_future.result(30)

    assert [process.wait(60) for process in (standby, recorder, load)] == [0, 0, 0]
    wait_until(lambda: browser.read_events("ended"), "the browser's 'ended' event")
    assert hashlib.sha256(recorder.output_path.read_bytes()).digest() == hashlib.sha256(source).digest()
    assert_events_cover_source(recorder, source)
    assert_events_cover_source(browser, source)
    assert browser.read_events("picture")
    report = json.loads(report_path.read_text())
    assert report["skipped_segments"] == 0
    assert report["viewer_segments"] == LOAD_VIEWER_COUNT * len(recorder.read_events("played"))
