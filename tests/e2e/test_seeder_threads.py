"""`seed --threads`."""
import json

import pytest

from processes import BRAIDCAST


def test_threaded_seeders_replicate_and_serve_the_exact_stream(deployment, sample_path, tmp_path):
    seeders = deployment.start_seeders(4, "--threads", 4)
    viewer = deployment.start_viewer()
    report_path = tmp_path / "report.json"
    load = deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
        "--viewers", 12, "--duration-s", 600, "--report", report_path])
    deployment.start_publisher(sample_path)

    assert viewer.wait(60) == 0
    assert viewer.output_path.read_bytes() == sample_path.read_bytes()
    assert load.wait(30) == 0
    assert json.loads(report_path.read_text())["skipped_segments"] == 0
    for seeder in seeders:
        seeder.terminate()
    assert [seeder.wait(30) for seeder in seeders] == [0] * len(seeders)


def test_second_threaded_seeder_cannot_share_the_port(deployment):
    first = deployment.start_seeder("--threads", 2)
    first.wait_for_log("listening on")
    second = deployment.start_seeder("--threads", 2, address=first.address)
    assert second.wait(30) != 0
    assert "Address already in use" in second.read_log()


@pytest.mark.parametrize("cap_mbps, thread_count, expected_count", [(5, 8, 1), (20, 16, 1), (100, 64, 5)])
def test_each_thread_gets_a_share_of_the_cap_that_serves_any_viewer(deployment, sample_path, cap_mbps, thread_count,
                                                                    expected_count):
    seeder = deployment.start_seeders(4, "--threads", thread_count, "--upload-cap-mbps", cap_mbps)[0]
    seeder.wait_for_log(f"using {expected_count} of --threads {thread_count}")
    viewer = deployment.start_viewer("--emulate-link", "loss_percent=10,rtt_ms=300")
    deployment.start_publisher(sample_path)
    assert viewer.wait(60) == 0
    assert viewer.output_path.read_bytes() == sample_path.read_bytes()
