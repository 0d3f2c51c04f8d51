"""How roles start while their peers are missing or refuse them, and how they end."""
import re
import time

from processes import allocate_address, run_braidcast
from streams import assert_consistent_output, assert_same_bytes


def test_roles_name_what_they_wait_for_and_then_play_the_whole_stream(deployment, sample_path):
    seeder_address = allocate_address()
    viewer = deployment.start_viewer("--seeders", seeder_address)
    viewer.wait_for_log(f"warning: .*{seeder_address}")
    seeder = deployment.start_seeder(address=seeder_address)
    deployment.start_seeder()
    seeder.wait_for_log(f"warning: the publisher at {deployment.publisher_address}")
    publisher = deployment.start_publisher(sample_path)
    publisher.wait_for_log(r"fewer than three seeders are live \(2")
    assert publisher.read_events() == []

    deployment.start_seeder()
    assert (publisher.wait(60), viewer.wait(60)) == (0, 0)
    assert_same_bytes(viewer.output_path, sample_path)
    assert [seeder.poll() for seeder in deployment.seeders] == [None] * 3


def test_wrong_and_expired_credentials_are_refused_and_no_secret_is_logged(deployment, publisher, tmp_path):
    run_braidcast("keygen", tmp_path / "other")
    expired_path = tmp_path / "expired.token"
    run_braidcast("token", "--key", deployment.publisher_key_path, "--expires-in-s", 1, "--output", expired_path)
    admitted = deployment.start_viewer()
    time.sleep(3)
    expired = deployment.start_viewer("--token-file", expired_path)
    foreign = deployment.start_viewer("--token-file", tmp_path / "other" / "viewer.token")
    seeder = deployment.start_seeder("--key", tmp_path / "other" / "seeder.key")

    for process, pattern in (expired, "expired"), (foreign, "token"), (seeder, "key"):
        assert process.wait(30) == 1
        assert re.search(f"error: .*{pattern}", process.read_log())
        assert process.read_events() == []
    assert expired.output_path.read_bytes() == foreign.output_path.read_bytes() == b""
    assert "wrong key" in publisher.read_log()

    admitted.wait_for_events("played")
    secrets = [path.read_text().strip() for path in [*tmp_path.glob("*/*.key"), *tmp_path.glob("**/*.token")]]
    logs = "".join(path.read_text() for path in [*tmp_path.glob("*.log"), *tmp_path.glob("*.jsonl")])
    assert len(secrets) == 9 and not any(secret[-24:] in logs for secret in secrets)


def test_sigterm_ends_every_role_with_status_0(deployment, publisher):
    viewer = deployment.start_viewer()
    viewer.wait_for_events("played")
    for process in deployment.processes:
        process.terminate()
    assert {process.wait(30) for process in deployment.processes} == {0}
    assert_consistent_output(viewer, [publisher])
