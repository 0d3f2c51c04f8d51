"""The scenarios with viewers that use WebSocket over TLS, on the kernel's TCP behind the audit's own lossy links."""

import time

from faults import LIVE_DELAY_S
from home_link import HomeLink
from pool import start_stream
from publisher_scenarios import FAILURE_DURATION_S, WARM_UP_S
from record import Interval, PermittedGap

LINKS = [(0, 0.03), (0.02, 0.1), (0.05, 0.15), (0.05, 0.15)]  # (loss ratio, round trip in seconds)
TWO_SEGMENTS_S = 2.2
TRANSPORT_CHANGE_TIME_S = 5
UDP_RETURN_TIME_S = 40


def add_lossy_node(deployment, name, loss_ratio, rtt_s):
    deployment.network.add_node(name, HomeLink(loss_ratio, rtt_s, deployment.generator.random()))
    deployment.network.set_udp_block([name], True)


def start_websocket_stream(deployment, **settings):
    deployment.enable_websocket()
    seeders = start_stream(deployment, viewer_count=1, load_viewer_count=0, **settings)
    for index, link in enumerate(LINKS, 1):
        add_lossy_node(deployment, f"viewer{index}", *link)
        deployment.add_viewer(f"viewer{index}", seeders[:1], *deployment.get_websocket_arguments(seeders[index:][:1]))
    return seeders


def run_websocket_faults(deployment, injector):
    """Seeders fail in every way, alone and in pairs, and the standby takes over. No skip is permitted."""
    seeders = start_websocket_stream(deployment, has_standby=True)
    deployment.add_load(20, *deployment.get_websocket_arguments(seeders[:2]))
    injector.sleep_for(WARM_UP_S)
    faults = [injector.kill_nodes, injector.pause_nodes, injector.isolate_nodes]
    for fault, count in injector.generator.sample([(fault, count) for fault in faults for count in (1, 2)], 6):
        with fault(injector.generator.sample(seeders, count)):
            injector.sleep_for(3)
        injector.sleep_for(3)
    with injector.fail_active_publisher(injector.kill_nodes):
        injector.sleep_for(FAILURE_DURATION_S)


def run_websocket_overload(deployment, injector):
    """Viewers with 10% loss fill the caps. Their link then fails briefly, so all connections retransmit at once."""
    deployment.record.is_load_admitted = False
    seeders = start_websocket_stream(deployment, seeder_count=6, cap_mbps=14)
    add_lossy_node(deployment, "load", 0.1, 0.1)
    injector.sleep_for(10)
    injector.log_fault("20 viewers join")
    deployment.add_load(20, "--expect-refusals", "--max-skip-ratio", 1, *deployment.get_websocket_arguments(seeders))
    for outage_s in (0.3, 0.7, 1.5):
        injector.sleep_for(8)
        with injector.partition_nodes(["load"]):
            time.sleep(outage_s)


def run_browser_udp_loss(deployment, injector):
    """Two browsers lose UDP, which may cost two segments, and one starts without it. Its return may cost none."""
    deployment.enable_websocket()
    seeders = start_stream(deployment, viewer_count=0, load_viewer_count=0)
    deployment.browser_kinds = {"viewer0": "chromium", "viewer1": "firefox", "viewer2": "chromium"}
    names = list(deployment.browser_kinds)
    for name in names:
        deployment.add_browser(name, seeders[:3], HomeLink(0.02, 0.06, injector.generator.random()),
                               has_udp=name != names[2])
    injector.sleep_for(10)
    deployment.record.permitted_gaps.append(PermittedGap(tuple(names[:2]), time.time() - LIVE_DELAY_S,
                                                         time.time() + TRANSPORT_CHANGE_TIME_S, TWO_SEGMENTS_S))
    with injector.block_udp(names[:2]):
        injector.sleep_for(12)
        with injector.kill_nodes(injector.generator.sample(seeders, 2)):
            injector.sleep_for(5)
    deployment.network.set_udp_block(names[2:], False)
    injector.sleep_for(UDP_RETURN_TIME_S)
    deployment.record.udp_periods.append(Interval(tuple(names), time.time()))


WEBSOCKET_SCENARIOS = {function.__name__.removeprefix("run_"): function
                       for function in [run_websocket_faults, run_websocket_overload, run_browser_udp_loss]}
