"""The scenarios in which home links change or fade. The links are the audit's own, not the product's emulator."""

import functools
import time

from home_link import HomeLink
from pool import start_stream
from record import SOURCE_BIT_RATE

FULL_RATE_MBPS = 20
WIRE_RATE_MBPS = 1.1 * SOURCE_BIT_RATE / 1e6  # With headers, manifests and repairs.


def start_viewers(deployment, transport, has_browsers):
    """Returns the names of the viewers. With browsers, those are Chromium and Firefox."""
    if transport == "tcp":
        deployment.enable_websocket()
    seeders = start_stream(deployment, viewer_count=0, load_viewer_count=0)
    names = [f"viewer{index}" for index in range(2 if has_browsers else 4)]
    for index, name in enumerate(names):
        link = HomeLink(0.01, 0.06, deployment.generator.random(), FULL_RATE_MBPS)
        if has_browsers:
            deployment.browser_kinds[name] = ["chromium", "firefox"][index]
            deployment.add_browser(name, seeders[:3], link, has_udp=transport == "udp")
        else:
            deployment.network.add_node(name, link)
            deployment.add_viewer(name, seeders[:3],
                                  *deployment.get_websocket_arguments(seeders[:3]) if transport == "tcp" else [])
            if transport == "tcp":
                deployment.network.set_udp_block([name], True)
    return names


def run_link_changes(deployment, injector, transport, has_browsers):
    """Loss and round trip change within the required ranges, also as a seeder is killed. No skip is permitted."""
    names = start_viewers(deployment, transport, has_browsers)
    conditions = [(0.1, 0.3), (0, 0.02), (0.1, 0.02), (0, 0.3), (0.05, 0.15), (0.1, 0.15)]
    injector.sleep_for(8)
    for index, (loss_ratio, rtt_s) in enumerate(injector.generator.sample(conditions, len(conditions))):
        injector.change_links(names, loss_ratio=loss_ratio, rtt_s=rtt_s)
        with injector.kill_nodes(injector.generator.sample(deployment.get_names("seed"), index % 2)):
            injector.sleep_for(9)


def run_fading_links(deployment, injector, transport, has_browsers):
    """The downlink fades behind a deep queue. A viewer may skip only if a fade takes over 1.5 s of media.

    That is the outage that docs/guarantees.md permits on a slower link. A longer fade may cost what the link cannot
    carry, and two segments more.
    """
    names = start_viewers(deployment, transport, has_browsers)
    fades = [(0.2, 1.4), (1, 1.8), (2, 2.5), (3, 4), (5, 8), (3, 10), (2, 8)]  # (Mbit/s, seconds)
    for rate_mbps, duration_s in injector.generator.sample(fades, len(fades)):
        injector.sleep_for(7)
        deficit_s = duration_s * (1 - rate_mbps / WIRE_RATE_MBPS)
        with injector.permit_gap(names, deficit_s + 2 if deficit_s > 1.5 else 0):
            injector.change_links(names, downlink_mbps=rate_mbps)
            time.sleep(duration_s)
            injector.change_links(names, downlink_mbps=FULL_RATE_MBPS)


LINK_SCENARIOS = {
    "browser_" * has_browsers + "websocket_" * (transport == "tcp") + function.__name__.removeprefix("run_"):
    functools.partial(function, transport=transport, has_browsers=has_browsers)
    for function in (run_link_changes, run_fading_links) for transport in ("udp", "tcp")
    for has_browsers in (False, True)}
