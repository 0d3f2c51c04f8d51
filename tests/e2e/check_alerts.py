"""Checks the alert rules against real processes, real faults and one Prometheus. It takes about 3 minutes.

It needs two idle cores, nftables and a network namespace of its own, so `make test` does not run it:
    unshare --map-root-user --net python3 -m pytest -s tests/e2e/check_alerts.py
"""
import contextlib
import json
import socket
import subprocess
import time

from deployment import Deployment
from processes import BRAIDCAST, allocate_address, fetch_metrics, run_braidcast
from streams import encode_sample
from test_monitoring import start_prometheus

SETTLING_DURATION_S = 45
SCRAPE_DELAY_S = 10  # Until Prometheus has seen the added seeders.
FAULT_DURATION_S = 60
MAX_CLEARING_DURATION_S = 45
# Each stream has one fault.
EXPECTED_ALERTS = {
    "enlarged": set(), "lossy": {"SeederLinkLossy"}, "lossy_to_viewers": {"SeederLinkLossy"},
    "unheard": {"SeederUnreachable"}, "abandoned": {"SeederLinkLossy"},
    "blocked": {"SeederUnreachable", "ViewersCutOff"}, "added_blocked": {"SeederUnreachable"},
    "cut_off": {"AudienceDropped", "ViewersCutOff"}, "full": {"ViewersRefused", "SeederNearCap"},
    "stopped": {"NothingPublished", "ProcessDown", "ProcessUnhealthy", "AudienceDropped"}}
# These viewers do skip, but whether they report it in time depends on the phase of the fault.
OPTIONAL_ALERTS = {("cut_off", "ViewersSkipping"), ("stopped", "ViewersSkipping")}
# It replaces SeederLinkLossy, which must have fired, once all viewers have left.
AVOIDANCE_ALERTS = {(name, "SeederAvoided") for name in ("lossy", "lossy_to_viewers", "abandoned")}
# At 30% loss all viewers leave. Between their retries, the reported loss decays and the key may replace the value.
ALTERNATIVE_ALERTS = {("abandoned", "SeederUnreachable"): ("abandoned", "SeederLinkLossy")}
ALTERNATIVE_ALERTS |= {(name, alert): (name, "SeederLinkLossy") for name, alert in AVOIDANCE_ALERTS}
FIRST_VIEWER_PORT = 32768  # Viewers use ephemeral ports, and allocate_address does not.


def run_nft(command):
    subprocess.run(["nft", command], check=True)


def drop_packets(match):
    run_nft(f"add rule inet faults input {match} drop")


class Stream:
    def __init__(self, deployment, sample_path, upload_cap_mbps):
        self.deployment = deployment
        self.targets = [allocate_address() for _ in range(7)]
        for target in self.targets[1:]:
            # Without UDP_SEGMENT, the firewall drops single packets.
            deployment.start_seeder("--metrics", target, "--upload-cap-mbps", upload_cap_mbps, "--no-gso")
        self.publisher = deployment.start_publisher(sample_path, "--metrics", self.targets[0])
        self.add_viewers(30)

    def add_viewers(self, count):
        return self.deployment.start_process("load", [
            BRAIDCAST, "load", *self.make_access_arguments(), "--viewers", count, "--duration-s", 600,
            "--report", self.deployment.make_path_prefix("report")])

    def make_access_arguments(self):
        return ["--token-file", self.deployment.token_path, "--seeders", self.deployment.get_seeder_addresses()]

    def get_port(self, seeder_index):
        return self.deployment.seeders[seeder_index].address.split(":")[1]


