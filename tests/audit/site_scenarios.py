"""The scenarios in which a whole site fails, with its seeders and publishers, while viewers switch among streams."""

import functools
import time

from deployment import start_thread
from home_link import HomeLink
from publisher_scenarios import MATCH_LINKS, WARM_UP_S
from stream_scenarios import STREAM_NAMES, select_streams, switch_streams

SITE_RTTS_MS = {"near": 2, "middle": 20, "far": 40}
SITE_SEEDER_COUNT = 4
OUTAGE_DURATION_S = 6


def start_sites(deployment):
    """Stream i has its publisher in site i, and its standby in the next. Returns the servers' names by site."""
    select_streams(deployment)
    deployment.enable_websocket()
    sites = {site: [f"seeder{index * SITE_SEEDER_COUNT + member}" for member in range(SITE_SEEDER_COUNT)]
             for index, site in enumerate(SITE_RTTS_MS)}
    bootstrap_list = ",".join(deployment.get_endpoint(names[0]) for names in sites.values())
    for site, names in sites.items():
        for name in names:
            deployment.add_seeder(name, 80, "--peers", bootstrap_list, "--emulate-link",
                                  f"rtt_ms={SITE_RTTS_MS[site]}", site=site)
    for index in range(2 * len(STREAM_NAMES)):
        is_standby, stream_index = divmod(index, len(STREAM_NAMES))
        deployment.add_publisher(f"publisher{index}", "--seeders", bootstrap_list, *["--standby"] * is_standby,
                                 transport="udp", stream=STREAM_NAMES[stream_index], encoder_index=stream_index)
        sites[list(sites)[(stream_index + is_standby) % len(sites)]].append(f"publisher{index}")
    return sites


def run_site_loss(deployment, injector, has_browsers=False):
    """Each site fails in turn: it is killed, paused, or cut off from the other servers. No skip is permitted."""
    sites = start_sites(deployment)
    bootstrap_names = [names[1] for names in sites.values()]
    for index, stream in enumerate(STREAM_NAMES):
        name = f"viewer{index}"
        deployment.network.add_node(name, HomeLink(*[(0.1, 0.26), (0.02, 0.06), (0, 0.02)][index], index))
        if index == 1:
            deployment.network.set_udp_block([name], True)
        deployment.add_viewer(name, bootstrap_names, stream=stream,
                              *deployment.get_websocket_arguments(bootstrap_names) if index == 1 else [])
    if not has_browsers:
        deployment.add_origins(["origin0", "origin1"], bootstrap_names, "--streams", "*")
        deployment.add_load(20, "--emulate-link", MATCH_LINKS, stream=STREAM_NAMES[0])
    time.sleep(4)
    start_thread(deployment.send_feed)
    streams = dict(zip(["switcher0", "switcher1"], STREAM_NAMES))
    for index, (name, stream) in enumerate(streams.items()):
        if has_browsers:
            deployment.browser_kinds[name] = ["firefox", "chromium"][index]
            deployment.add_browser(name, bootstrap_names, HomeLink(0.02, 0.06, index), stream=stream,
                                   has_udp=bool(injector.generator.randrange(2)))
        else:
            deployment.add_viewer(name, bootstrap_names, "--streams", "league,cup", "--http",
                                  deployment.get_http_endpoint(name), "--emulate-link", "loss_percent=2,rtt_ms=60",
                                  stream=stream)

    def split_site(names):
        return injector.split_servers(names, [name for servers in sites.values() for name in servers
                                              if name not in names])

    faults = injector.generator.sample([injector.kill_nodes, injector.pause_nodes, split_site], 3)
    for fault, servers in zip(faults, injector.generator.sample(list(sites.values()), 3)):
        injector.sleep_for(WARM_UP_S + 4)
        with fault(servers):
            injector.sleep_for(0)
            switch_streams(deployment, injector, streams)
            injector.sleep_for(OUTAGE_DURATION_S)


SITE_SCENARIOS = {"site_loss": run_site_loss, "browser_site_loss": functools.partial(run_site_loss, has_browsers=True)}
