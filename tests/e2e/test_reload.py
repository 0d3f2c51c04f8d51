"""SIGHUP changes the settings of a running process."""
import json
import re
import signal
import time

import pytest

from players import start_server_viewer
from processes import BRAIDCAST, allocate_address, fetch_metrics, fetch_url, run_braidcast, wait_until

RESULT_PATTERN = r"reloaded .*|keeping the previous settings .*"
CAPACITY_METRIC = "braidcast_server_capacity_bytes_per_second"


def reload_process(process, path, text):
    """Returns the line of the log that has the result."""
    result_count = len(re.findall(RESULT_PATTERN, process.read_log()))
    path.write_text(text)
    process.send_signal(signal.SIGHUP)
    return wait_until(lambda: re.findall(RESULT_PATTERN, process.read_log())[result_count:], "a reload")[0]


class ConfiguredSeeder:
    def __init__(self, deployment, **options):
        self.path = deployment.make_path_prefix("config")
        self.options = {"key": str(deployment.seeder_key_path), "publisher": [deployment.publisher_address],
                        "listen": allocate_address(), "metrics": allocate_address(), "upload_cap_mbps": 100} | options
        self.path.write_text(self.format_config())
        self.process = deployment.start_process("seed", [BRAIDCAST, "seed", "--config", self.path])
        wait_until(lambda: fetch_url(f"http://{self.options['metrics']}/metrics")[0] == 200, "the seeder's metrics")

    def format_config(self, **changes):
        return "".join(f"{name} = {json.dumps(value)}\n" for name, value in (self.options | changes).items() if value)

    def reload_options(self, **changes):
        return reload_process(self.process, self.path, self.format_config(**changes))

    def fetch_metric(self, name):
        return fetch_metrics(self.options["metrics"])[name]


@pytest.mark.parametrize("thread_count", [1, 2])
def test_viewers_skip_nothing_while_the_cap_of_their_main_seeder_changes(deployment, long_sample_path, thread_count):
    seeder = ConfiguredSeeder(deployment, upload_cap_mbps=1000, threads=thread_count)
    deployment.start_seeders(3)
    deployment.start_publisher(long_sample_path).wait_for_events("published")
    arguments = ["--token-file", deployment.token_path, "--seeders", seeder.options["listen"]]
    report_path = deployment.directory / "report.json"
    load = deployment.start_process("load", [BRAIDCAST, "load", *arguments, "--viewers", 45, "--duration-s", 100,
                                             "--report", report_path])
    low_cap = 40e6 / 8
    wait_until(lambda: seeder.fetch_metric("braidcast_server_committed_bytes_per_second") > 1.1 * low_cap
               and seeder.fetch_metric("braidcast_seeder_reported_played_segments_total") > 45, "a load above that cap")

    assert "--upload-cap-mbps 40" in seeder.reload_options(upload_cap_mbps=40)
    wait_until(lambda: seeder.fetch_metric(CAPACITY_METRIC) <= low_cap, "the lower capacity")
    start_time, start_size = time.monotonic(), seeder.fetch_metric("braidcast_server_sent_bytes_total")
    deployment.seeders[0].wait_for_events("stored", 6)
    sent_size = seeder.fetch_metric("braidcast_server_sent_bytes_total") - start_size
    assert 0 < sent_size <= low_cap * (time.monotonic() - start_time + 0.2)  # The counter is up to 0.1 s old.

    seeder.reload_options(upload_cap_mbps=2000)
    wait_until(lambda: seeder.fetch_metric(CAPACITY_METRIC) > 1000e6 / 8, "a capacity above the first cap")
    assert json.loads(run_braidcast("status", *arguments, "--json").stdout)["upload_cap_mbps"] == 2300
    load.terminate()
    load.wait(30)
    report = json.loads(report_path.read_text())
    assert report["viewer_segments"] > 45 * 6 and report["skipped_segments"] == 0
    assert not any(report["violations"].values())


def test_seeder_registers_with_a_publisher_that_a_reload_adds(deployment, long_sample_path):
    absent_address = allocate_address()
    seeder = ConfiguredSeeder(deployment, publisher=[absent_address])
    deployment.start_publisher(long_sample_path).wait_for_log("listening")
    seeder.reload_options(publisher=[absent_address, deployment.publisher_address])
    seeder.process.wait_for_log(f"registered with the publisher at {deployment.publisher_address}")


def test_seeder_becomes_healthy_through_a_peer_that_a_reload_adds(deployment):
    peers = [allocate_address()]
    first, second = (ConfiguredSeeder(deployment, publisher=None, peers=peers) for _ in range(2))
    assert first.fetch_metric("braidcast_healthy") == 0
    first.reload_options(peers=[*peers, second.options["listen"]])
    wait_until(lambda: first.fetch_metric("braidcast_healthy") == 1, "a healthy seeder")


def test_seeder_applies_nothing_of_a_bad_file(deployment):
    seeder = ConfiguredSeeder(deployment, threads=2)
    seeder.options["upload_cap_mbps"] = 200
    for changes, cause in [({"upload_cap_mbps": -1}, "--upload-cap-mbps"), ({"upload_cap_mbps": None}, "is required"),
                           ({"upload_cap_mbps": 30}, "2 threads"), ({"lisen": 1}, "is unknown"), ({"[": 1}, "TOML"),
                           ({"publisher": ["no-port"]}, "--publisher"), ({"publisher": ["[::1]:1"]}, "IP version"),
                           ({"publisher": [allocate_address()]}, "another pool"),
                           ({"publisher": None, "peers": [deployment.publisher_address]}, "default stream")]:
        result = seeder.reload_options(**changes)
        assert result.startswith("keeping") and cause in result
    assert seeder.fetch_metric(CAPACITY_METRIC) <= 100e6 / 8

    assert seeder.reload_options(listen=allocate_address()).startswith("reloaded")
    assert "--listen has changed, which takes a restart" in seeder.process.read_log()
    wait_until(lambda: seeder.fetch_metric(CAPACITY_METRIC) > 199e6 / 8, "the new capacity")
    assert seeder.reload_options(zero_copy="off").startswith("reloaded")
    assert "--zero-copy has changed, which takes a restart" in seeder.process.read_log()


def test_origin_replaces_its_secrets_unless_the_file_is_bad(deployment):
    secrets = old_secret, new_secret = "a" * 16, "b" * 16
    path, address = deployment.directory / "cdn.secret", allocate_address()
    path.write_text(old_secret)
    origin = start_server_viewer(deployment, "--cdn-origin", address, "--cdn-secret-file", path, "--seeders",
                                 allocate_address(), "--metrics", metrics_address := allocate_address())
    wait_until(lambda: fetch_url(f"http://{metrics_address}/metrics")[0] == 200, "the origin's metrics")
    for text, expected_secrets in [("\r\n".join(secrets), {*secrets}), (new_secret, {new_secret}), ("", {new_secret}),
                                   (f"{old_secret}\nshort", {new_secret})]:
        reload_process(origin, path, text)
        statuses = {each: fetch_url(f"http://{address}/stream.m3u8", {"X-Origin-Secret": each})[0] for each in secrets}
        assert statuses == {each: 503 if each in expected_secrets else 403 for each in secrets}
