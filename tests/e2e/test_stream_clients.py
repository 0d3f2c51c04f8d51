"""`watch`, `load`, the C library and the CDN origin list and switch streams, and renew their tokens."""
import contextlib
import ctypes
import hashlib
import http.client
import json
import re
import signal
import subprocess
import time
import urllib.parse

import pytest

from browser_site import start_websocket_seeder
from players import read_cdn_configuration, start_nginx, start_server_viewer
from processes import BRAIDCAST, allocate_address, fetch_metrics, fetch_url, run_braidcast, wait_until
from test_named_streams import create_stream_key, publish_stream, start_pool
from tokens import issue_token, revoke_tokens

SECRET = "0123456789abcdef0123456789abcdef"
PLAYED, LOG, SWITCHED, SWITCH_FAILED, TOKEN_RENEWED, RENEWAL_FAILED, STREAM_LIST = 1, 3, 6, 7, 8, 9, 10
KEYFRAME, DISCONTINUITY = 1, 2


class Stream(ctypes.Structure):
    _fields_ = [("name", ctypes.c_char_p), ("is_live", ctypes.c_uint32), ("bitrate_kbps", ctypes.c_uint32)]


class Event(ctypes.Structure):
    _fields_ = [("type", ctypes.c_int), ("flags", ctypes.c_uint32), ("segment", ctypes.c_uint64),
                ("segment_count", ctypes.c_uint64), ("media", ctypes.c_void_p), ("media_size", ctypes.c_size_t),
                ("message", ctypes.c_char_p), ("duration_ms", ctypes.c_uint64), ("gap_bounds_ms", ctypes.c_int64 * 2),
                ("streams", ctypes.POINTER(Stream)), ("stream_count", ctypes.c_size_t)]


@pytest.fixture
def publishers(deployment, long_sample_path):
    """By stream name. Those that start later have higher segment numbers. The deployment's token covers `league`."""
    start_pool(deployment)
    result = {name: publish_stream(deployment, create_stream_key(deployment, name)[0], long_sample_path)
              for name in ("league/a", "league/b", "cup/c")}
    for publisher in result.values():
        wait_until(lambda: len(publisher.read_events("published")) >= 3, "three segments")
    deployment.operator_token_path = deployment.token_path
    deployment.token_path = issue_token(deployment, "league.token", "--streams", "league")
    return result


def is_published(publisher, segment, sha256):
    return any((event["segment"], event["sha256"]) == (segment, sha256) for event in publisher.read_events("published"))


def replace_token(deployment, process, token_path, new_token_path):
    """Renews the token of `process`, and revokes the previous one."""
    previous_token = token_path.read_text().strip()
    new_token_path.replace(token_path)
    process.send_signal(signal.SIGHUP)
    process.wait_for_log("the seeders have accepted")
    arguments = ["--key", deployment.publisher_key_path, "--seeders", deployment.get_seeder_addresses(), previous_token]
    run_braidcast("revoke", *arguments, check=True)


def make_revoked_token(deployment, streams, key_path=None):
    """An operator's token, which every seeder refuses. `key_path` revokes it."""
    path = deployment.directory / "revoked.token"
    run_braidcast("token", "--key", deployment.publisher_key_path, "--operator", "--streams", streams, "--output", path,
                  check=True)
    run_braidcast("revoke", "--key", key_path or deployment.publisher_key_path, "--seeders",
                  deployment.get_seeder_addresses(), "--token-file", path, check=True)
    wait_until(lambda: all(fetch_metrics(seeder.metrics_address)["braidcast_seeder_revoked_tokens"]
                           for seeder in deployment.seeders), "the revocation at every seeder")
    return path


def post_switch(address, name, headers=None):
    with contextlib.closing(http.client.HTTPConnection(address, timeout=10)) as connection:
        connection.request("POST", f"/switch?stream={name}", headers=headers or {})
        return connection.getresponse().status


