"""Generates streams and checks what viewers made of them."""
import hashlib
import subprocess

FFMPEG = ["ffmpeg", "-nostdin", "-hide_banner", "-loglevel", "error", "-y"]


def make_encoder_command(duration_s, size="320x180", input_options=()):
    """An ffmpeg command, without its output, for H.264 and AAC in 4 Mbit/s of MPEG-TS."""
    return [*FFMPEG, *input_options, "-f", "lavfi", "-i", f"testsrc2=size={size}:rate=25",
            *input_options, "-f", "lavfi", "-i", "sine=frequency=440:sample_rate=48000", "-t", str(duration_s),
            "-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-threads", "1", "-g", "25",
            "-b:v", "3600k", "-minrate", "3600k", "-maxrate", "3600k", "-bufsize", "1800k",
            "-x264-params", "nal-hrd=cbr", "-c:a", "aac", "-b:a", "128k", "-f", "mpegts"]


def encode_sample(path, duration_s, size="320x180"):
    subprocess.run([*make_encoder_command(duration_s, size), path], check=True)
    return path


def compute_frame_hashes(path):
    """Returns the stream index and the hash of each decoded video and audio frame."""
    output = subprocess.run([*FFMPEG, "-i", path, "-map", "0", "-fps_mode", "passthrough", "-f", "framemd5", "-"],
                            check=True, capture_output=True, text=True).stdout
    rows = [line.split(",") for line in output.splitlines() if not line.startswith("#")]
    return [(int(row[0]), row[5].strip()) for row in rows]


def assert_same_bytes(actual_path, expected_path):
    actual, expected = ((len(data), hashlib.sha256(data).hexdigest())
                        for data in (actual_path.read_bytes(), expected_path.read_bytes()))
    assert actual == expected


def assert_consistent_output(viewer, publishers, output=None):
    """Checks a viewer that has exited: it reported each published segment from its first event to its last, once and
    in order, and its output, by default its file, is exactly the segments that it reported as played."""
    published = {event["segment"]: event for publisher in publishers for event in publisher.read_events("published")}
    reported = [event["segment"] for event in viewer.read_events("played", "skipped")]
    assert reported and reported == sorted(set(reported))
    assert {segment for segment in published if reported[0] <= segment <= reported[-1]} <= set(reported)
    output = viewer.output_path.read_bytes() if output is None else output
    offset = 0
    for event in viewer.read_events("played"):
        digest = hashlib.sha256(output[offset:offset + event["size_bytes"]]).hexdigest()
        assert digest == event["sha256"] == published[event["segment"]]["sha256"]
        offset += event["size_bytes"]
    assert offset == len(output)
    assert_gaps_cover_skips(viewer)


def assert_gaps_cover_skips(viewer):
    """Checks that a `gap` event precedes each segment that is played after a skip, and that its bounds contain the
    skipped time."""
    skipped_ms, gap = [], None
    for event in viewer.read_events("played", "skipped", "gap"):
        if event["event"] == "skipped":
            skipped_ms.append(event["duration_ms"])
        elif event["event"] == "gap":
            gap = event
        else:
            if skipped_ms:
                assert gap and gap["segment"] == event["segment"]
                # Each duration is rounded.
                assert gap["min_duration_ms"] <= sum(skipped_ms) + len(skipped_ms)
                assert gap["max_duration_ms"] is None or gap["max_duration_ms"] >= sum(skipped_ms) - len(skipped_ms)
            skipped_ms, gap = [], None
