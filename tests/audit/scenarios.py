"""The scenarios. The random seed selects the nodes, the order of the faults and their phase within a segment."""

import dataclasses
import functools
import signal
import socket
import subprocess
import time

from checks import EXPIRY_TOLERANCE_S
from deployment import PORT
from faults import LIVE_DELAY_S, THREE_SEGMENTS_S
from link_scenarios import LINK_SCENARIOS
from media_scenarios import MEDIA_SCENARIOS
from pool import compute_min_delivery_time_s, start_stream
from publisher_scenarios import MATCH_LINKS, PUBLISHER_SCENARIOS
from record import Interval, PermittedGap
from site_scenarios import SITE_SCENARIOS
from stream_scenarios import STREAM_SCENARIOS
from websocket_scenarios import WEBSOCKET_SCENARIOS

# A probe takes 1.2 s, and the nearest segment can be 0.5 s older; the window is 30 s.
OLDEST_PROBED_AGE_S = 28
RULE_CHANGE_TIME_S = 0.03  # Adding and removing the rules of a partition prolongs it.


def run_seeder_faults(deployment, injector):
    """Seeders fail in every way, alone and in pairs. No skip is permitted."""
    seeders = start_stream(deployment)
    injector.sleep_for(6)
    faults = [injector.kill_nodes, injector.pause_nodes, injector.isolate_nodes]
    for fault, count in injector.generator.sample([(fault, count) for fault in faults for count in (1, 2)], 6):
        with fault(injector.generator.sample(seeders, count)):
            injector.sleep_for(3)
        injector.sleep_for(3)
    with injector.partition_nodes(["publisher0"], injector.generator.sample(seeders, 4)):
        injector.sleep_for(7)


def run_half_pool_failure(deployment, injector):
    """The halves of the pool fail in turn, so that viewers lose all senders at once. `recovery` permits two skips."""
    seeders = start_stream(deployment, cap_mbps=100)
    injector.sleep_for(6)
    injector.generator.shuffle(seeders)
    for fault in [injector.pause_nodes, injector.isolate_nodes, injector.kill_nodes]:
        seeders.reverse()
        failure_time = time.time()
        deployment.record.permitted_gaps.append(PermittedGap(
            tuple(deployment.get_names("watch")), failure_time - LIVE_DELAY_S, failure_time + 2, max_duration_s=2.2))
        with fault(seeders[:4]):
            injector.sleep_for(8)
        injector.sleep_for(7)


def run_rolling_restart(deployment, injector):
    """Every seeder is restarted, the bootstrap ones included. A late viewer then joins with a long delay."""
    seeders = start_stream(deployment)
    injector.sleep_for(6)
    for name in injector.generator.sample(seeders, len(seeders)):
        with injector.terminate_nodes([name]):
            pass
        deployment.record.replacements.append((time.time(), name))
        injector.sleep_for(2)
    deployment.probe_holders(OLDEST_PROBED_AGE_S)
    deployment.add_viewer("late", seeders[:1], live_delay_s=25)
    injector.sleep_for(2)


def run_few_seeders(deployment, injector):
    """Of four seeders, two fail, so that nothing may be published; later three restart at once."""
    seeders = start_stream(deployment, seeder_count=4, cap_mbps=400)
    injector.sleep_for(12)
    for fault, count, duration_s in [(injector.kill_nodes, 2, 7), (injector.isolate_nodes, 2, 7),
                                     (injector.kill_nodes, 3, 0)]:
        with injector.permit_gap(), fault(injector.generator.sample(seeders, count)):
            injector.sleep_for(duration_s)
        injector.sleep_for(8)
    deployment.probe_holders(OLDEST_PROBED_AGE_S - 8)


def run_corruption(deployment, injector, behavior="corrupt_media"):
    """One seeder misbehaves, while another seeder restarts and fetches the window from its peers."""
    deployment.get_endpoint("relay")
    seeders = start_stream(deployment, load_viewer_count=15)
    relay = deployment.start_relay("relay", seeders[0], behavior)
    injector.sleep_for(25)
    injector.log_fault(f"{behavior} by", seeders[:1])
    deployment.record.corruptions.append(Interval((seeders[0],), time.time()))
    deployment.record.expects_verdict = behavior == "corrupt_media"
    relay.send_signal(signal.SIGUSR1)
    injector.sleep_for(15)
    with injector.kill_nodes(injector.generator.sample(seeders[1:], 1)):
        pass
    injector.sleep_for(3)
    deployment.probe_holders(OLDEST_PROBED_AGE_S)


