"""Real ffmpeg and the sample streams as input. Cases run concurrently, because each takes real time."""
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from deployment import Deployment
from players import compute_frame_checksums, get_sample_directory, start_encoder
from processes import allocate_address, wait_until
from streams import FFMPEG, assert_same_bytes

FRAME_RATE = 25
PASSPHRASE = "passphrase=correct-horse"
# The publisher's input and ffmpeg's output arguments. {} stands for the address.
NETWORK_INPUTS = {
    "udp": ("udp://{}", ["-f", "mpegts", "udp://{}"]),
    "udp_large_datagrams": ("UDP://@{}", ["-f", "mpegts", "udp://{}?pkt_size=9000"]),
    "rtp": ("rtp://{}", ["-f", "rtp_mpegts", "rtp://{}?rtcpport=CONTROL_PORT"]),
    "srt_listener": ("srt://{}?mode=listener&" + PASSPHRASE, ["-f", "mpegts", "srt://{}?" + PASSPHRASE]),
    "srt_caller": ("srt://{}?" + PASSPHRASE, ["-f", "mpegts", "srt://{}?mode=listener&" + PASSPHRASE]),
}
SAMPLE_BATCHES = [
    ["gop_250_frames", "encoder_restart", "encoder_crash_mid_packet", "audio_only", "fps_0_25", "gop_1s", "gop_2s",
     "mpeg2_video", "mpeg4_visual", "open_gop", "intra_refresh", "fps_1", "unusual_pids"],
    ["fps_29_97", "fps_50", "b_frames", "hevc", "two_audio_tracks", "cbr_null_packets", "timestamp_wrap"],
    ["vbr_large_keyframes", "starts_mid_packet", "starts_mid_gop", "no_random_access_indicator", "multi_program"],
]


def run_cases(tmp_path, check_case, names):
    """Calls `check_case` for all `names` at once, each with its own deployment of three seeders and a viewer."""
    def run_case(name):
        (tmp_path / name).mkdir()
        with Deployment(tmp_path / name) as deployment:
            deployment.start_seeders(3)
            try:
                check_case(deployment, deployment.start_viewer(), name)
            except Exception as error:
                raise AssertionError(f"case {name} failed") from error

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(run_case, names))


def start_network_publisher(deployment, input_url):
    publisher = deployment.start_publisher(input_url)
    publisher.wait_for_log("publishing with")
    return publisher


def check_sample(deployment, viewer, name):
    path = get_sample_directory() / f"{name}.ts"
    publisher = deployment.start_publisher(path)
    assert publisher.wait(60) == 0 and viewer.wait(30) == 0
    source, output = path.read_bytes(), viewer.output_path.read_bytes()
    if name == "starts_mid_gop":
        assert source.endswith(output)
        assert compute_frame_checksums(viewer.output_path) == compute_frame_checksums(path.with_name("gop_2s.ts"))[50:]
    elif name in ("starts_mid_packet", "encoder_crash_mid_packet"):
        crash_offset = path.stat().st_size - path.with_name("gop_2s.ts").stat().st_size - 88
        offset = 0 if name == "starts_mid_packet" else crash_offset
        assert "discarded 88 input bytes" in publisher.read_log()
        assert (output == source[:offset] + source[offset + 88:]) is True  # Keeps pytest from printing megabytes.
    else:
        assert_same_bytes(viewer.output_path, path)
    assert not viewer.read_events("skipped")


@pytest.mark.parametrize("names", SAMPLE_BATCHES, ids=lambda names: names[0])
def test_samples_reach_the_viewer_unchanged(tmp_path, names):
    get_sample_directory()
    run_cases(tmp_path, check_sample, names)


def test_network_inputs_continue_after_an_encoder_crash(tmp_path, sample_path):
    expected = compute_frame_checksums(sample_path)

    def check_input(deployment, viewer, name):
        address, control_port = allocate_address(), allocate_address().split(":")[1]
        input_url, arguments = NETWORK_INPUTS[name]
        arguments = [argument.format(address).replace("CONTROL_PORT", control_port) for argument in arguments]
        publisher = start_network_publisher(deployment, input_url.format(address))
        encoder = start_encoder(deployment, sample_path, *arguments)
        publisher.wait_for_events("published", 2)
        encoder.kill()
        encoder.wait()
        # Other timestamps keep the second run from passing for a late copy of the first.
        assert start_encoder(deployment, sample_path, "-output_ts_offset", "100", *arguments).wait(60) == 0
        publisher.wait_for_log(r"(?s)has a gap.*no input")
        wait_until(lambda: len(viewer.read_events("played")) == len(publisher.read_events("published")), "playback")

        assert compute_frame_checksums(viewer.output_path)[:2 * FRAME_RATE] == expected[:2 * FRAME_RATE]
        # The second run is decoded alone, because a frame that the crash truncated disturbs ffmpeg's decoder.
        output, second_run_path = viewer.output_path.read_bytes(), deployment.directory / "second_run.ts"
        second_run_path.write_bytes(output[output.index(output[:3 * 188], 1):])
        # ffmpeg closes an SRT or RTP output before its last packets are delivered.
        assert compute_frame_checksums(second_run_path)[:5 * FRAME_RATE] == expected[:5 * FRAME_RATE]
        assert "correct-horse" not in publisher.read_log()
        is_unverified = name.startswith("udp")
        assert ("input is unverified" in publisher.read_log()) == is_unverified
        assert {event.get("is_unverified", False) for event in publisher.read_events("published")} == {is_unverified}

    run_cases(tmp_path, check_input, NETWORK_INPUTS)


