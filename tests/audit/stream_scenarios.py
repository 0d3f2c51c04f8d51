"""The scenarios in which one pool carries several named streams."""

import time

from deployment import start_thread
from home_link import HomeLink
from publisher_scenarios import FAILURE_DURATION_S, MATCH_LINKS, WARM_UP_S

STREAM_NAMES = ("league/match1", "league/match2", "cup/final")
STANDBY_NAME = "publisher3"  # Of the first stream.


def select_streams(deployment):
    deployment.select_source("keyframes_1s", "keyframes_2s", "independent_2s")
    deployment.record.stream_names = STREAM_NAMES
    deployment.token_path = deployment.issue_token("fan", deployment.keys / "issuer.key", 3600, "--streams",
                                                   "league,cup")


def switch_streams(deployment, injector, streams):
    """`streams` has the present stream of each viewer that switches, and is updated."""
    for name, stream in streams.items():
        streams[name] = injector.generator.choice([other for other in STREAM_NAMES if other != stream])
        deployment.switch_stream(name, streams[name])


def start_streams(deployment, cap_mbps, load_viewer_count=20):
    """Stream i has publisher i, and the viewers i and i + 3, of which the first has a lossy link."""
    select_streams(deployment)
    seeders = [f"seeder{index}" for index in range(8)]
    bootstrap_list = ",".join(map(deployment.get_endpoint, seeders[:3]))
    for index, name in enumerate(seeders):
        deployment.add_seeder(name, cap_mbps, "--peers", bootstrap_list, "--threads", 1 + index % 2)
    for index, stream in enumerate(STREAM_NAMES):
        deployment.add_publisher(f"publisher{index}", "--seeders", bootstrap_list, transport="udp", stream=stream,
                                 encoder_index=index)
        deployment.add_viewer(f"viewer{index}", seeders[3:4], "--emulate-link", "loss_percent=5,rtt_ms=150",
                              stream=stream)
        deployment.add_viewer(f"viewer{index + 3}", seeders[4:5], stream=stream)
    deployment.add_publisher(STANDBY_NAME, "--seeders", bootstrap_list, "--standby", transport="udp",
                             stream=STREAM_NAMES[0])
    if load_viewer_count:
        deployment.add_load(load_viewer_count, "--emulate-link", MATCH_LINKS, stream=STREAM_NAMES[0])
    time.sleep(4)
    start_thread(deployment.send_feed)
    return seeders


def run_stream_faults(deployment, injector):
    """Seeders and publishers fail. Only the viewers of a stream that has no publisher left may skip."""
    seeders = start_streams(deployment, cap_mbps=80)
    injector.sleep_for(WARM_UP_S)
    for fault in injector.generator.sample([injector.kill_nodes, injector.pause_nodes, injector.isolate_nodes], 3):
        with fault(injector.generator.sample(seeders, 2)):
            injector.sleep_for(3)
        injector.sleep_for(4)
    with injector.record_interval(deployment.record.takeovers, ["publisher0"]), injector.kill_nodes(["publisher0"]):
        injector.sleep_for(FAILURE_DURATION_S)
    for index, fault in ((1, injector.kill_nodes), (2, injector.isolate_nodes)):
        with injector.permit_gap([f"viewer{index}", f"viewer{index + 3}"]), fault([f"publisher{index}"]):
            injector.sleep_for(6)
        injector.sleep_for(4)


def run_stream_overload(deployment, injector):
    """One stream's audience is twice what the pool can serve. Viewers that already play any stream may not skip."""
    deployment.record.is_load_admitted = False
    start_streams(deployment, cap_mbps=24, load_viewer_count=0)
    injector.sleep_for(10)
    injector.log_fault("72 viewers join")
    deployment.add_load(72, "--expect-refusals", "--max-skip-ratio", 1, stream=STREAM_NAMES[1])
    injector.sleep_for(25)


def switch_during_failures(deployment, injector, streams):
    injector.sleep_for(WARM_UP_S)
    for index in range(6):
        with injector.kill_nodes(injector.generator.sample(deployment.get_names("seed"), index % 2)):
            switch_streams(deployment, injector, streams)
            injector.sleep_for(8)


def run_browser_switches(deployment, injector):
    """Browsers on both transports switch between streams, also just after a seeder fails. No skip is permitted."""
    deployment.enable_websocket()
    seeders = start_streams(deployment, cap_mbps=80, load_viewer_count=0)
    deployment.browser_kinds = {"switcher0": "chromium", "switcher1": "firefox", "switcher2": "chromium"}
    streams = dict(zip(deployment.browser_kinds, STREAM_NAMES))
    for name, stream in streams.items():
        link = HomeLink(0.05, 0.15, injector.generator.random()) if name == "switcher1" else None
        deployment.add_browser(name, seeders[:3], link, stream=stream, has_udp=name != "switcher2")
    switch_during_failures(deployment, injector, streams)


def run_switches(deployment, injector):
    """The same for `watch`, over UDP with and without loss, and over WebSocket."""
    deployment.enable_websocket()
    seeders = start_streams(deployment, cap_mbps=80)
    streams = {f"switcher{index}": stream for index, stream in enumerate(STREAM_NAMES)}
    all_arguments = [[], ["--emulate-link", "loss_percent=5,rtt_ms=150"],
                     deployment.get_websocket_arguments(seeders[:3])]
    for (name, stream), arguments in zip(streams.items(), all_arguments):
        deployment.add_viewer(name, seeders[:3], "--streams", "league,cup", "--http",
                              deployment.get_http_endpoint(name), *arguments, stream=stream)
    switch_during_failures(deployment, injector, streams)


STREAM_SCENARIOS = {function.__name__.removeprefix("run_"): function
                    for function in [run_stream_faults, run_stream_overload, run_switches, run_browser_switches]}
