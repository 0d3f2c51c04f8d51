"""One pool of real processes with several named streams."""
import json
import re

import pytest

from processes import BRAIDCAST, allocate_address, fetch_metrics, fetch_url, run_braidcast, wait_until


def start_pool(deployment):
    """Starts four seeders in two sites without a publisher, and waits until they are healthy."""
    addresses = [allocate_address() for _ in range(4)]
    for index, address in enumerate(addresses):
        options = {"--key": deployment.seeder_key_path, "--peers": addresses[0], "--listen": address,
                   "--upload-cap-mbps": 200, "--site": f"site{index // 2}", "--threads": 1 + index % 2 * 2,
                   "--metrics": allocate_address(), "--state-directory": deployment.directory / f"state{index}"}
        seeder = deployment.start_role("seed", options, ())
        seeder.address, seeder.metrics_address = address, options["--metrics"]
        deployment.seeders.append(seeder)
    wait_until(lambda: all(fetch_url(f"http://{seeder.metrics_address}/health")[0] == 200
                           for seeder in deployment.seeders), "healthy seeders without any stream")


def create_stream_key(deployment, name):
    """Returns its path and its ID."""
    path = deployment.directory / f"{name.replace('/', '_')}.key"
    result = run_braidcast("stream-key", "--key", deployment.publisher_key_path, "--stream", name, "--output", path)
    assert result.returncode == 0, result.stderr
    return path, re.search(r"ID is (\w+)", result.stderr)[1]


def publish_stream(deployment, key_path, input_path):
    return deployment.start_publisher(input_path, "--key", key_path, "--seeders", deployment.seeders[-1].address,
                                      address=allocate_address())


def test_one_ticket_plays_two_streams_until_one_key_is_revoked(deployment, sample_path, long_sample_path):
    start_pool(deployment)
    issuer_key_path = deployment.publisher_key_path.with_name("issuer.key")
    deployment.token_path = deployment.directory / "league.token"
    run_braidcast("token", "--key", issuer_key_path, "--streams", "league", "--output", deployment.token_path,
                  check=True)
    short_viewer, long_viewer = (deployment.start_viewer("--stream", name) for name in ("league/short", "league/long"))
    for viewer in (short_viewer, long_viewer):
        viewer.wait_for_log("carries no stream of that name")
    long_key_path, long_key_id = create_stream_key(deployment, "league/long")
    long_publisher = publish_stream(deployment, long_key_path, long_sample_path)
    short_publisher = publish_stream(deployment, create_stream_key(deployment, "league/short")[0], sample_path)

    assert (short_publisher.wait(30), short_viewer.wait(30)) == (0, 0)
    result = run_braidcast("watch", "--token-file", deployment.token_path, "--seeders", deployment.seeders[0].address,
                           "--stream", "league/long", "--output", short_viewer.output_path)
    assert (result.returncode, "a recording of another stream" in result.stderr) == (2, True), result.stderr
    assert short_viewer.output_path.read_bytes() == sample_path.read_bytes()
    long_viewer.wait_for_events("played")
    assert long_sample_path.read_bytes().startswith(long_viewer.output_path.read_bytes())
    seeder = deployment.seeders[1]
    assert {event["stream"] for event in seeder.read_events("stored")} == {"league/short", "league/long"}
    assert fetch_metrics(seeder.metrics_address)['braidcast_seeder_stream_accepting{stream_name="league/long"}'] == 1

    run_braidcast("revoke", "--key", issuer_key_path, "--seeders", seeder.address, long_key_id, check=True)
    assert long_publisher.wait(30) == 1
    assert "the stream key was revoked" in long_publisher.read_log()
    seeder.wait_for_log("league/long: removed")


def test_commands_name_a_missing_or_misplaced_address_list(deployment, sample_path):
    def read_error(command, key_path, *arguments):
        result = run_braidcast(command, "--key", key_path, "--listen", allocate_address(), *arguments)
        assert result.returncode == 2
        return result.stderr

    stream_key_path = create_stream_key(deployment, "league/a")[0]
    assert "--seeders is required" in read_error("publish", stream_key_path, "--input", sample_path)
    assert "need a key from stream-key" in read_error("publish", deployment.publisher_key_path, "--input", sample_path,
                                                      "--seeders", allocate_address())
    assert "--publisher or --peers" in read_error("seed", deployment.seeder_key_path, "--upload-cap-mbps", 10)


def run_status(deployment, *arguments):
    return run_braidcast("status", "--token-file", deployment.token_path, "--seeders", deployment.seeders[0].address,
                         "--duration-s", 1, *arguments)


def test_status_lists_a_pool_without_a_stream(deployment):
    start_pool(deployment)
    assert json.loads(run_status(deployment, "--json").stdout)["live_seeders"] == 4
    assert "no stream of that name" in run_status(deployment, "--stream", "league/a").stderr


def test_status_counts_the_viewers_of_each_stream(deployment, long_sample_path):
    start_pool(deployment)
    viewer_counts = {"league/a": 7, "cup/" + "b" * 90: 2}
    for name, viewer_count in viewer_counts.items():
        publish_stream(deployment, create_stream_key(deployment, name)[0], long_sample_path)
        deployment.start_process("load", [
            BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
            "--stream", name, "--viewers", viewer_count, "--duration-s", 60,
            "--report", deployment.make_path_prefix("report")])

    def count_viewers():
        streams = json.loads(run_status(deployment, "--json").stdout)["streams"]
        return {stream["name"]: stream["viewers"] for stream in streams}

    wait_until(lambda: count_viewers() == viewer_counts, "the viewer counts")
    pool = json.loads(run_status(deployment, "--json").stdout)
    assert pool["viewer_mbps"] == pytest.approx(1.125 * max(stream["stream_mbps"] for stream in pool["streams"]))


def test_issuer_key_revokes_only_within_its_streams(deployment, long_sample_path):
    start_pool(deployment)
    issuer_key_path = deployment.directory / "league.key"
    run_braidcast("issuer-key", "--key", deployment.publisher_key_path, "--streams", "league", "--output",
                  issuer_key_path, check=True)
    keys = [create_stream_key(deployment, name) for name in ("league/a", "cup/a")]
    league_publisher, cup_publisher = (publish_stream(deployment, path, long_sample_path) for path, _ in keys)
    arguments = ["revoke", "--key", issuer_key_path, "--seeders", deployment.seeders[1].address]
    assert "covers streams that the key does not" in run_braidcast(*arguments, "--token-file",
                                                                   deployment.token_path).stderr
    assert "under league" in run_braidcast(*arguments, *(key_id for _, key_id in keys), check=True).stderr
    assert league_publisher.wait(30) == 1
    deployment.start_viewer("--stream", "cup/a").wait_for_events("played")
    assert "revoked" not in cup_publisher.read_log()