def start_faults(streams, added_targets):
    drop_packets(f"udp sport {streams['lossy'].get_port(0)} numgen random mod 100 < 15")
    drop_packets(f"udp sport {streams['lossy_to_viewers'].get_port(0)} udp dport >= {FIRST_VIEWER_PORT} "
                 "numgen random mod 100 < 8")
    drop_packets(f"udp sport {streams['abandoned'].get_port(0)} udp dport >= {FIRST_VIEWER_PORT} "
                 "numgen random mod 100 < 30")
    drop_packets(f"udp sport {streams['unheard'].get_port(0)} udp dport >= {FIRST_VIEWER_PORT}")
    for name, target in added_targets.items():
        streams[name].deployment.start_seeder("--metrics", target)
    for name, seeder_index in [("blocked", 0), ("added_blocked", -1), *(("cut_off", index) for index in range(6))]:
        drop_packets(f"udp dport {streams[name].get_port(seeder_index)} udp sport >= {FIRST_VIEWER_PORT}")
    streams["stopped"].publisher.kill()


def observe_alerts(run_query, duration_s):
    """Returns the first and the last second in which each (stream, alert) fired."""
    times = {}
    start_time = time.monotonic()
    while (elapsed_s := round(time.monotonic() - start_time)) <= duration_s:
        for result in run_query('ALERTS{alertstate="firing"}') or []:
            key = result["metric"].get("stream"), result["metric"]["alertname"].removeprefix("Braidcast")
            times[key] = times.get(key, [elapsed_s])[0], elapsed_s
        time.sleep(1)
    print(*(f"{key}: {first_s} to {last_s} s" for key, (first_s, last_s) in times.items()), "", sep="\n")
    return times


def test_each_fault_raises_its_alerts_until_it_is_repaired(tmp_path):
    assert not any(name.startswith(("eth", "en", "wl")) for _, name in socket.if_nameindex()), "expected unshare --net"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    run_nft("add table inet faults; add chain inet faults input {type filter hook input priority 0;}")
    sample_path = encode_sample(tmp_path / "sample.ts", duration_s=200, size="128x72")
    with contextlib.ExitStack() as stack:
        streams = {name: Stream(stack.enter_context(Deployment(tmp_path / name)), sample_path,
                                40 if name == "full" else 100) for name in EXPECTED_ALERTS}
        added_targets = {name: allocate_address() for name in ("enlarged", "added_blocked")}
        for name, target in added_targets.items():
            streams[name].targets.append(target)
        run_query = start_prometheus(streams["full"].deployment, {name: each.targets for name, each in streams.items()})
        assert set(observe_alerts(run_query, SETTLING_DURATION_S)) == {(name, "ProcessDown") for name in added_targets}

        start_faults(streams, added_targets)
        extra_viewers = streams["full"].add_viewers(60)
        time.sleep(SCRAPE_DELAY_S)
        fault_alerts = set(observe_alerts(run_query, FAULT_DURATION_S))
        fault_alerts -= OPTIONAL_ALERTS | set(ALTERNATIVE_ALERTS)
        final_alerts = {ALTERNATIVE_ALERTS.get(key, key) for key in observe_alerts(run_query, 0)} - OPTIONAL_ALERTS
        pool = json.loads(run_braidcast("status", "--json", *streams["full"].make_access_arguments()).stdout)
        for name, stream in streams.items():
            print(name, [fetch_metrics(target)["braidcast_seeder_viewer_connections"] for target in stream.targets[1:]])

        run_nft("flush chain inet faults input")
        extra_viewers.terminate()
        observe_alerts(run_query, MAX_CLEARING_DURATION_S)
        remaining_alerts = set(observe_alerts(run_query, 0)) - OPTIONAL_ALERTS
        assert {name for name, _ in remaining_alerts} == {"stopped"}
        assert fault_alerts == {(name, alert) for name, alerts in EXPECTED_ALERTS.items() for alert in alerts}
        # ViewersCutOff reports the timeouts of the last minute, and the others a state.
        assert {alert for _, alert in fault_alerts ^ final_alerts} <= {"ViewersCutOff"}
        assert ({seeder["state"] for seeder in pool["seeders"]}, pool["spare_viewers"]) == ({"refusing"}, 0)
