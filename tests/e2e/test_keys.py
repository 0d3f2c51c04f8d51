import stat

import pytest

from processes import run_braidcast

KEY_NAMES = ["issuer.key", "publisher.key", "seeder.key", "viewer.token"]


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
              tmp_path / "video.ts": "expected one line"}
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