def run_viewer_faults(deployment, injector):
    """One viewer loses its link for a minute, while the others are suspended, change address and stall."""
    start_stream(deployment)
    injector.sleep_for(6)
    viewers = injector.generator.sample(deployment.get_names("watch"), 6)
    with injector.permit_gap(viewers[:1]), injector.isolate_nodes(viewers[:1]):
        end_time = time.time() + 60
        for fault, name, duration_s in [(injector.pause_nodes, viewers[1], 1), (injector.pause_nodes, viewers[2], 12),
                                        (injector.stall_players, viewers[3], 20),
                                        (injector.isolate_nodes, viewers[1], 5)]:
            with injector.permit_gap([name]), fault([name]):
                injector.sleep_for(duration_s)
        for name in viewers[4:]:
            with injector.permit_gap([name], max_duration_s=THREE_SEGMENTS_S):
                injector.change_address(name)
            injector.sleep_for(3)
        time.sleep(end_time - time.time())


def run_small_caps(deployment, injector):
    """A finite stream from standard input, on seeders with caps below the stream rate, one of which is killed."""
    deployment.select_source("keyframes_1s", duration_s=30)
    seeders = start_stream(deployment, cap_mbps=2, viewer_count=1, load_viewer_count=0, transport="pipe")
    deployment.expect_completion(["publisher0", "viewer0"])
    injector.sleep_for(10)
    with injector.kill_nodes(injector.generator.sample(seeders, 1)):
        injector.sleep_for(10)
    injector.sleep_for(6)


def run_overload(deployment, injector):
    """Twice as many viewers join as the seeders can serve. Those that already play may not skip."""
    deployment.record.is_load_admitted = False
    start_stream(deployment, cap_mbps=20, load_viewer_count=0)
    injector.sleep_for(10)
    injector.log_fault("64 viewers join")
    deployment.add_load(64, "--expect-refusals", "--max-skip-ratio", 1)
    injector.sleep_for(25)


def run_overload_and_failure(deployment, injector):
    """Utilization is 67%, then 133% while half of the pool is down, and 80% after the next failure."""
    seeders = start_stream(deployment, seeder_count=6, cap_mbps=40)
    injector.sleep_for(6)
    for fault in injector.generator.sample([injector.pause_nodes, injector.isolate_nodes, injector.kill_nodes], 3):
        start_time = time.time()
        with injector.permit_gap(deployment.get_names("watch"), is_exempt=False):
            with fault(injector.generator.sample(seeders, 3)):
                injector.sleep_for(4)
            injector.exempt_segments(start_time - LIVE_DELAY_S, time.time())
        injector.sleep_for(2)
        with injector.kill_nodes(injector.generator.sample(seeders, 1)):
            injector.sleep_for(8)
        injector.sleep_for(2)


def run_publisher_return(deployment, injector, outages_s=(0.5, 1, 1)):
    """Two seeders fail, and then the publisher is cut off. `recovery` covers each segment that can still arrive."""
    seeders = start_stream(deployment, cap_mbps=100)
    injector.sleep_for(6)
    for outage_s in outages_s:
        with injector.kill_nodes(injector.generator.sample(seeders, 2)):
            injector.sleep_for(1)
            with injector.permit_gap(is_exempt=False):
                start_time = time.time()
                with injector.isolate_nodes(["publisher0"]):
                    injector.sleep_for(outage_s)
                for index, name in enumerate(deployment.get_names("watch")):
                    end_time = time.time() + compute_min_delivery_time_s(index) - LIVE_DELAY_S
                    injector.exempt_segments(start_time - 2, end_time, [name])
            injector.sleep_for(7)
        injector.sleep_for(3)


def run_tight_restoration(deployment, injector):
    """Twice, the only holder of a whole window must send it within 2 s, which takes 73% of its cap."""
    seeders = start_stream(deployment, seeder_count=5, cap_mbps=90, load_viewer_count=15)
    for _ in range(2):
        injector.sleep_for(30)
        # One seeder cannot carry the audience, so segments that are not yet played may be lost too.
        with injector.permit_gap(deployment.get_names("watch")), injector.kill_nodes(["publisher0"]):
            with injector.kill_nodes(injector.generator.sample(seeders, 4)):
                injector.sleep_for(0)
            injector.sleep_for(5)
            deployment.probe_holders(OLDEST_PROBED_AGE_S - 8)


