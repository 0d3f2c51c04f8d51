import shutil
import subprocess

from processes import REPOSITORY, allocate_address, fetch_metrics, fetch_url, run_braidcast, wait_until
from tokens import get_issuer_key_path, issue_token, revoke_tokens


def start_pool(deployment, name):
    """Replaces the seeders. Each has its own state directory, which a later pool of the same `name` has too."""
    for seeder in deployment.seeders:
        seeder.kill()
    deployment.seeders = []
    for index in range(4):
        address = allocate_address()
        seeder = deployment.start_seeder("--metrics", address, "--threads", 1 + index % 2 * 2,
                                         "--state-directory", deployment.directory / f"{name}{index}")
        seeder.metrics_address = address
        wait_until(lambda: fetch_url(f"http://{address}/metrics")[0], "the seeder's metrics")


def wait_for_revocations(deployment, token_count):
    wait_until(lambda: all(fetch_metrics(seeder.metrics_address)["braidcast_seeder_revoked_tokens"] == token_count
                           for seeder in deployment.seeders), f"{token_count} revoked tokens", timeout_s=5)


def count_saved_revocations(state_directory):
    """Uses the documented backup command."""
    path = next(state_directory.glob("revocations-*.db"), None)
    if path is None:
        return 0
    backup_path = state_directory.with_suffix(".backup")
    subprocess.run(["sqlite3", path, ".timeout 10000", f".backup {backup_path}"], check=True)
    return int(subprocess.check_output(["sqlite3", backup_path, "SELECT count(*) FROM revocations"]))


def check_denial(viewer, cause, timeout_s=10):
    assert viewer.wait(timeout_s) == 1
    assert cause in viewer.read_log()


def test_issuer_key_issues_many_tokens_and_permits_nothing_else(deployment):
    key_path = get_issuer_key_path(deployment)
    lines = run_braidcast("token", "--key", key_path, "--count", 20_000, "--with-id").stdout.splitlines()
    assert len({word for line in lines for word in line.split()}) == 40_000
    server_arguments = ["--key", key_path, "--listen", allocate_address(), "--upload-cap-mbps", 10]
    for arguments in (["publish", "--input", "-", *server_arguments],
                      ["seed", "--publisher", deployment.publisher_address, *server_arguments],
                      ["token", "--operator", "--key", key_path]):
        result = run_braidcast(*arguments)
        assert result.returncode == 2 and "this is a token issuer key" in result.stderr
    result = run_braidcast("status", "--token-file", issue_token(deployment, "fan"), "--seeders", allocate_address())
    assert (result.returncode, result.stdout) == (2, "") and "--operator" in result.stderr


def test_revoke_fails_unless_two_servers_have_saved_the_revocation(deployment, tmp_path):
    (tmp_path / "state").symlink_to("missing")  # The seeder cannot create its directory.
    seeder = deployment.start_seeder("--state-directory", tmp_path / "state")
    seeder.wait_for_log("listening")
    result = revoke_tokens(deployment, seeder.address, "0123456789abcde")
    assert result.returncode == 2 and "TOKEN 1 is neither an ID" in result.stderr
    for address, cause in (allocate_address(), "no seeder answered"), (seeder.address, "none saved"):
        result = revoke_tokens(deployment, address, "0123456789abcdef", "--timeout-s", 1)
        assert result.returncode == 1 and cause in result.stderr
    assert "cannot save revocations" in seeder.read_log()
    (tmp_path / "state").unlink()
    wait_until(lambda: list(tmp_path.glob("state/*")), "the seeder's copy")
    result = revoke_tokens(deployment, seeder.address, "0123456789abcdef", "--timeout-s", 3)
    assert result.returncode == 1 and "expected 2 servers" in result.stderr
    deployment.start_publisher(f"udp://{allocate_address()}", "--emulate-link", "rtt_ms=20")
    assert revoke_tokens(deployment, seeder.address, "0123456789abcdef").returncode == 0
    foreign_path = REPOSITORY / "tests" / "fixtures" / "keys_v1" / "viewer.token"
    result = revoke_tokens(deployment, seeder.address, "--token-file", foreign_path)
    assert result.returncode == 2 and "another set of keys" in result.stderr

    list_path = issue_token(deployment, "list", "--count", 2, "--with-id")
    token = issue_token(deployment, "fan").read_text().strip()
    result = revoke_tokens(deployment, seeder.address, "--token-file", list_path, f"https://localhost/#{token}")
    assert result.returncode == 0 and "revoked 3 IDs;" in result.stderr
    with list_path.open("rb", buffering=0) as file:
        file.readline()
        assert "revoked 1 ID;" in revoke_tokens(deployment, seeder.address, "--token-file", "-", stdin=file).stderr
    result = revoke_tokens(deployment, seeder.address, f"0123456789abcdef {token}")
    assert result.returncode == 2 and "its token has the ID" in result.stderr
    result = revoke_tokens(deployment, seeder.address, f"{list_path.read_text().split()[1]} https://localhost/#{token}")
    assert result.returncode == 2 and "several tokens" in result.stderr
    result = revoke_tokens(deployment, seeder.address, f"refund,0123456789abcdef,https://localhost/#{token}")
    assert result.returncode == 2 and "nothing was revoked" in result.stderr
    result = revoke_tokens(deployment, seeder.address, f"https://localhost/?a={token}#{token}")
    assert result.returncode == 2 and "several tokens" in result.stderr
    for page_address in ("HTTPS://localhost/braidcast-viewer-v3/", "http://localhost/?teams=a,b", "localhost/"):
        assert revoke_tokens(deployment, seeder.address, f"{page_address}#{token}").returncode == 0


