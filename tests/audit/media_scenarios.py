"""The scenarios with other inputs and outputs than the default: a live encoder, short segments and HLS."""

import functools

from faults import THREE_SEGMENTS_S
from home_link import HomeLink
from pool import start_stream
from publisher_scenarios import FAILURE_DURATION_S, FEED_LAG_S, WARM_UP_S

# These locate the played bytes in the source. `remuxed_media` replaces them.
SOURCE_BYTE_CHECKS = ("integrity", "gap_reports", "gap_bounds", "live_edge", "continuity", "stalls", "progress",
                      "deadline", "recovery")


def fail_seeders(injector, seeders):
    """Kills one seeder, then two, and then pauses one."""
    for fault, count in [(injector.kill_nodes, 1), (injector.kill_nodes, 2), (injector.pause_nodes, 1)]:
        injector.sleep_for(3)
        with fault(injector.generator.sample(seeders, count)):
            injector.sleep_for(3)


def run_live_encoder(deployment, injector, transport):
    """ffmpeg encodes live and feeds both publishers, while seeders and a publisher fail. No skip is permitted."""
    deployment.has_live_encoder = True
    if transport == "rtmp":
        deployment.record.is_remuxed, deployment.record.omitted_checks = True, SOURCE_BYTE_CHECKS
    seeders = start_stream(deployment, has_standby=True, transport=transport)
    injector.sleep_for(WARM_UP_S)
    fail_seeders(injector, seeders)
    with injector.kill_nodes(injector.generator.sample(seeders, 1)), \
            injector.fail_active_publisher(injector.kill_nodes):
        injector.sleep_for(FAILURE_DURATION_S)


def run_short_segments(deployment, injector, segment_duration_ms, has_browsers=False):
    """Seeders and publishers fail. Only the viewers with the automatic delay may skip, and only at a takeover."""
    deployment.select_source("keyframes_2s")
    deployment.record.segment_duration_s = segment_duration_ms / 1000
    seeders = start_stream(deployment, has_standby=True, viewer_count=3, load_viewer_count=0 if has_browsers else 15,
                           publisher_arguments=["--segment-duration-ms", segment_duration_ms])
    names, delay_arguments = ["automatic0", "automatic1"], ["--live-delay-ms", "auto"]
    for index, name in enumerate(names):
        link = HomeLink(*[(0, 0.03), (0.05, 0.15)][index], injector.generator.random())
        if has_browsers:
            deployment.browser_kinds[name] = ["chromium", "firefox"][index]
            deployment.add_browser(name, seeders[:3], link, config_arguments=delay_arguments)
        else:
            deployment.network.add_node(name, link)
            deployment.add_viewer(name, seeders[:3], *delay_arguments)
    injector.sleep_for(WARM_UP_S)
    fail_seeders(injector, seeders)
    for fault in (injector.kill_nodes, injector.pause_nodes):
        injector.sleep_for(WARM_UP_S)
        with injector.permit_gap(names, THREE_SEGMENTS_S), injector.fail_active_publisher(fault):
            injector.sleep_for(FAILURE_DURATION_S)


def run_hls_faults(deployment, injector):
    """HLS from two CDN origins and from `watch --http` continues through all faults but the loss of both feeds."""
    deployment.select_source("keyframes_2s")
    seeders = start_stream(deployment, has_standby=True, viewer_count=1, load_viewer_count=15, feed_lag_s=FEED_LAG_S)
    origins = ["origin0", "origin1"]
    deployment.add_origins(origins, seeders[:3], "--emulate-link", "loss_percent=2,rtt_ms=60")
    deployment.add_viewer("local", seeders[:3], "--http", deployment.get_http_endpoint("local"))
    deployment.add_hls_players(["local"])
    injector.sleep_for(WARM_UP_S)
    fail_seeders(injector, seeders)
    with injector.kill_nodes(origins[:1]):
        injector.sleep_for(1)
    with injector.fail_active_publisher(injector.kill_nodes):
        injector.sleep_for(FAILURE_DURATION_S)
    injector.sleep_for(2 * WARM_UP_S)
    with injector.permit_gap(), injector.lose_feeds(deployment.get_names("publish")):
        injector.sleep_for(2)
    injector.sleep_for(15)


def run_browser_hls_fallback(deployment, injector):
    """Both browsers lack UDP and WebSocket, and play from a CDN while seeders, an origin and a publisher fail."""
    deployment.select_source("keyframes_2s")
    seeders = start_stream(deployment, has_standby=True, viewer_count=1, load_viewer_count=0)
    origins = ["origin0", "origin1"]
    deployment.add_origins(origins, seeders[:3])
    playlist_url = deployment.start_cdn(origins)
    injector.sleep_for(WARM_UP_S)
    for kind in ("chromium", "firefox"):
        deployment.browser_kinds[kind] = kind
        deployment.add_browser(kind, seeders[:3], HomeLink(0, 0.06, 0), has_udp=False, role="hls_page",
                               config_arguments=["--hls-url", playlist_url])
    fail_seeders(injector, seeders)
    with injector.kill_nodes(origins[:1]):
        injector.sleep_for(3)
    with injector.fail_active_publisher(injector.kill_nodes):
        injector.sleep_for(2 * FAILURE_DURATION_S)


MEDIA_SCENARIOS = {
    "browser_hls_fallback": run_browser_hls_fallback,
    "hls_faults": run_hls_faults,
    **{f"live_encoder_{name}": functools.partial(run_live_encoder, transport=name)
       for name in ("udp", "srt", "rtmp")},
    **{f"segments_{duration_ms}ms": functools.partial(run_short_segments, segment_duration_ms=duration_ms)
       for duration_ms in (100, 250)},
    "browser_segments_250ms": functools.partial(run_short_segments, segment_duration_ms=250, has_browsers=True)}