def run_access_control(deployment, injector):
    """Wrong and expiring tokens, a client that ignores its grant, and random datagrams. No skip is permitted."""
    seeders = start_stream(deployment)
    injector.sleep_for(3)
    other_keys = deployment.directory / "other_keys"
    subprocess.run([deployment.executable, "keygen", other_keys], check=True, capture_output=True)
    deployment.add_refused_viewer("foreign", deployment.issue_token("foreign", other_keys / "publisher.key", 3600), 0)
    deployment.add_refused_viewer("expiring", deployment.issue_token("expiring", deployment.keys / "publisher.key", 8),
                                  time.time() + 8)
    for name in seeders[:2]:
        injector.log_fault(f"exceed the grant of {name}")
        rates = deployment.connect_client(name).exceed_grant(deployment.find_publication(1)["segment"], 6)
        deployment.record.grants.append((time.time(), name, *rates))
    injector.log_fault("request from a new address, and close another viewer's connection")
    publication, record = deployment.find_publication(1), deployment.record
    for is_open in (False, True):
        client = deployment.connect_client(seeders[2])
        record.unvalidated_replies.append((time.time(), client.hello_size, [client.welcome]))
        if is_open:
            client.fetch_segment(publication["segment"], 1)
        record.unvalidated_replies.append((time.time(), *client.request_from_new_address(publication["segment"])))
    owner = deployment.connect_client(seeders[2])
    other_token_path = deployment.issue_token("other", deployment.keys / "publisher.key", 60)
    other = deployment.connect_client(seeders[2], other_token_path)
    owner.request_parts(publication["segment"], [], 0)
    other.connection_id, other.sequence_number = owner.connection_id, owner.sequence_number
    other.request_parts(publication["segment"], [], 0, is_closing=True)
    record.foreign_closes.append((time.time(), len(owner.fetch_segment(publication["segment"], 1))))
    injector.log_fault("send random datagrams")
    generator = injector.generator
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as udp_socket:
        for _ in range(5000):
            payload = bytes([generator.choice([*range(10), *range(0x20, 0x27)])]) + generator.randbytes(1231)
            for name in [*seeders, "publisher0"]:
                udp_socket.sendto(payload[:generator.randrange(1233)], (deployment.network.get_address(name), PORT))
            time.sleep(0.001)


def run_revocation(deployment, injector):
    """A token is revoked at one seeder, and stays so after all servers restart. Another exceeds its viewer limit."""
    seeders = start_stream(deployment)
    deployment.record.omitted_checks = ("replication",)  # No copy of the window survives the restart.
    issuer_key_path = deployment.keys / "issuer.key"
    token_path = deployment.issue_token("revoked", issuer_key_path, 3600)
    limited_token_path = deployment.issue_token("limited", issuer_key_path, 3600, "--max-viewers", "1")
    deployment.browser_kinds["revoked0"] = "chromium"
    deployment.add_browser("revoked0", seeders[:1], token_path=token_path)
    revocation_time = time.time() + 8
    browser_run = deployment.get_process("revoked0").run
    browser_run.token_expiry, browser_run.expected_status = revocation_time + 5 - EXPIRY_TOLERANCE_S, 1
    deployment.add_refused_viewer("revoked1", token_path, browser_run.token_expiry)
    deployment.add_refused_viewer("displaced", limited_token_path, revocation_time + 10 - EXPIRY_TOLERANCE_S)
    time.sleep(revocation_time - time.time())
    deployment.add_node("displacing", "watch",
                        [*deployment.get_viewer_arguments(seeders, limited_token_path), "--output", "-"])
    injector.log_fault("revoke a token")
    subprocess.run([deployment.executable, "revoke", "--key", issuer_key_path, "--token-file", token_path, "--seeders",
                    deployment.get_endpoint(injector.generator.choice(seeders))], check=True, capture_output=True)
    injector.sleep_for(16)
    with injector.permit_gap(deployment.get_names("watch")), injector.kill_nodes(["publisher0", *seeders]):
        pass
    deployment.add_refused_viewer("revoked2", token_path, 0)


