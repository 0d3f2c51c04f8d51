"""Expected failures of players that get the source's exact bytes."""
import subprocess
import time

import pytest

from players import compute_frame_checksums, start_encoder, start_http_viewer, start_player
from processes import allocate_address, wait_until
from streams import FFMPEG


@pytest.mark.xfail(reason="mpv resets its playback when the timestamps jump", strict=False, raises=AssertionError)
def test_mpv_with_default_options_shows_every_frame_after_an_encoder_restart(deployment, long_sample_path, sample_path):
    input_url = f"udp://{allocate_address()}"
    deployment.start_seeders(3)
    deployment.start_publisher(input_url).wait_for_log("publishing with")
    viewer = start_http_viewer(deployment)
    read_checksums = start_player(deployment, ["mpv", viewer.url + "stream.ts"])
    encoder = start_encoder(deployment, long_sample_path, "-f", "mpegts", input_url)
    wait_until(lambda: len(read_checksums()) >= 150, "150 frames", 60)
    encoder.kill()
    encoder.wait()
    start_encoder(deployment, sample_path, "-f", "mpegts", input_url)
    expected = compute_frame_checksums(sample_path)[:100]
    wait_until(lambda: expected[-1] in read_checksums(), "the 100th frame after the restart")
    assert set(expected) <= set(read_checksums())


@pytest.mark.xfail(reason="the encoder sends its parameter sets only once", strict=True, raises=AssertionError)
def test_player_that_joins_x265_intra_refresh_gets_a_picture(deployment, tmp_path):
    source_path = tmp_path / "source.ts"
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", "testsrc2=size=128x72:duration=90", "-c:v", "libx265", "-preset",
                    "ultrafast", "-x265-params", "intra-refresh=1:repeat-headers=0:log-level=none",
                    "-flags", "+global_header", source_path], check=True)
    deployment.start_seeders(3)
    deployment.start_publisher(source_path).wait_for_events("published", 8)
    viewer = deployment.start_viewer()
    viewer.wait_for_events("played", 4, timeout_s=60)
    frames = subprocess.run([*FFMPEG, "-i", viewer.output_path, "-f", "rawvideo", "-"], capture_output=True).stdout
    assert frames


@pytest.mark.xfail(reason="a queued segment is skipped only once the player is 2.5 s behind", strict=True,
                   raises=pytest.fail.Exception)
def test_skip_of_a_stalled_player_is_reported_within_a_second_of_its_deadline(deployment, publisher):
    viewer = deployment.start_viewer("--output", "-", stdout=subprocess.PIPE)
    due_time_ms = viewer.wait_for_events("skipped")[0]["time_ms"]
    # A segment is due up to 200 ms before its deadline.
    if (delay_ms := time.time() * 1000 - due_time_ms - 200) > 1000:
        pytest.fail(f"the skip was reported {delay_ms:.0f} ms after its deadline; expected at most 1000 ms")