def test_watch_lists_switches_and_renews(deployment, publishers):
    access = ["--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses()]
    streams = json.loads(run_braidcast("watch", *access, "--list-streams", check=True).stdout)["streams"]
    assert [(stream["name"], stream["live"]) for stream in streams] == [("league/a", True), ("league/b", True)]
    address = allocate_address()
    arguments = ["--stream", "league/b", "--streams", "league", "--http", address]
    assert "holds one stream" in run_braidcast("watch", *access, *arguments, "--output",
                                               deployment.directory / "recording.ts").stderr
    viewer = deployment.start_viewer(*arguments, "--output", "-", stdout=subprocess.PIPE)
    with open(viewer.output_path, "wb") as output:
        player = deployment.start_process("cat", ["cat"], stdin=viewer.stdout, stdout=output)
    viewer.wait_for_events("played")
    assert [stream["name"] for stream in json.loads(fetch_url(f"http://{address}/streams.json")[1])["streams"]] == [
        "league/a", "league/b"]
    assert [post_switch(address, name) for name in ("cup/c", "league/%20")] == [403, 400]
    assert post_switch(address, "league/a", {"Origin": "https://other.example"}) == 403
    assert fetch_url(f"http://{address}/switch?stream=league/a")[0] == 405

    for name in "league/a", "league/b":
        assert post_switch(address, name) == 204
        viewer.wait_for_events("played", 2)
    replace_token(deployment, viewer, deployment.token_path, issue_token(deployment, "next", "--streams", "league"))
    viewer.wait_for_events("played", 5)
    viewer.terminate()
    assert (viewer.wait(10), player.wait(10)) == (0, 0)

    names, media = ["league/b"], viewer.output_path.read_bytes()
    for event in viewer.read_events():
        if event["event"] == "switched":
            names.append(event["stream"])
            continue
        assert event["event"] == "played" and is_published(publishers[names[-1]], event["segment"], event["sha256"])
        assert hashlib.sha256(media[:event["size_bytes"]]).hexdigest() == event["sha256"]
        media = media[event["size_bytes"]:]
    assert (names, media) == (["league/b", "league/a", "league/b"], b"")


def test_load_switches_among_the_streams_of_its_token_and_renews_it(deployment, publishers):
    report_path = deployment.directory / "report.json"
    load = deployment.start_process("load", [
        BRAIDCAST, "load", "--token-file", deployment.token_path, "--seeders", deployment.get_seeder_addresses(),
        "--streams", "*", "--switch-every-s", 3, "--viewers", 10, "--duration-s", 12, "--report", report_path])
    load.wait_for_log("segments played")
    replace_token(deployment, load, deployment.token_path, issue_token(deployment, "next", "--streams", "league"))
    assert load.wait(30) == 0
    report = json.loads(report_path.read_text())
    assert set(report["streams"]) == {"league/a", "league/b"}
    assert report["skipped_segments"] == 0 and report["viewer_segments"] >= 80
    assert report["diagnostics"]["switch_to_first_segment_ms"]["sample_count"] >= 15


def test_c_library_lists_switches_and_renews(deployment, publishers):
    library = ctypes.CDLL(str(next(BRAIDCAST.parent.rglob("libbraidcast.so"))))
    library.braidcast_open_stream.restype = ctypes.c_void_p
    library.braidcast_read_event.restype = ctypes.POINTER(Event)
    token = deployment.token_path.read_text().strip()
    link = f"braidcast://{deployment.get_seeder_addresses()}/{token}"
    viewer = ctypes.c_void_p(library.braidcast_open_stream(link.encode(), None, 0))

    def read_event(expected_type, ignored_types=(LOG, PLAYED)):
        deadline = time.monotonic() + 20
        while (event := library.braidcast_read_event(viewer, 10_000).contents).type != expected_type:
            assert event.type in ignored_types and time.monotonic() < deadline, (event.type, event.message)
        return event

    def read_segment(name):
        event = read_event(PLAYED)
        sha256 = hashlib.sha256(ctypes.string_at(event.media, event.media_size)).hexdigest()
        assert is_published(publishers[name], event.segment, sha256)
        return event.flags

    def switch_stream(name):
        assert library.braidcast_switch_stream(viewer, name.encode()) == 0
        assert read_event(SWITCHED).message.decode() == name
        assert read_segment(name) & (KEYFRAME | DISCONTINUITY) == KEYFRAME | DISCONTINUITY

    try:
        assert library.braidcast_request_stream_list(viewer) == 0
        event = read_event(STREAM_LIST, ())
        assert [(stream.name, stream.is_live, 3000 < stream.bitrate_kbps < 5000)
                for stream in event.streams[:event.stream_count]] == [(b"league/a", 1, True), (b"league/b", 1, True)]
        switch_stream("league/b")
        switch_stream("league/a")
        library.braidcast_switch_stream(viewer, b"league/a")
        assert read_event(SWITCHED).message == b"league/a"
        assert not read_segment("league/a") & DISCONTINUITY
        for name, cause in (b"cup/c", b"league"), (None, b"NULL"), (b"a b", b"stream name"):
            library.braidcast_switch_stream(viewer, name)
            assert cause in read_event(SWITCH_FAILED).message
        library.braidcast_renew_token(viewer, token[:-1].encode())
        assert b"truncated" in read_event(RENEWAL_FAILED).message
        refused_token = make_revoked_token(deployment, "league,cup").read_bytes()
        for _ in range(2):
            library.braidcast_renew_token(viewer, refused_token)
        library.braidcast_switch_stream(viewer, b"cup/c")
        assert b"superseded" in read_event(RENEWAL_FAILED).message
        assert b"was revoked" in read_event(RENEWAL_FAILED).message
        assert b"league" in read_event(SWITCH_FAILED).message
        library.braidcast_renew_token(viewer, issue_token(deployment, "next", "--streams", "league,cup").read_bytes())
        library.braidcast_switch_stream(viewer, b"cup/c")
        read_event(TOKEN_RENEWED)
        read_event(SWITCHED)
        assert read_segment("cup/c") & (KEYFRAME | DISCONTINUITY) == KEYFRAME | DISCONTINUITY
        assert revoke_tokens(deployment, deployment.get_seeder_addresses(), token).returncode == 0
        assert not any(read_segment("cup/c") & DISCONTINUITY for _ in range(3))
    finally:
        library.braidcast_close_viewer(viewer)


def test_cdn_serves_each_stream_only_to_its_fans(deployment, publishers, long_sample_path):
    secret_path = deployment.directory / "cdn.secret"
    secret_path.write_text(SECRET)
    origin_address, cdn_address, metrics_address = (allocate_address() for _ in range(3))
    origin = deployment.start_process("origin", [
        BRAIDCAST, "watch", "--token-file", deployment.operator_token_path, "--seeders", deployment.seeders[0].address,
        "--streams", "*", "--cdn-origin", origin_address, "--cdn-secret-file", secret_path,
        "--metrics", metrics_address])
    origin.wait_for_log("league/a: added")
    single_origin_address = allocate_address()
    start_server_viewer(deployment, "--stream", "league/a", "--cdn-origin", single_origin_address,
                        "--cdn-secret-file", secret_path)
    start_nginx(deployment, read_cdn_configuration(1, [allocate_address(), origin_address], SECRET, cdn_address),
                f"http://{cdn_address}/")
    wait_until(lambda: any(fetch_metrics(metrics_address).values()), "a played segment")
    previous_token = deployment.operator_token_path.read_text()
    deployment.operator_token_path.write_text(make_revoked_token(deployment, "*").read_text())
    origin.send_signal(signal.SIGHUP)
    origin.wait_for_log("keeping the previous token")
    deployment.operator_token_path.write_text(previous_token)
    deployment.seeders[0].kill()
    publish_stream(deployment, create_stream_key(deployment, "league/later")[0], long_sample_path)
    next_token_path = deployment.directory / "next.token"
    run_braidcast("token", "--key", deployment.publisher_key_path, "--operator", "--streams", "*", "--output",
                  next_token_path, check=True)
    replace_token(deployment, origin, deployment.operator_token_path, next_token_path)

    def make_query(*arguments):
        result = run_braidcast("cdn-credential", "--token-file", deployment.token_path, *arguments, check=True)
        return f"?credential={result.stdout.strip()}"

    league_query, match_query = make_query(), make_query("--stream", "league/a")
    urls = {name: f"http://{cdn_address}/{name}/stream.m3u8" for name in ("league/a", "league/later", "cup/c")}
    wait_until(lambda: fetch_url(urls["league/later"] + league_query)[0] == 200, "the later stream's playlist")
    assert [fetch_url(url + league_query)[0] for url in urls.values()] == [200, 200, 401]
    assert [fetch_url(url + match_query)[0] for url in urls.values()] == [200, 401, 401]
    media_path = re.findall(r"hls/\d+\.ts", fetch_url(urls["league/later"] + league_query)[1])[-1]
    media_url = urllib.parse.urljoin(urls["league/later"], media_path)
    assert [fetch_url(media_url + query)[0] for query in (league_query, match_query, "")] == [200, 401, 401]
    assert fetch_url(f"http://{cdn_address}/league/a/../later/stream.m3u8{match_query}")[0] == 401

    # An origin of one stream has the same media segments under the same names.
    media_path = re.findall(r"hls/\d+\.ts", fetch_url(urls["league/a"] + league_query)[1])[-2]
    expected_response = fetch_url(urllib.parse.urljoin(urls["league/a"], media_path) + match_query)
    assert expected_response[0] == 200
    for directory in "", "league/a/":
        assert fetch_url(f"http://{single_origin_address}/{directory}{media_path}",
                         {"X-Origin-Secret": SECRET}) == expected_response
    assert fetch_url(f"http://{metrics_address}/health")[0] == 200
    assert fetch_metrics(metrics_address)['braidcast_viewer_origin_stream_current{stream_name="cup/c"}'] == 1


def test_status_refuses_a_token_that_a_scoped_key_has_revoked(deployment):
    start_pool(deployment)
    key_path = deployment.directory / "league.key"
    run_braidcast("issuer-key", "--key", deployment.publisher_key_path, "--streams", "league", "--output", key_path,
                  check=True)
    result = run_braidcast("status", "--token-file", make_revoked_token(deployment, "league", key_path), "--seeders",
                           deployment.get_seeder_addresses())
    assert result.returncode != 0 and "the token was revoked" in result.stderr


def test_websocket_origin_checks_credentials_over_udp(deployment, long_sample_path):
    urls = [start_websocket_seeder(deployment).websocket_url for _ in range(4)]
    deployment.start_publisher(long_sample_path)
    secret_path = deployment.directory / "cdn.secret"
    secret_path.write_text(SECRET)
    address = allocate_address()
    origin = start_server_viewer(deployment, "--websocket-urls", ",".join(urls), "--cdn-origin", address,
                                 "--cdn-secret-file", secret_path)
    origin.wait_for_events("played", 2)
    token_path = issue_token(deployment, "fan.token")
    credential = run_braidcast("cdn-credential", "--token-file", token_path, check=True).stdout
    wait_until(lambda: fetch_url(f"http://{address}/access?credential={credential.strip()}",
                                 {"X-Origin-Secret": SECRET})[0] == 204, "a granted credential")
