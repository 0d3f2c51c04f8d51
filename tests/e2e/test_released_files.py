"""What users stored with each earlier release still works."""
import json
import shutil

import pytest

from processes import BRAIDCAST, REPOSITORY, allocate_address, run_braidcast

RELEASES = sorted((REPOSITORY / "tests" / "fixtures" / "releases").glob("0.*"))
SCENARIO_PATHS = [path for release in RELEASES for path in sorted(release.glob("scenarios/*.toml"))]


def get_version(release):
    return release.name


def use_keys(deployment, release):
    for name in ("publisher.key", "seeder.key", "viewer.token"):
        shutil.copyfile(release / name, deployment.token_path.with_name(name))


@pytest.mark.parametrize("release", RELEASES, ids=get_version)
def test_keys_tokens_links_and_configuration_files_continue_a_recording(deployment, release):
    use_keys(deployment, release)
    addresses = [allocate_address() for _ in range(3)]
    for index, address in enumerate(addresses):
        # The keys of the example in the manual of every release.
        config_path = deployment.directory / f"seed{index}.toml"
        config_path.write_text(f'key = "{deployment.seeder_key_path}"\npublisher = ["{deployment.publisher_address}"]\n'
                               f'listen = "{address}"\nupload-cap-mbps = 900\nmetrics = "{allocate_address()}"\n')
        deployment.start_process("seed", [BRAIDCAST, "seed", "--config", config_path])
    token_paths = [release / name for name in ("viewer.token", "fan.token", "fan.link")]
    for issuer_key_path in release.glob("issuer.key"):
        token_paths.append(deployment.directory / "new.token")
        run_braidcast("token", "--key", issuer_key_path, "--output", token_paths[-1], check=True)
    recording = (release / "recording.ts").read_bytes()
    viewers = {}
    for token_path in token_paths:
        output_path = deployment.directory / f"{token_path.name}.ts"
        output_path.write_bytes(recording)
        viewers[output_path] = deployment.start_viewer(
            "--token-file", token_path, "--seeders", ",".join(addresses), "--output", output_path)
    for viewer in viewers.values():
        viewer.wait_for_log("no stream has started")

    assert deployment.start_publisher(release / "recording.ts").wait(timeout=60) == 0
    for output_path, viewer in viewers.items():
        assert viewer.wait(timeout=60) == 0
        assert output_path.read_bytes() == 2 * recording


@pytest.mark.parametrize("release", RELEASES, ids=get_version)
def test_packaged_configuration_files_deliver_a_stream(deployment, release):
    """The command line replaces their fixed addresses."""
    def list_options(command):
        return ["--config", release / f"{command}.toml", "--metrics", allocate_address()]

    for _ in range(3):
        deployment.start_seeder(*list_options("seed"))
    viewer = deployment.start_viewer(*list_options("watch"), "--http", allocate_address())
    viewer.wait_for_log("no stream has started")
    assert deployment.start_publisher(release / "recording.ts", *list_options("publish")).wait(timeout=60) == 0
    assert viewer.wait(timeout=60) == 0
    assert viewer.output_path.read_bytes() == (release / "recording.ts").read_bytes()


@pytest.mark.parametrize("release", [path for path in RELEASES if (path / "state").exists()], ids=get_version)
def test_state_directories_event_files_and_position_file_are_continued(deployment, release):
    use_keys(deployment, release)
    state = shutil.copytree(release / "state", deployment.directory / "state")

    def list_options(role):
        return ["--state-directory", state / role, "--events", state / role / "events.jsonl"]

    def read_new_events(role):
        old_text, text = [(root / role / "events.jsonl").read_text() for root in (release / "state", state)]
        assert text.startswith(old_text)
        return [json.loads(line) for line in text[len(old_text):].splitlines()]

    seeders = [deployment.start_seeder(*list_options("seeder")), *deployment.start_seeders(2)]
    recording_path = state / "recorder" / "recording.ts"
    recorder = deployment.start_viewer("--output", recording_path, "--events", state / "recorder" / "events.jsonl")
    recorder.wait_for_log("no stream has started")
    revoked_viewer = deployment.start_viewer("--token-file", state / "revoked.token", "--seeders", seeders[0].address)
    assert revoked_viewer.wait(timeout=60) == 1 and "the token was revoked" in revoked_viewer.read_log()
    publisher = deployment.start_publisher(release / "recording.ts", *list_options("publisher"))
    assert publisher.wait(timeout=60) == 0 and recorder.wait(timeout=60) == 0

    assert recording_path.read_bytes() == 2 * (release / "recording.ts").read_bytes()
    assert {event["event"] for event in read_new_events("recorder")} == {"played"}
    assert read_new_events("seeder")
    # The saved epoch is ahead of the clock.
    [epoch_path] = (release / "state" / "publisher").glob("epoch-*.txt")
    assert read_new_events("publisher")[0]["segment"] > int(epoch_path.read_text())
    assert not any("ignoring" in process.read_log() for process in (publisher, recorder, seeders[0]))