def test_link_omits_the_spaces_of_a_seeder_list(deployment):
    assert issue_token(deployment, "fan", "--seeders", "a:1, b:2 ").read_text().startswith("braidcast://a:1,b:2/")


def test_revocation_and_viewer_limit_with_version_1_keys(deployment, long_sample_path, tmp_path):
    shutil.rmtree(tmp_path / "keys")
    shutil.copytree(REPOSITORY / "tests" / "fixtures" / "keys_v1", tmp_path / "keys")
    run_braidcast("issuer-key", "--key", deployment.publisher_key_path, "--output", get_issuer_key_path(deployment))
    start_pool(deployment, "first")
    publisher = deployment.start_publisher(long_sample_path, "--state-directory", tmp_path / "publisher")
    fan_path, limited_path = issue_token(deployment, "fan"), issue_token(deployment, "limited", "--max-viewers", 1)
    old_viewer, fan_viewer, displaced_viewer = viewers = [
        deployment.start_viewer("--token-file", path) for path in (deployment.token_path, fan_path, limited_path)]
    wait_until(lambda: all(viewer.read_events("played") for viewer in viewers), "three playing viewers")
    latest_viewer = deployment.start_viewer("--token-file", limited_path)

    list_path = tmp_path / "list.txt"
    list_path.write_text(f"{fan_path.read_text()}\n{deployment.token_path.read_text()}", "utf-8-sig", newline="\r\n")
    assert revoke_tokens(deployment, deployment.seeders[0].address, "--token-file", list_path).returncode == 0
    wait_for_revocations(deployment, 2)
    for viewer in old_viewer, fan_viewer:
        check_denial(viewer, "the token was revoked")
    check_denial(displaced_viewer, "more viewers than its limit", timeout_s=15)
    latest_viewer.wait_for_events("played")
    assert not latest_viewer.read_events("skipped")

    # All servers end. Only one seeder has a disk, which is restored from a backup.
    wait_until(lambda: all(count_saved_revocations(tmp_path / name) for name in ("publisher", "first3")), "two copies")
    for server in publisher, *deployment.seeders:
        server.kill()
    for index in range(3):
        shutil.rmtree(tmp_path / f"first{index}")
    shutil.copy(tmp_path / "first3.backup", next(tmp_path.glob("first3/*.db")))
    start_pool(deployment, "first")
    publisher = deployment.start_publisher(long_sample_path, "--state-directory", tmp_path / "standby")
    publisher.wait_for_events("published")
    wait_for_revocations(deployment, 2)

    # Only the publisher keeps its disk.
    publisher.kill()
    start_pool(deployment, "second")
    deployment.start_publisher(long_sample_path, "--state-directory", tmp_path / "publisher")
    wait_for_revocations(deployment, 2)
    check_denial(deployment.start_viewer("--token-file", fan_path), "the token was revoked")
