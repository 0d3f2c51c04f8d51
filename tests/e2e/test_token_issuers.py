"""The Python and Node modules issue the tokens that the executable does."""
import base64
import json
import re
import struct
import subprocess
import sys

import pytest

from processes import REPOSITORY, run_braidcast
from tokens import get_issuer_key_path, revoke_tokens

# Each takes a key's text and options. With a token ID and a time, it replaces the module's randomness and clock.
PYTHON_SCRIPT = """
import json, secrets, sys, time
from braidcast_tokens import TokenIssuer
key_text, options, token_id, time_s = json.load(sys.stdin)
if token_id:
    secrets.randbits, time.time = lambda _: int(token_id, 16), lambda: time_s
print(*TokenIssuer(key_text).issue_token(**options))"""
NODE_SCRIPT = """
import crypto from 'node:crypto';
import { readFileSync } from 'node:fs';
import { syncBuiltinESMExports } from 'node:module';
import { TokenIssuer } from 'braidcast-tokens';
const [keyText, options, fixedId, timeS] = JSON.parse(readFileSync(0));
if (fixedId) [crypto.randomBytes, Date.now] = [() => Buffer.from(fixedId, 'hex').reverse(), () => timeS * 1000];
syncBuiltinESMExports();
const { tokenId, token } = new TokenIssuer(keyText).issueToken(options);
console.log(tokenId, token);"""
COMMANDS = {"python": [sys.executable, "-Bc", PYTHON_SCRIPT],
            "node": ["node", "--input-type=module", "-e", NODE_SCRIPT]}


def run_module(language, key_text, options, token_id=None, time_s=None):
    if language == "node":
        options = {re.sub("_(.)", lambda match: match[1].upper(), name): value for name, value in options.items()}
    return subprocess.run(COMMANDS[language], input=json.dumps([key_text, options, token_id, time_s]), text=True,
                          capture_output=True, cwd=REPOSITORY / "issuers" / language)


@pytest.fixture
def key_paths(deployment):
    league_path = deployment.directory / "league.key"
    run_braidcast("issuer-key", "--key", deployment.publisher_key_path, "--streams", "league,cup/final", "--output",
                  league_path, check=True)
    replacement_path = deployment.directory / "replacement.key"
    run_braidcast("issuer-key", "--key", deployment.publisher_key_path, "--issuer-id", 40000, "--output",
                  replacement_path, check=True)
    return {"all": get_issuer_key_path(deployment), "league": league_path, "replacement": replacement_path,
            "0.2.0": REPOSITORY / "tests" / "fixtures" / "keys_v1" / "issuer.key"}


@pytest.mark.parametrize("key_name, options", [
    ("0.2.0", {}), ("0.2.0", {"max_viewers": 63, "expires_in_s": 3650 * 86400}), ("all", {"expires_in_s": 1}),
    ("all", {"streams": ["league", "*"]}), ("all", {"streams": ["a/b/c", "x" * 96, "a", "ab", "a/d", "ab"]}),
    ("replacement", {}), ("replacement", {"streams": ["league"], "max_viewers": 2}),
    ("league", {"max_viewers": 1}), ("league", {"streams": ["cup/final", "league/day-1/match_17.hd"]})])
def test_modules_issue_the_same_bytes_as_the_executable(key_paths, key_name, options):
    config = "\n".join(f"{name} = {json.dumps(value)}" for name, value in options.items())
    expected_line = run_braidcast("token", "--key", key_paths[key_name], "--with-id", "--config", "/dev/stdin",
                                  input=config, check=True).stdout
    [expiry_unix_s] = struct.unpack_from("<Q", base64.urlsafe_b64decode(expected_line.split(".")[1].strip() + "=="), 41)
    key_text = f"\ufeff{key_paths[key_name].read_text().strip()} \r\n"
    for language in COMMANDS:
        result = run_module(language, key_text, options, expected_line.split()[0],
                            expiry_unix_s % 2 ** 48 - options.get("expires_in_s", 86400) - 0.5)
        assert result.stdout == expected_line, result.stderr


@pytest.mark.parametrize("language", COMMANDS)
def test_module_refuses_bad_input_without_quoting_a_key(deployment, key_paths, language):
    key_text = key_paths["league"].read_text()
    for text, options, cause in [
            (deployment.publisher_key_path.read_text(), {}, "not an issuer key"),
            *((key_text[:-count], {}, "truncated or corrupt") for count in range(2, 6)),
            (key_paths["0.2.0"].read_text(), {"streams": ["league"]}, "does not cover league"),
            (key_text, {"streams": ["leagues"]}, "not cover leagues"), (key_text, {"streams": ["*"]}, "not cover all"),
            (key_text, {"streams": []}, "streams is []"), (key_text, {"streams": "league"}, "expected a list"),
            (key_text, {"streams": ["league/"]}, "expected \"*\" or a path"),
            (key_text, {"streams": [f"league/{index}" for index in range(9)]}, "9 prefixes"),
            (key_text, {"max_viewers": 64}, "is 64"), (key_text, {"max_viewers": 0}, "is 0"),
            (key_text, {"expires_in_s": 1.5}, "is 1.5"), (key_text, {"viewers": 1}, "unexpected")]:
        result = run_module(language, text, options)
        assert result.stdout == "" and text[30:50] not in result.stderr
        assert cause in re.search(r"^\w*Error: .*", result.stderr, re.MULTILINE)[0]


def test_python_module_reads_streams_from_a_generator(key_paths):
    key_text, options = key_paths["all"].read_text(), {"streams": ["league", "cup"]}
    script = PYTHON_SCRIPT.replace("**options", "streams=(name for name in options['streams'])")
    result = subprocess.run([sys.executable, "-Bc", script], input=json.dumps([key_text, options, "7", 1]), text=True,
                            capture_output=True, check=True, cwd=REPOSITORY / "issuers" / "python")
    assert result.stdout == run_module("python", key_text, options, "7", 1).stdout


def test_node_module_refuses_a_lifetime_in_place_of_its_options(key_paths):
    result = subprocess.run(COMMANDS["node"], input=json.dumps([key_paths["all"].read_text(), 3600]), text=True,
                            capture_output=True, cwd=REPOSITORY / "issuers" / "node")
    assert result.stdout == "" and "Error: options is a number; expected an object" in result.stderr


def test_token_of_each_module_plays_until_its_id_is_revoked(deployment, publisher):
    viewers = {}
    for language in COMMANDS:
        token_id, token = run_module(language, get_issuer_key_path(deployment).read_text(), {}).stdout.split()
        (deployment.directory / language).write_text(token)
        viewers[token_id] = deployment.start_viewer("--token-file", deployment.directory / language)
    assert len(viewers) == 2
    for token_id, viewer in viewers.items():
        viewer.wait_for_events("played")
        assert revoke_tokens(deployment, deployment.get_seeder_addresses(), token_id).returncode == 0
        assert viewer.wait(30) == 1 and "the token was revoked" in viewer.read_log()