@pytest.mark.parametrize("release", [path for path in RELEASES if (path / "named_stream").exists()], ids=get_version)
def test_keys_state_and_session_log_of_a_named_stream_are_continued(deployment, release):
    use_keys(deployment, release)
    keys = release / "named_stream"
    state = shutil.copytree(release / "state", deployment.directory / "state")
    session_log_path = state / "seeder" / "sessions.jsonl"
    address = allocate_address()
    seeders = [deployment.start_seeder("--peers", address, "--state-directory", state / "seeder",
                                       "--session-log", session_log_path, address=address),
               *deployment.start_seeders(2, "--peers", address)]

    def read_session_totals():
        report_path = deployment.directory / "audience.json"
        result = run_braidcast("audience-report", session_log_path, "--report", report_path, check=True)
        assert "ignoring" not in result.stderr
        report = json.loads(report_path.read_text())
        return report["unique_tokens"], report["played_segments"]

    def start_viewer(token_path, *arguments):
        return deployment.start_viewer("--token-file", token_path, "--stream", "league/match1", "--seeders", address,
                                       *arguments)

    def start_publisher(key_name, *arguments):
        return deployment.start_publisher(release / "recording.ts", "--key", keys / key_name, "--seeders", address,
                                          *arguments, address=allocate_address())

    def issue_token(key_name):
        token_path = deployment.directory / f"{key_name}.token"
        run_braidcast("token", "--key", keys / key_name, "--streams", "league", "--output", token_path, check=True)
        return token_path

    assert read_session_totals() == (2, 4)  # As that release reported them.
    recording_path = state / "named_recorder" / "recording.ts"
    recorder = start_viewer(keys / "fan.token", "--output", recording_path)
    viewer = start_viewer(issue_token("issuer.key"))
    for process in (recorder, viewer):
        process.wait_for_log("carries no stream of that name")
    for process in (start_viewer(issue_token("withdrawn_issuer.key")), start_publisher("revoked_stream.key")):
        assert process.wait(timeout=60) == 1 and "was revoked" in process.read_log()
    publisher = start_publisher("stream.key", "--state-directory", state / "named_publisher")
    assert [process.wait(timeout=60) for process in (publisher, recorder, viewer)] == [0, 0, 0]

    recording = (release / "recording.ts").read_bytes()
    assert (recording_path.read_bytes(), viewer.output_path.read_bytes()) == (2 * recording, recording)
    assert not any("ignoring" in process.read_log() for process in (publisher, recorder, seeders[0]))
    seeders[0].terminate()
    assert seeders[0].wait(timeout=60) == 0
    assert session_log_path.read_text().startswith((release / "state" / "seeder" / "sessions.jsonl").read_text())
    assert read_session_totals() >= (2, 4)


@pytest.mark.parametrize("release", [path for path in RELEASES if (path / "braidcast.json").exists()], ids=get_version)
def test_page_plays_with_its_configuration_and_token(deployment, site, long_sample_path, release):
    use_keys(deployment, release)
    seeders = deployment.start_seeders(3)
    deployment.start_publisher(long_sample_path)
    config = json.loads((release / "braidcast.json").read_text()) | {"seeders": [seeders[0].address]}
    (site.directory / "braidcast.json").write_text(json.dumps(config))
    site.start_browser("chromium", (release / "fan.token").read_text().strip()).wait_for_events("played", timeout_s=60)


@pytest.mark.parametrize("scenario_path", SCENARIO_PATHS,
                         ids=lambda path: f"{path.stem}-{get_version(path.parents[1])}")
def test_scenario_runs(tmp_path, scenario_path):
    report_path = tmp_path / "report.json"
    result = run_braidcast("sim", scenario_path, "--scale", 0.1, "--duration-s", 10, "--report", report_path)
    assert result.returncode in (0, 1), result.stderr  # Its `max_` limits are for its full size.
    report = json.loads(report_path.read_text())
    assert report["viewer_segments"] > report["skipped_segments"]
    assert not any(report["violations"].values())
