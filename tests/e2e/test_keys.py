import ctypes
import fcntl
import os
import signal
import stat

import pytest

from processes import run_braidcast

KEY_NAMES = ["issuer.key", "publisher.key", "seeder.key", "viewer.token"]
IN_CREATE = 0x100


def test_keygen_writes_four_private_files(tmp_path):
    result = run_braidcast("keygen", tmp_path / "new" / "keys", umask=0)
    assert (result.returncode, result.stdout) == (0, "")
    paths = sorted((tmp_path / "new" / "keys").iterdir())
    assert [path.name for path in paths] == KEY_NAMES
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}
    assert stat.S_IMODE(paths[0].parent.stat().st_mode) == 0o755


@pytest.mark.parametrize("existing_name", KEY_NAMES)
def test_keygen_changes_nothing_if_one_file_exists(tmp_path, existing_name):
    (tmp_path / existing_name).write_text("original")
    result = run_braidcast("keygen", tmp_path)
    assert result.returncode == 2
    assert f"{existing_name}: File exists" in result.stderr
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {existing_name: "original"}


def run_with_signal_at_first_file(directory, signal_number, *arguments, handler=signal.SIG_DFL):
    """The kernel sends the signal within the system call that creates a file in `directory`."""
    libc = ctypes.CDLL(None)
    with open(libc.inotify_init(), "rb") as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(directory), IN_CREATE) >= 0

        def subscribe_to_events():
            if signal_number != signal.SIGKILL:
                signal.signal(signal_number, handler)
            fcntl.fcntl(events, fcntl.F_SETOWN, os.getpid())
            fcntl.fcntl(events, fcntl.F_SETSIG, signal_number)
            fcntl.fcntl(events, fcntl.F_SETFL, os.O_ASYNC)
        return run_braidcast(*arguments, preexec_fn=subscribe_to_events).returncode


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_interrupted_keygen_can_be_repeated(tmp_path, signal_number):
    assert run_with_signal_at_first_file(tmp_path, signal_number, "keygen", tmp_path) == -signal_number
    assert run_braidcast("keygen", tmp_path).returncode == 0
    assert sorted(os.listdir(tmp_path)) == KEY_NAMES


def create_incomplete_keys(directory):
    """Leaves the files of a `keygen` that is killed before its last step."""
    assert run_braidcast("keygen", directory).returncode == 0
    (directory / "publisher.key").rename(directory / "publisher.key.incomplete")


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


@pytest.mark.parametrize("kept_size, zero_count", [(0, 0), (0, 100), (30, 0), (1000, 0)])
def test_keygen_replaces_the_files_of_a_killed_run(tmp_path, kept_size, zero_count):
    create_incomplete_keys(tmp_path)
    old_files = read_files(tmp_path)
    (tmp_path / "viewer.token").write_bytes(old_files["viewer.token"][:kept_size] + bytes(zero_count))
    assert run_braidcast("keygen", tmp_path).returncode == 0
    assert sorted(os.listdir(tmp_path)) == KEY_NAMES
    assert not set(old_files.values()) & set(read_files(tmp_path).values())


@pytest.mark.parametrize("existing_name", KEY_NAMES)
def test_keygen_keeps_other_keys_beside_those_of_a_killed_run(tmp_path, existing_name):
    create_incomplete_keys(tmp_path / "keys")
    run_braidcast("keygen", tmp_path / "other")
    content = (tmp_path / "other" / existing_name).read_bytes()
    (tmp_path / "keys" / existing_name).write_bytes(content)
    assert run_braidcast("keygen", tmp_path / "keys").returncode == 2
    assert read_files(tmp_path / "keys")[existing_name] == content


def test_keygen_keeps_the_files_of_a_killed_run_whose_key_was_copied_into_use(tmp_path):
    create_incomplete_keys(tmp_path)
    (tmp_path / "publisher.key").write_bytes((tmp_path / "publisher.key.incomplete").read_bytes())
    old_files = read_files(tmp_path)
    assert run_braidcast("keygen", tmp_path).returncode == 2
    assert read_files(tmp_path) == old_files


def test_keygen_keeps_the_files_of_a_concurrent_run(tmp_path):
    create_incomplete_keys(tmp_path)
    old_files = read_files(tmp_path)
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    result = run_braidcast("keygen", tmp_path)
    os.close(descriptor)
    assert (result.returncode, read_files(tmp_path)) == (2, old_files)


def test_keygen_creates_no_file_while_a_concurrent_run_holds_the_lock(tmp_path):
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    result = run_braidcast("keygen", tmp_path)
    os.close(descriptor)
    assert (result.returncode, os.listdir(tmp_path)) == (2, [])


def test_keygen_under_nohup_ignores_a_hangup(tmp_path):
    assert run_with_signal_at_first_file(tmp_path, signal.SIGHUP, "keygen", tmp_path, handler=signal.SIG_IGN) == 0
    assert sorted(os.listdir(tmp_path)) == KEY_NAMES


