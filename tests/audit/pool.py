"""The nodes with which a scenario begins."""

import time

from deployment import start_thread
from home_link import HomeLink
from record import SOURCE_BIT_RATE

# (loss_percent, rtt_ms) of the emulated home links of viewer0, viewer1, and so on. The others have the bare veth pair.
HOME_LINKS = [(2, 60), (5, 150), (10, 300)]
DOWNLINK_BIT_RATE = 50e6  # The default of --emulate-link.
# Wall clock errors of viewer3 and viewer4.
CLOCK_OFFSETS_S = {3: 3 * 3600, 4: -5 * 3600}


def compute_min_delivery_time_s(viewer_index):
    """With less time before its deadline, no protocol delivers a segment of 1 s.

    A viewer cannot know how much of its round trip is in the downlink, so all of it counts.
    """
    if viewer_index >= len(HOME_LINKS):
        return 0
    loss_percent, rtt_ms = HOME_LINKS[viewer_index]
    return rtt_ms / 1000 + SOURCE_BIT_RATE / DOWNLINK_BIT_RATE / (1 - loss_percent / 100)


def start_stream(deployment, seeder_count=8, cap_mbps=60, has_standby=False, viewer_count=6, load_viewer_count=30,
                 transport="udp", load_arguments=(), publisher_arguments=(), **standby_settings):
    """Starts all nodes, then the feed, and returns the seeders' names once viewers play. Odd seeders have 2 threads."""
    deployment.add_publisher("publisher0", *publisher_arguments, transport=transport)
    if has_standby:
        deployment.add_publisher("publisher1", "--standby", *publisher_arguments, transport=transport,
                                 **standby_settings)
    seeders = [f"seeder{index}" for index in range(seeder_count)]
    for index, name in enumerate(seeders):
        is_relayed = index == 0 and "relay" in deployment.network.names
        deployment.add_seeder(name, cap_mbps, "--threads", 1 + index % 2,
                              *(["--advertise", deployment.get_endpoint("relay")] if is_relayed else []))
    for index in range(viewer_count):
        name, bootstrap_names = f"viewer{index}", [seeders[1 + index % (seeder_count - 1)]]
        if name in deployment.browser_kinds:
            deployment.add_browser(name, bootstrap_names, HomeLink(0.1, 0.3, deployment.generator.random()))
        else:
            link_arguments = (["--emulate-link", "loss_percent={},rtt_ms={}".format(*HOME_LINKS[index])]
                              if index < len(HOME_LINKS) else [])
            deployment.add_viewer(name, bootstrap_names, *link_arguments, clock_offset_s=CLOCK_OFFSETS_S.get(index, 0))
    if load_viewer_count:
        deployment.add_load(load_viewer_count, "--max-skip-ratio", 0.1, *load_arguments)
    time.sleep(4)
    start_thread(deployment.send_feed)
    return seeders