def run_pool_stalls(deployment, injector, has_standby=False):
    """All seeders stop for 1 s, eight times, with and without the publisher. No skip is permitted."""
    seeders = start_stream(deployment, cap_mbps=30, has_standby=has_standby,
                           load_arguments=["--emulate-link", MATCH_LINKS])
    for index in range(8):
        injector.sleep_for(7)
        with injector.pause_nodes(seeders + [injector.find_active_publisher()] * (index % 2)):
            time.sleep(1)


def run_link_outages(deployment, injector):
    """Home links are down for as long as docs/guarantees.md permits, six times each. No skip is permitted."""
    seeders = start_stream(deployment, viewer_count=0)
    links = {2.5: "downlink_mbps=50,rtt_ms=40", 1.5: "downlink_mbps=12,rtt_ms=80"}
    names = {outage_s: [f"viewer{3 * index + member}" for member in range(3)] for index, outage_s in enumerate(links)}
    for outage_s, link in links.items():
        for name in names[outage_s]:
            deployment.add_viewer(name, seeders[:1], "--emulate-link", link)
    injector.sleep_for(10)
    for outage_s in 6 * list(links):
        with injector.isolate_nodes(names[outage_s]):
            time.sleep(outage_s - RULE_CHANGE_TIME_S)
        injector.sleep_for(3)


def run_mixed_faults(deployment, injector):
    """Faults of a publisher, seeders and a viewer overlap, and many are too short to be detected."""
    seeders = start_stream(deployment, has_standby=True, cap_mbps=100)
    injector.sleep_for(6)
    generator, start_time = injector.generator, time.time()
    faults = [injector.kill_nodes, injector.pause_nodes, injector.isolate_nodes]
    viewers = deployment.get_names("watch")
    gaps = [PermittedGap(tuple(viewers), start_time - 2)]
    while time.time() < start_time + 50:
        with generator.choice(faults)(generator.sample(seeders, 2)):
            injector.sleep_for(0)
            with generator.choice(faults)([injector.find_active_publisher()]):
                injector.sleep_for(generator.choice([0, 0, 2]))
        paused_names = generator.sample(viewers, 1)
        # A paused viewer cannot play what is due meanwhile, which the encoder may have sent before the first fault.
        gaps.append(PermittedGap(tuple(paused_names), min(start_time - 2, time.time() - LIVE_DELAY_S)))
        with injector.pause_nodes(paused_names):
            injector.sleep_for(0)
        injector.sleep_for(2)
    deployment.record.permitted_gaps += [dataclasses.replace(gap, end=time.time() + 1) for gap in gaps]


def run_with_browsers(deployment, injector, scenario):
    """Two of the scenario's recorded viewers are browsers, each behind a link with 10% loss and 300 ms."""
    deployment.browser_kinds = {"viewer1": "firefox", "viewer2": "chromium"}
    scenario(deployment, injector)


SCENARIOS = PUBLISHER_SCENARIOS | {function.__name__.removeprefix("run_"): function for function in [
    run_viewer_faults, run_seeder_faults, run_mixed_faults, run_few_seeders, run_rolling_restart, run_corruption,
    run_small_caps, run_overload, run_access_control, run_half_pool_failure, run_overload_and_failure,
    run_publisher_return, run_tight_restoration, run_pool_stalls, run_link_outages]} | {
    "browser_revocation": run_revocation,
    "pool_stalls_with_standby": functools.partial(run_pool_stalls, has_standby=True),
    "late_publisher_return": functools.partial(run_publisher_return, outages_s=(2.5, 4, 5)),
    **{behavior: functools.partial(run_corruption, behavior=behavior)
       for behavior in ["withhold_media", "replay_media", "falsify_time", "overstate_capacity",
                        "conceal_corruption"]}}
SCENARIOS |= STREAM_SCENARIOS | WEBSOCKET_SCENARIOS | SITE_SCENARIOS | LINK_SCENARIOS | MEDIA_SCENARIOS
SCENARIOS |= {f"browser_{name}": functools.partial(run_with_browsers, scenario=SCENARIOS[name])
              for name in ["takeovers_udp_1s", "takeovers_srt_2s", "publisher_faults", "viewer_faults", "seeder_faults",
                           "half_pool_failure", "rolling_restart", "missed_takeovers", "overload",
                           "end_during_takeover"]}
CORE_SCENARIOS = ["publisher_faults", "seeder_faults", "standby_takeover", "split_network", "rolling_restart",
                  "duplicated_media", "looping_feed", "late_copy_of_loop"]
