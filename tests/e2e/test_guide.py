"""Runs the commands of docs/guide.md and docs/runbook.md, as those pages have them, from the unpacked Debian package.

Each test has network, mount and PID namespaces of its own, so it uses the pages' ports and host names on loopback.
SUBSTITUTIONS lists every difference from the pages. `systemctl` is replaced by the command of its unit, which
test_package.py covers.
"""
import json
import os
import re
import shlex
import subprocess
import textwrap

import pytest

from namespaces import Machine
from players import Browser
from processes import REPOSITORY, wait_until
from test_package import prefix  # noqa: F401

SUBSTITUTIONS = {
    "/usr/share/braidcast": "{prefix}/share/braidcast",
    "--viewers 1000 --duration-s 300": "--viewers 10 --duration-s 10",
    "TOKEN_ID": "$token_id",
    "OLD_KEY_ID": "$old_key_id",
    # The TOML files are for one process per machine. Here each has the address {host}.
    "[::]": "{host}",
    "10.0.0.11": "{host}",
    "10.0.0.2": "{host}",
    '"s1.edge.example.com"': '"{name}.edge.example.com"',
    "/run/braidcast-seed": "keys",
    "/var/log/braidcast-seed": "state/{name}",
    "interface=eth1": "interface=lo",
}
HOSTS = "127.0.0.1 localhost\n" + "".join(f"127.0.1.{n} seeder{n} s{n}.edge.example.com\n" for n in range(1, 7))


class Page:
    """The code of a page. A test takes each command once, and checks that none remains."""

    def __init__(self, name):
        text = (REPOSITORY / "docs" / name).read_text()
        self.blocks = [textwrap.dedent(block) for block in re.findall(r"```\w+\n(.*?) *```", text, re.DOTALL)]
        self.blocks += re.findall(r"(?<!`)`(braidcast [\w-]+ [^`]*)`", text)

    def take_block(self, keyword):
        block = next(block for block in self.blocks if keyword in block)
        self.blocks.remove(block)
        return block


class Shell:
    """One Bash process, which exits at the first command that fails. Its end kills all that it has started."""

    def __init__(self, deployment, package_prefix):
        self.package_prefix = package_prefix
        self.directory = deployment.directory
        (self.directory / "hosts").write_text(HOSTS)
        self.machine = Machine(deployment, self.directory / "hosts")
        environment = {"PATH": f"{package_prefix}/bin:/usr/bin:/bin", "BRAIDCAST_ASSERTIONS": "1"}
        command = [*self.machine.prefix, f"--wd={self.directory}", "unshare", "--pid", "--kill-child", "bash", "-eu"]
        self.process = deployment.start_process("shell", command, stdin=subprocess.PIPE, env=environment, text=True)
        self.script_count = 0

    def substitute_text(self, text, **values):
        for original, replacement in SUBSTITUTIONS.items():
            if original in text:
                text = text.replace(original, replacement.format(prefix=self.package_prefix, **values))
        return text

    def run_script(self, script):
        """Returns the standard output of `script`."""
        self.script_count += 1
        path = self.directory / f"script{self.script_count}.sh"
        output_path, marker_path = path.with_suffix(".txt"), path.with_suffix(".done")
        path.write_text(self.substitute_text(script))
        print(f"source {path} < /dev/null > {output_path}; touch {marker_path}", file=self.process.stdin, flush=True)
        wait_until(lambda: marker_path.exists() or self.process.poll() is not None, f"the end of {script}", 60)
        assert marker_path.exists(), f"exit status {self.process.returncode} of {script}{output_path.read_text()}"
        return output_path.read_text()

    def query_prometheus(self, path):
        return json.loads(self.run_script(f"curl -sf 'http://127.0.0.1:9091/api/v1/{path}' || echo {{}}")).get("data")

    def wait_for_health(self, *addresses):
        for address in addresses:
            wait_until(lambda: self.run_script(f"curl -s http://{address}/health || true").strip() == "ok",
                       f"the health of {address}")

    def start_service(self, name, host, config, command):
        self.run_script(f"mkdir state/{name}")
        config_path = self.directory / f"{name}.toml"
        config_path.write_text(self.substitute_text(config, name=name, host=host))
        self.run_script(f"braidcast {command} --config {config_path} --state-directory state/{name} "
                        f"2> logs/{name}.log &\n{name}_pid=$!")

    def wait_for_log(self, name, text):
        self.run_script(f"until grep -s {shlex.quote(text)} logs/{name}.log; do sleep 0.1; done")


@pytest.fixture
def shell(deployment, prefix):  # noqa: F811
    yield Shell(deployment, prefix)
    for path in sorted(deployment.directory.glob("rehearsal/logs/*.log")):
        print(f"--- {path.name}\n{path.read_text()[-1500:]}")  # pytest shows it for a failed test.


@pytest.fixture
def browser(shell):
    launcher_path = shell.directory / "chromium.sh"
    # In the user namespace, Chromium runs as root, which its sandbox refuses.
    launcher_path.write_text(f'#!/bin/sh\nexec {shlex.join(shell.machine.prefix)} chromium --no-sandbox "$@"\n')
    os.chmod(launcher_path, 0o755)
    with Browser(launcher_path) as instance:
        yield instance


def wait_for_playback(browser, stream_name):
    def count_frames():
        return browser.read_video_property("getVideoPlaybackQuality().totalVideoFrames")
    wait_until(lambda: browser.read_texts("#streams [aria-pressed=true]") == [stream_name], f"the button {stream_name}")
    browser.wait_for_state("Live")
    expected_count = count_frames() + 25
    wait_until(lambda: count_frames() >= expected_count, "25 more frames")


