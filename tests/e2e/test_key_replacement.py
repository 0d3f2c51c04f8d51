"""The runbook's steps replace an issuer key and a stream key while fans watch."""
import re
import time

from feeds import Feed
from processes import allocate_address, run_braidcast
from test_named_streams import create_stream_key, start_pool
from tokens import get_issuer_key_path, issue_token

STREAM_NAME = "league/match17"


def assert_exact_playback(viewer, media):
    viewer.terminate()
    assert viewer.wait(30) == 0
    assert not viewer.read_events("skipped", "gap")
    assert len(viewer.read_events("played")) >= 3 and viewer.output_path.read_bytes() in media


def test_withdrawn_issuer_key_loses_its_tokens_and_its_revocations(deployment, publisher, long_sample_path):
    old_key_path, new_key_path = get_issuer_key_path(deployment), deployment.directory / "issuer1.key"
    seeders = ["--seeders", deployment.get_seeder_addresses()]
    old_viewer = deployment.start_viewer("--token-file", issue_token(deployment, "old.token"))
    run_braidcast("issuer-key", "--key", deployment.publisher_key_path, "--issuer-id", 1, "--output", new_key_path,
                  check=True)
    new_token_path = deployment.directory / "new.token"
    run_braidcast("token", "--key", new_key_path, "--output", new_token_path, check=True)
    viewers = [deployment.start_viewer("--token-file", new_token_path), deployment.start_viewer()]
    for viewer in [old_viewer, *viewers]:
        viewer.wait_for_events("played")
    assert not old_viewer.read_events("skipped")

    result = run_braidcast("revoke", "--key", old_key_path, *seeders, "--issuer-id", 1)
    assert result.returncode == 2 and "expected a publisher key" in result.stderr
    run_braidcast("revoke", "--key", deployment.publisher_key_path, *seeders, "--issuer-id", 0, check=True)
    assert old_viewer.wait(30) == 1 and "revoked" in old_viewer.read_log()
    forged_viewer = deployment.start_viewer("--token-file", issue_token(deployment, "forged.token"))
    result = run_braidcast("revoke", "--key", old_key_path, *seeders, "--token-file", new_token_path, "--timeout-s", 2)
    assert result.returncode == 1 and "withdrawn" in result.stderr
    assert forged_viewer.wait(30) == 1 and not forged_viewer.read_events("played")
    viewers[0].wait_for_events("played", 3)
    for viewer in viewers:
        assert_exact_playback(viewer, long_sample_path.read_bytes())
    run_braidcast("revoke", "--key", new_key_path, *seeders, "--token-file", new_token_path, check=True)

    for process in [publisher, *deployment.seeders]:
        process.kill()
        process.wait()
    deployment.seeders.clear()
    deployment.start_seeder()
    late_viewer = deployment.start_viewer("--token-file", issue_token(deployment, "late.token"))
    assert late_viewer.wait(30) == 1 and "revoked" in late_viewer.read_log()


def test_stream_moves_to_a_new_key_byte_for_byte(deployment, long_sample_path):
    start_pool(deployment)
    seeders = ["--seeders", deployment.get_seeder_addresses()]
    deployment.token_path = issue_token(deployment, "league.token", "--streams", "league")
    old_key_path, old_key_id = create_stream_key(deployment, STREAM_NAME)
    new_key_path = deployment.directory / "new.key"
    arguments = ["stream-key", "--key", deployment.publisher_key_path, "--replaces", old_key_path, "--output",
                 new_key_path]
    assert "expected a key of stream league/other" in run_braidcast(*arguments, "--stream", "league/other").stderr
    result = run_braidcast(*arguments, "--stream", STREAM_NAME, check=True)
    assert re.search(r"revoke the replaced key (\w+)", result.stderr)[1] == old_key_id

    media = long_sample_path.read_bytes()
    old_feed = Feed(deployment, "pipe", "--key", old_key_path, *seeders, address=allocate_address())
    start_time = time.monotonic()
    old_feed.start_sending(media, 120)
    viewers = [deployment.start_viewer("--stream", STREAM_NAME)]
    viewers[0].wait_for_events("played")
    new_feed = Feed(deployment, "pipe", "--key", new_key_path, *seeders, address=allocate_address())
    new_feed.start_sending(media, 120, delay_s=start_time - time.monotonic())
    for seeder in deployment.seeders:
        seeder.wait_for_log("accepting the key")
    viewers.append(deployment.start_viewer("--stream", STREAM_NAME))
    viewers[0].wait_for_events("played", 14)  # The viewers of a small pool ask for the certificate every 12 s.
    assert not new_feed.publisher.read_events("published")

    old_feed.publisher.terminate()
    assert old_feed.publisher.wait(30) == 0
    run_braidcast("revoke", "--key", deployment.publisher_key_path, *seeders, old_key_id, check=True)
    viewers.append(deployment.start_viewer("--stream", STREAM_NAME))
    intruder = Feed(deployment, "pipe", "--key", old_key_path, *seeders, address=allocate_address()).publisher
    assert intruder.wait(30) == 1 and "the stream key was revoked" in intruder.read_log()
    new_feed.publisher.wait_for_events("published", 6)
    for viewer in viewers:
        assert_exact_playback(viewer, media)