@pytest.mark.parametrize("command", ["token", "issuer-key"])
def test_interrupted_command_leaves_no_output_file(deployment, command):
    path = deployment.directory / "output"
    arguments = [command, "--key", deployment.publisher_key_path, "--output", path]
    assert run_with_signal_at_first_file(path.parent, signal.SIGINT, *arguments) == -signal.SIGINT
    assert not path.exists()


def test_token_prints_a_link_with_the_seeders(deployment):
    result = run_braidcast("token", "--key", deployment.publisher_key_path, "--seeders", "localhost:7100,[::1]:7101")
    assert result.returncode == 0
    assert result.stdout.startswith("braidcast://localhost:7100,[::1]:7101/braidcast-viewer-")


def test_token_output_is_private_and_never_overwritten(deployment, tmp_path):
    arguments = ["token", "--key", deployment.publisher_key_path, "--output", tmp_path / "guest.token"]
    assert run_braidcast(*arguments, umask=0).returncode == 0
    token = (tmp_path / "guest.token").read_text()
    assert stat.S_IMODE((tmp_path / "guest.token").stat().st_mode) == 0o600
    assert run_braidcast(*arguments).returncode == 2
    assert (tmp_path / "guest.token").read_text() == token


def test_key_saved_with_byte_order_mark_and_crlf_is_accepted(deployment, tmp_path):
    key_path = tmp_path / "edited.key"
    key_path.write_bytes(b"\xef\xbb\xbf" + deployment.publisher_key_path.read_bytes().strip() + b" \r\n")
    assert run_braidcast("token", "--key", key_path).returncode == 0


def test_unusable_key_file_is_named_with_its_cause(deployment, tmp_path):
    (tmp_path / "video.ts").write_bytes(b"\x47" * 1_000_000)
    causes = {deployment.seeder_key_path: "this is a seeder key; expected a publisher key",
              tmp_path / "missing.key": "No such file or directory", tmp_path: "Is a directory",
              tmp_path / "video.ts": "has 65536 bytes or more"}
    for path, cause in causes.items():
        result = run_braidcast("token", "--key", path)
        assert (result.returncode, result.stdout) == (2, "")
        assert str(path) in result.stderr and cause in result.stderr


@pytest.mark.parametrize("name", KEY_NAMES)
def test_key_given_instead_of_its_path_is_redacted(deployment, name):
    key = deployment.publisher_key_path.with_name(name).read_text().strip()
    for arguments in (["--key", key], ["--key", deployment.publisher_key_path, key]):
        result = run_braidcast("token", *arguments)
        assert result.returncode == 2
        assert "[redacted]" in result.stderr and key[-20:] not in result.stderr


def test_scopes_of_an_issuer_key_limit_its_tokens(deployment):
    key_path = deployment.directory / "league.key"
    run_braidcast("issuer-key", "--key", deployment.publisher_key_path, "--streams", "league, cup/final",
                  "--output", key_path, check=True)
    result = run_braidcast("token", "--key", key_path, "--streams", "cup")
    assert result.returncode == 2
    assert "does not cover cup; it covers only the streams under league, cup/final" in result.stderr
    link = run_braidcast("token", "--key", key_path, "--seeders", deployment.publisher_address, check=True).stdout
    for arguments, message in [([], "--stream is missing"), (["--stream", "leagues"], "does not cover leagues")]:
        result = run_braidcast("watch", link.strip(), "--output", "-", *arguments)
        assert result.returncode == 2
        assert message in result.stderr


@pytest.mark.parametrize("name", ["", "league/", "a b", "../a", "a" * 97])
def test_invalid_stream_name_creates_no_key(deployment, name):
    path = deployment.directory / "new.key"
    for command, option in [("stream-key", "--stream"), ("issuer-key", "--streams"), ("token", "--streams")]:
        result = run_braidcast(command, "--key", deployment.publisher_key_path, option, name, "--output", path)
        assert result.returncode == 2
        assert option in result.stderr
        assert not path.exists()


def test_stream_key_is_private_and_issues_nothing(deployment):
    path = deployment.directory / "match.key"
    run_braidcast("stream-key", "--key", deployment.publisher_key_path, "--stream", "league/match17", "--output", path,
                  check=True, umask=0)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    for arguments in (["token"], ["token", "--operator"], ["issuer-key"], ["stream-key", "--stream", "league/other"]):
        result = run_braidcast(*arguments, "--key", path, "--output", deployment.directory / "other")
        assert result.returncode == 2
        assert "this is a stream key" in result.stderr


def test_page_config_names_ports_that_browsers_block(deployment):
    for seeders, status in [("127.0.0.1:6000,127.0.0.1:7100", 0), ("127.0.0.1:6000,127.0.0.1:10080", 2)]:
        result = run_braidcast("page-config", "--key", deployment.seeder_key_path, "--seeders", seeders)
        assert result.returncode == status
        assert "browsers refuse to connect to port 6000" in result.stderr