@pytest.mark.exclusive
def test_guide_leads_from_the_package_to_two_matches_in_a_browser(shell, browser):
    guide = Page("guide.md")
    for keyword in "keygen", "openssl", "braidcast seed", "braidcast publish":
        shell.run_script(guide.take_block(keyword))
    status = shell.run_script(guide.take_block("start_encoder"))
    assert status.count("accepting") >= 6 and "league/match1" in status and "league/match2" in status
    shell.run_script(guide.take_block("page-config"))
    link = shell.run_script(guide.take_block("--with-id")).strip()
    assert '"played"' in shell.run_script(guide.take_block("SSL_CERT_FILE"))
    assert shell.run_script(guide.take_block("prometheus.yml")).split() == ["ok"] * 3

    browser.get(link.replace("#", "?stream=league/match2#"))
    wait_for_playback(browser, "league/match2")
    assert browser.read_texts("#streams button") == ["league/match1", "league/match2"]
    browser.execute_script("document.querySelector('#streams').firstChild.click()")
    wait_for_playback(browser, "league/match1")
    wait_until(lambda: len((shell.query_prometheus("query?query=braidcast_healthy==1") or {}).get("result", [])) == 10,
               "10 healthy targets")
    assert shell.query_prometheus("rules")["groups"]
    assert [alert for alert in shell.query_prometheus("alerts")["alerts"] if alert["state"] == "firing"] == []

    shell.run_script(guide.take_block("kill -KILL"))
    wait_for_playback(browser, "league/match1")
    wait_until(lambda: "BraidcastProcessDown" in str(shell.query_prometheus("alerts")), "BraidcastProcessDown")
    shell.run_script(guide.take_block("braidcast revoke"))
    browser.wait_for_state("No access")
    report = shell.run_script(guide.take_block("audience-report"))
    assert "Unique tokens: 1" in report and (shell.directory / "rehearsal/audience.html").stat().st_size > 0

    # The runbook's test uses the two TOML files.
    guide.take_block("peers =")
    guide.take_block("input =")
    assert guide.blocks == []


@pytest.mark.exclusive
def test_runbook_operates_a_pool_with_the_configuration_files_of_the_guide(shell):
    guide, runbook = Page("guide.md"), Page("runbook.md")
    shell.run_script(guide.take_block("keygen"))
    shell.run_script(guide.take_block("openssl").replace("localhost", "*.edge.example.com"))
    seeder_config, publisher_config = guide.take_block("peers ="), guide.take_block("input =")
    standby_config = publisher_config.replace("# standby", "standby")
    for n in range(1, 7):
        shell.start_service(f"s{n}", f"127.0.1.{n}", seeder_config, "seed --key keys/seeder.key")
    shell.start_service("primary", "127.0.2.1", publisher_config, "publish --key keys/match1.key")
    shell.start_service("standby", "127.0.2.2", standby_config, "publish --key keys/match1.key")
    shell.run_script(guide.take_block("start_encoder").partition("start_encoder 2")[0])
    shell.wait_for_health("127.0.2.1:9701", "127.0.2.2:9701", *(f"127.0.1.{n}:9710" for n in range(1, 7)))

    shell.run_script(runbook.take_block("--operator"))
    shell.run_script(runbook.take_block("braidcast watch").strip() + " --events logs/operator.jsonl &")
    assert shell.run_script(runbook.take_block("braidcast status")).count("accepting") >= 6
    shell.run_script(runbook.take_block("braidcast load").strip() + " &\nload_pid=$!")
    shell.run_script("sleep 3; kill -KILL $s6_pid; sleep 2; kill -KILL $primary_pid; wait $load_pid")
    report = json.loads((shell.directory / "rehearsal/load.json").read_text())
    assert report["viewer_segments"] > 50 and report["skipped_segments"] == 0
    assert "<video" in shell.run_script("curl -sf http://127.0.0.1:8090/")

    old_key_log = shell.run_script(runbook.take_block("--replaces").strip() + " 2>&1")
    shell.run_script("old_key_id=" + re.search(r"revoke the replaced key (\w+)", old_key_log)[1])
    shell.start_service("replacement", "127.0.2.3", publisher_config, "publish --key keys/match1-2.key")
    shell.wait_for_log("s1", "accepting the key")

    def start_fan(name, key_name):
        shell.run_script(f"""
            read -r token_id token < <(braidcast token --key keys/{key_name} --streams league --with-id)
            SSL_CERT_FILE=keys/tls.crt braidcast watch --token-file <(echo $token) --stream league/match1 \\
                --websocket-urls wss://s1.edge.example.com:443 --output /dev/null --events logs/{name}.log \\
                2> logs/{name}_errors.log &""")
        shell.wait_for_log(name, '"played"')

    start_fan("refunded", "issuer.key")
    shell.run_script(runbook.take_block("TOKEN_ID"))
    shell.wait_for_log("refunded_errors", "revoked")
    start_fan("old_issuer", "issuer.key")
    shell.run_script(runbook.take_block("issuer-key"))
    shell.run_script(runbook.take_block("--issuer-id 0"))
    shell.wait_for_log("old_issuer_errors", "revoked")
    shell.run_script("""! grep -E '"(skipped|gap)"' logs/operator.jsonl""")

    # test_key_replacement.py waits until running viewers have learned the new key, and checks their bytes.
    shell.run_script("kill -TERM $standby_pid; wait $standby_pid")
    shell.run_script(runbook.take_block("OLD_KEY_ID"))
    start_fan("new_issuer", "issuer1.key")
    shell.run_script("curl -s http://127.0.2.3:9701/metrics | grep '^braidcast_publisher_active 1'")
    shell.run_script("braidcast status --token-file operator.link")  # It has survived the issuer key's withdrawal.
    assert runbook.blocks == []