def test_encoder_that_restarts_with_the_same_clip_repeats_nothing(deployment, sample_path):
    deployment.start_seeders(3)
    viewer, url = deployment.start_viewer(), f"udp://{allocate_address()}?pkt_size=1316"
    publisher = start_network_publisher(deployment, url)
    encoder = start_encoder(deployment, sample_path, "-f", "mpegts", url)
    publisher.wait_for_events("published", 2)
    encoder.kill()
    assert start_encoder(deployment, sample_path, "-f", "mpegts", url).wait(60) == 0
    publisher.wait_for_log(r"(?s)omitting input.*has a gap.*no input")
    wait_until(lambda: compute_frame_checksums(viewer.output_path)[-1:] == compute_frame_checksums(sample_path)[-1:],
               "the last frame")
    checksums = compute_frame_checksums(viewer.output_path)
    assert len(set(checksums)) == len(checksums)
    assert viewer.read_events("skipped")


def check_rtp_sample(deployment, viewer, _sample_path):
    host, port = allocate_address().split(":")
    start_network_publisher(deployment, f"udp://{host}:{port}")
    data = (get_sample_directory() / "rtp_wrapped.rtp").read_bytes()
    expected_path = get_sample_directory() / "gop_1s.ts"
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for offset in range(0, len(data), 1328):
            sender.sendto(data[offset:offset + 1328], (host, int(port)))
            time.sleep(0.002)
    wait_until(lambda: viewer.output_path.stat().st_size >= expected_path.stat().st_size, "the whole stream")
    assert_same_bytes(viewer.output_path, expected_path)


def check_stalled_pipe(deployment, viewer, sample_path):
    publisher = deployment.start_publisher("-", stdin=subprocess.PIPE)
    publisher.wait_for_log("publishing with")
    with publisher.stdin:
        encoder = start_encoder(deployment, sample_path, "-f", "mpegts", "-", stdout=publisher.stdin)
    publisher.wait_for_events("published", 1)
    encoder.send_signal(signal.SIGSTOP)
    publisher.wait_for_log("no input")
    time.sleep(2)  # The stall is now longer than the live delay.
    encoder.send_signal(signal.SIGCONT)
    assert viewer.wait(60) == 0
    assert compute_frame_checksums(viewer.output_path) == compute_frame_checksums(sample_path)


def check_rtmp_pipe(deployment, viewer, sample_path):
    url = f"rtmp://{allocate_address()}/live/match"
    publisher = deployment.start_publisher("-", stdin=subprocess.PIPE)
    publisher.wait_for_log("publishing with")
    with publisher.stdin:
        deployment.start_process("relay", [*FFMPEG, "-listen", "1", "-analyzeduration", "200000", "-i", url,
                                           "-c", "copy", "-f", "mpegts", "-"], stdout=publisher.stdin)
    wait_until(lambda: start_encoder(deployment, sample_path, "-f", "flv", url).wait(60) == 0, "an RTMP connection")
    assert viewer.wait(60) == 0
    assert compute_frame_checksums(viewer.output_path) == compute_frame_checksums(sample_path)


def check_wrong_passphrase(deployment, _viewer, sample_path):
    address = allocate_address()
    publisher = start_network_publisher(deployment, f"srt://{address}?mode=listener&{PASSPHRASE}")
    assert start_encoder(deployment, sample_path, "-f", "mpegts", f"srt://{address}?{PASSPHRASE}-wrong").wait(30) != 0
    publisher.wait_for_log("refused a caller: its passphrase")
    assert not publisher.read_events("published")


def test_other_encoder_connections(tmp_path, sample_path):
    get_sample_directory()
    checks = {check.__name__: check
              for check in (check_rtp_sample, check_stalled_pipe, check_rtmp_pipe, check_wrong_passphrase)}
    run_cases(tmp_path, lambda deployment, viewer, name: checks[name](deployment, viewer, sample_path), checks)
