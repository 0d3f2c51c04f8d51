import re
import socket

import pytest

from processes import REPOSITORY, allocate_address, allocate_port, run_braidcast

DOCUMENTED_COMMANDS = ["keygen", "stream-key", "issuer-key", "token", "revoke", "check-revocations",
                       "cdn-credential", "page-config",
                       "publish", "seed", "watch", "load", "status", "audience-report", "demo"]


def test_version_is_printed():
    assert re.fullmatch(r"braidcast \d+\.\d+\.\d+\n", run_braidcast("--version").stdout)


@pytest.mark.parametrize("command", DOCUMENTED_COMMANDS)
def test_every_option_in_the_help_is_documented(command):
    assert re.search(rf"^  {command} ", run_braidcast("--help").stdout, re.MULTILINE)
    result = run_braidcast(command, "--help")
    assert (result.returncode, result.stderr) == (0, "")
    documentation = (REPOSITORY / "docs" / "commands.md").read_text()
    options = re.findall(r"^  (--[\w-]+)", result.stdout, re.MULTILINE)
    assert options and [option for option in options if f"`{option}" not in documentation] == []


SEED = ["seed", "--key", "keys/seeder.key", "--publisher", "127.0.0.1:1", "--listen", "127.0.0.1:0"]
TOKEN = ["--token-file", "keys/viewer.token"]
ACCESS = [*TOKEN, "--seeders", "127.0.0.1:1"]


@pytest.mark.parametrize("arguments, message", [
    ([], "Commands:"),
    (["stream"], '"stream" is not a command'),
    (SEED, "--upload-cap-mbps is required"),
    ([*SEED, "--upload-cap-mbps", "0"], '--upload-cap-mbps: the value is "0"; expected a number from'),
    ([*SEED, "--upload-cap-mbps", "nan"], '--upload-cap-mbps: the value is "nan"'),
    ([*SEED, "--upload-cap-mbps", "9", "--events", "missing/events"], "--events missing/events: cannot open"),
    ([*SEED, "--upload-cap-mbps", "9", "--advertise", "::1:7"], '--advertise is "::1:7"; expected HOST:PORT'),
    ([*SEED, "--upload-cap-mbps", "9", "--publisher", "[::1]:1"], "--publisher [::1]:1 and --listen 127.0.0.1:0"),
    (["watch", "--seeders", "127.0.0.1:1"], "no token is given"),
    (["watch", *TOKEN], "no seeder is given"),
    (["watch", *TOKEN, "--seeders", "localhost"], '--seeders is "localhost"; expected HOST:PORT'),
    (["watch", "--token-file", "keys/seeder.key"], "this is a seeder key; expected a viewer token"),
    (["watch", "braidcast://127.0.0.1:1"], "the link has no token"),
    (["watch", *ACCESS, "--policy", "fastest"], "fastest"),
    (["watch", *ACCESS, "--live-delay-ms", "4"], '--live-delay-ms: the value is "4"; expected an integer from'),
    (["watch", *ACCESS, "--output", "missing/output.ts"], "No such file or directory"),
    (["load", *ACCESS, "--viewers", "1", "--duration-s", "99", "--report", "missing/report"], "--report missing"),
    (["publish", "--key", "keys/publisher.key", "--listen", "127.0.0.1:0", "--input", "keys/viewer.token"], "MPEG-TS"),
])
def test_usage_error_names_its_cause(deployment, arguments, message):
    result = run_braidcast(*arguments, cwd=deployment.directory)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr


@pytest.mark.parametrize("option", ["--listen", "--metrics"])
def test_port_in_use_is_reported(deployment, option):
    address = allocate_address()
    first = deployment.start_seeder(option, address)
    first.wait_for_log("listening on")
    second = deployment.start_seeder(option, address)
    assert second.wait(30) == 2
    assert re.search(f"{address.split(':')[1]}: Address already in use", second.read_log())


def test_usage_error_leaves_the_output_file_unchanged(deployment, tmp_path):
    (tmp_path / "recording.ts").write_text("original")
    with socket.create_server(("127.0.0.1", allocate_port())) as listener:
        viewer = deployment.start_viewer("--seeders", allocate_address(), "--output", tmp_path / "recording.ts",
                                         "--http", f":{listener.getsockname()[1]}")
        assert viewer.wait(30) == 2
    assert (tmp_path / "recording.ts").read_text() == "original"


SIM = ["sim", REPOSITORY / "scenarios" / "match.toml"]


@pytest.mark.parametrize("arguments", [
    [*SIM, "--report"], [*SIM, "--html"], [*SIM, "--events"], ["lab", SIM[1], "--report"],
    ["merge-reports", ".", "--report"], ["load", *ACCESS, "--viewers", "1", "--duration-s", "1", "--report"],
    ["watch", *ACCESS, "--events"]])
def test_output_option_refuses_a_file_with_other_data(deployment, arguments):
    key = deployment.publisher_key_path.read_bytes()
    result = run_braidcast(*arguments, deployment.publisher_key_path, cwd=deployment.directory)
    assert result.returncode == 2 and "holds other data" in result.stderr
    assert deployment.publisher_key_path.read_bytes() == key


def test_reports_replace_earlier_reports_but_not_each_other(tmp_path):
    (tmp_path / "scenario.toml").write_text('duration_s = 2\nviewers = [{name = "home", count = 1}]\n'
                                            'seeders = [{name = "edge", count = 4, upload_cap_mbps = 50}]')
    arguments = ["sim", "scenario.toml", "--report", "report.json", "--events", "events.jsonl", "--html"]
    statuses = [run_braidcast(*arguments, html_path, cwd=tmp_path).returncode
                for html_path in ("./report.json", "report.html", "report.html")]
    assert statuses == [2, 0, 0]


def test_options_come_from_a_toml_file_unless_the_command_line_has_them(deployment):
    (deployment.directory / "token.toml").write_bytes(
        b'\xef\xbb\xbfkey = "keys/publisher.key"  # comment\r\nexpires_in_s = 3_600\r\n'
        b'seeders = [\r\n  "localhost:1",\r\n  "[::1]:2",\r\n]\r\n')
    for arguments, seeders in ([], "localhost:1,[::1]:2"), (["--seeders", "localhost:3"], "localhost:3"):
        result = run_braidcast("token", "--config", "token.toml", *arguments, cwd=deployment.directory)
        assert result.stdout.startswith(f"braidcast://{seeders}/"), result.stderr


@pytest.mark.parametrize("text, message", [
    ('kee = "x"', 'key "kee" is unknown'), ("\nkey = ", "line 2 is not valid TOML"),
    ("[key]", 'key "key" has an unsupported type'), ("expires-in-s = 0", '--expires-in-s: the value is "0"'),
])
def test_bad_toml_file_names_the_key_or_line(tmp_path, text, message):
    (tmp_path / "token.toml").write_text(text)
    result = run_braidcast("token", "--config", tmp_path / "token.toml")
    assert result.returncode == 2 and message in result.stderr
