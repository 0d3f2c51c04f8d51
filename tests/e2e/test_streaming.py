"""Whole streams through real processes."""
import json
import subprocess
import time

from processes import BRAIDCAST, allocate_address, allocate_port, fetch_metrics, run_braidcast
from streams import assert_consistent_output, assert_same_bytes, compute_frame_hashes, make_encoder_command


def test_encoded_stream_survives_lossy_links_small_caps_and_a_killed_seeder(deployment, tmp_path):
    source_path = tmp_path / "source.ts"
    metrics_addresses = [allocate_address() for _ in range(8)]
    for address in metrics_addresses:
        deployment.start_seeder("--upload-cap-mbps", 2, "--emulate-link", "loss_percent=2,rtt_ms=60",
                                "--metrics", address)
    viewer = deployment.start_viewer()
    encoder = deployment.start_process("ffmpeg", [*make_encoder_command(60, "640x360"), "-"], stdout=subprocess.PIPE)
    tee = deployment.start_process("tee", ["tee", source_path], stdin=encoder.stdout, stdout=subprocess.PIPE)
    publisher = deployment.start_publisher("-", stdin=tee.stdout)

    publisher.wait_for_events("published", 20, timeout_s=60)
    time.sleep(0.4)
    connection_counts = [fetch_metrics(address)["braidcast_seeder_viewer_connections"] for address in metrics_addresses]
    deployment.seeders[connection_counts.index(1)].kill()

    assert (publisher.wait(90), viewer.wait(30), encoder.wait(30)) == (0, 0, 0)
    assert viewer.read_events("skipped") == []
    assert_same_bytes(viewer.output_path, source_path)
    assert_consistent_output(viewer, [publisher])
    frame_hashes = compute_frame_hashes(viewer.output_path)
    assert frame_hashes == compute_frame_hashes(source_path)
    assert sum(stream_index == 0 for stream_index, _ in frame_hashes) == 60 * 25


def test_ipv6_host_names_links_and_sockets_without_offload(deployment, sample_path, tmp_path):
    port = allocate_port()
    publisher = deployment.start_publisher(sample_path, "--no-gso", address=f"[::]:{port}")
    deployment.publisher_address = f"[::1]:{port}"
    ipv6_seeder = deployment.start_seeder("--no-gso", "--no-gro", address=allocate_address("[::1]"))
    port = allocate_port()
    deployment.start_seeder("--advertise", f"localhost:{port}", address=f"[::]:{port}")
    links = [run_braidcast("token", "--key", deployment.publisher_key_path, "--seeders", address).stdout
             for address in (ipv6_seeder.address, f"localhost:{port}")]
    viewers = {}
    for link, arguments in zip(links, ([], ["--no-gro"])):
        path = tmp_path / f"standard-output-{len(viewers)}.ts"
        with open(path, "wb") as output:
            viewers[path] = deployment.start_process("watch", [BRAIDCAST, "watch", link, *arguments], stdout=output)
    port = allocate_port()
    deployment.start_seeder("--advertise", f"[::1]:{port}", address=f"[::]:{port}")

    assert publisher.wait(60) == 0
    for path, viewer in viewers.items():
        assert viewer.wait(30) == 0
        assert_same_bytes(path, sample_path)


def test_load_reports_every_segment_of_every_viewer(deployment, sample_path, tmp_path):
    deployment.start_seeders(5)[0].wait_for_log("listening on")
    load = deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", deployment.seeders[0].address,
        "--viewers", 20, "--threads", 2, "--duration-s", 600, "--report", tmp_path / "report.json"])
    time.sleep(0.5)  # The viewers' first Welcome names no other seeder.
    publisher = deployment.start_publisher(sample_path)

    assert (publisher.wait(60), load.wait(30)) == (0, 0)
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["viewer_segments"], report["skipped_segments"]) == (20 * len(publisher.read_events("published")), 0)
    assert set(report["violations"].values()) == {0}
    assert report["active_senders"]["p50"] >= 4
