"""The scenarios in which publishers, their feeds or whole sites fail."""

import contextlib
import functools
import time

from faults import THREE_SEGMENTS_S
from gap_checks import MAX_COPY_LAG_S
from pool import start_stream

FEED_LAG_S = 0.3
MATCH_LINKS = "downlink_mbps=[12,100],loss_percent=[0,10],rtt_ms=[20,300]"
# Longer than the live delay, so that viewers skip unless the standby takes over.
FAILURE_DURATION_S = 4
# A publisher that has returned needs its feed for one live delay before it can replace the other.
WARM_UP_S = 6


def run_takeovers(deployment, injector, transport, keyframe_interval_s, publisher_arguments=()):
    """Nine takeovers on one feed, at 75% utilization after the loss of a site. No skip and no stall is permitted."""
    deployment.select_source(f"keyframes_{keyframe_interval_s}s")
    lag_s = injector.generator.choice([FEED_LAG_S, injector.generator.uniform(0, FEED_LAG_S)])
    seeders = start_stream(deployment, seeder_count=9, cap_mbps=40, has_standby=True, transport=transport,
                           load_arguments=["--emulate-link", MATCH_LINKS], publisher_arguments=publisher_arguments,
                           feed_lag_s=lag_s)
    sites = {"publisher0": seeders[:3], "publisher1": seeders[3:6]}

    def split_site(names):
        site = names + sites[names[0]]
        return injector.split_servers(site, [name for name in [*sites, *seeders] if name not in site])

    def split_standby_site(names):
        return split_site([name for name in sites if name not in names])

    def kill_site(names):
        return injector.kill_nodes(names + sites[names[0]])

    faults = [*injector.list_publisher_faults(), split_site, split_standby_site, kill_site]
    injector.sleep_for(WARM_UP_S)
    for fault in injector.generator.sample(faults, len(faults)) + injector.generator.sample(faults, 1):
        with injector.fail_active_publisher(fault):
            injector.sleep_for(FAILURE_DURATION_S)
        injector.sleep_for(WARM_UP_S)


def run_distant_takeovers(deployment, injector):
    run_takeovers(deployment, injector, "udp", 2, ["--emulate-link", "loss_percent=1,rtt_ms=80"])


def run_common_failures(deployment, injector):
    """Both publishers, or both feeds, fail at once. Nothing may be repeated, and each gap is reported."""
    start_stream(deployment, has_standby=True, feed_lag_s=injector.generator.uniform(0, FEED_LAG_S))
    faults = [(fault, duration_s) for fault in injector.list_publisher_faults() for duration_s in (0.3, 3)]
    for fault, duration_s in injector.generator.sample(faults, len(faults)):
        injector.sleep_for(WARM_UP_S + 2)
        with injector.permit_gap(), fault(deployment.get_names("publish")):
            injector.sleep_for(duration_s)


def run_short_failures(deployment, injector, transport):
    """The active publisher or its feed returns within 1 s, and competes with the standby. No skip is permitted."""
    start_stream(deployment, has_standby=True, transport=transport, feed_lag_s=FEED_LAG_S)
    faults = 2 * injector.list_publisher_faults()
    for fault in injector.generator.sample(faults, len(faults)):
        injector.sleep_for(WARM_UP_S + 2)
        with injector.fail_active_publisher(fault):
            injector.sleep_for(0)


def run_packet_loss(deployment, injector):
    """The active publisher's feed loses one datagram to 150 ms, and the standby's nothing. No loss is permitted."""
    start_stream(deployment, has_standby=True, feed_lag_s=injector.generator.uniform(0, FEED_LAG_S))
    durations_s = [0.003, 0.003, 0.01, 0.03, 0.06, 0.09, 0.12, 0.15]
    for duration_s in injector.generator.sample(durations_s, len(durations_s)):
        injector.sleep_for(WARM_UP_S)
        with injector.fail_active_publisher(injector.lose_feeds):
            time.sleep(duration_s)


def run_duplicated_datagrams(deployment, injector, transport="udp", duplicates_null_packets=True):
    """Each feed has its own duplicated datagrams, through three takeovers. No loss is permitted."""
    start_stream(deployment, has_standby=True, transport=transport,
                 feed_lag_s=injector.generator.uniform(0, FEED_LAG_S))
    injector.sleep_for(2)
    for feed in deployment.feeds.values():
        feed.duplicate_period = injector.generator.randrange(20, 200)
        feed.duplicates_null_packets = duplicates_null_packets
    for _ in range(3):
        injector.sleep_for(WARM_UP_S)
        with injector.fail_active_publisher(injector.kill_nodes):
            injector.sleep_for(FAILURE_DURATION_S)


def run_duplicated_media(deployment, injector):
    run_duplicated_datagrams(deployment, injector, duplicates_null_packets=False)


def run_duplicated_rtp_packets(deployment, injector):
    run_duplicated_datagrams(deployment, injector, "rtp")


def run_independent_encoders(deployment, injector, declares_delay=False):
    """Each publisher has its own encoder. A switch may cost one keyframe interval, and may corrupt no frame."""
    deployment.select_source("keyframes_2s", "independent_2s")
    deployment.record.has_unrelated_feeds = not declares_delay
    start_stream(deployment, has_standby=True, viewer_count=3, encoder_index=1,
                 publisher_arguments=["--feed-delay-ms", 0] * declares_delay)
    injector.sleep_for(WARM_UP_S)
    faults = injector.list_publisher_faults()
    for fault in injector.generator.sample(faults, len(faults)) + injector.generator.sample(faults, 3):
        with injector.permit_gap(max_duration_s=2.1), injector.fail_active_publisher(fault):
            injector.sleep_for(FAILURE_DURATION_S)
        injector.sleep_for(WARM_UP_S)


def run_killed_encoder(deployment, injector):
    """The active publisher's pipe ends, as after SIGKILL of its encoder. The stream continues from the standby."""
    start_stream(deployment, has_standby=True, transport="pipe", feed_lag_s=FEED_LAG_S)
    injector.sleep_for(WARM_UP_S)
    with injector.fail_active_publisher(injector.lose_feeds):
        time.sleep(0.01)
        deployment.feeds["publisher0"].pipe.close()
        deployment.get_process("publisher0").run.expected_status = 0
        del deployment.feeds["publisher0"]
        injector.sleep_for(FAILURE_DURATION_S)


def run_late_standby(deployment, injector):
    """A standby on a pipe reaches no seeder for its first 4 s, and later takes over."""
    start_stream(deployment, has_standby=True, transport="pipe")
    with injector.isolate_nodes(["publisher1"]):
        with injector.kill_nodes(["publisher1"]):
            pass
        time.sleep(4)
    injector.sleep_for(WARM_UP_S)
    with injector.fail_active_publisher(injector.kill_nodes):
        injector.sleep_for(10)


def run_null_packet_feed(deployment, injector):
    """The active publisher's encoder sends only null packets, while the standby has media. No loss is permitted."""
    start_stream(deployment, has_standby=True)
    injector.sleep_for(WARM_UP_S)
    with injector.record_interval(deployment.record.filler_periods, ["publisher0"]), \
            injector.lose_feeds(["publisher0"], "filler"):
        injector.sleep_for(12)


def run_long_pause(deployment, injector, transport):
    """The only publisher is paused until its input overflows or is far behind."""
    deployment.record.has_uniform_loss = True
    start_stream(deployment, transport=transport)
    for duration_s in (14, 25):
        injector.sleep_for(8)
        with injector.permit_gap(), injector.pause_nodes(["publisher0"]):
            time.sleep(duration_s)


def run_missed_takeovers(deployment, injector):
    """Two viewers are cut off across two takeovers, and must report all that they missed."""
    start_stream(deployment, has_standby=True)
    injector.sleep_for(WARM_UP_S)
    viewers = ["viewer2", "viewer5"]
    with injector.permit_gap(viewers), injector.isolate_nodes(viewers):
        for _ in range(2):
            with injector.fail_active_publisher(injector.kill_nodes):
                injector.sleep_for(FAILURE_DURATION_S)
            injector.sleep_for(WARM_UP_S + 1)


def run_end_during_takeover(deployment, injector):
    """The active publisher is killed in the last second of the stream. Viewers play all of it and exit."""
    deployment.select_source("keyframes_1s", duration_s=12)
    start_stream(deployment, has_standby=True, transport="pipe", load_viewer_count=0)
    deployment.expect_completion(deployment.get_names("watch"))
    deployment.get_process("publisher1").run.expected_status = 0
    injector.sleep_for(10.9)
    with injector.kill_nodes(["publisher0"]):
        injector.sleep_for(FAILURE_DURATION_S)


def run_end_during_outage(deployment, injector):
    """The stream ends while a viewer is cut off for longer than the window. It exits when its link returns."""
    deployment.select_source("keyframes_1s", duration_s=12)
    start_stream(deployment, transport="pipe", viewer_count=2, load_viewer_count=0)
    deployment.expect_completion(["publisher0", "viewer0"])
    deployment.get_process("viewer1").run.expected_status = 0
    injector.sleep_for(7)
    with injector.permit_gap(["viewer1"]), injector.isolate_nodes(["viewer1"]):
        time.sleep(42)


def run_file_without_quorum(deployment, injector):
    """Two of four seeders are down for 8 s while a file is published. The publisher waits, and discards nothing."""
    deployment.select_source("keyframes_1s", duration_s=25)
    seeders = start_stream(deployment, seeder_count=4, transport="file", viewer_count=2, load_viewer_count=0)
    deployment.expect_completion(["publisher0"])
    deployment.get_process("publisher0").run.expected_status = 3  # The file is complete, but partly late.
    deployment.get_process("publisher0").run.expected_error = "reached the seeders too late"
    for name in deployment.get_names("watch"):
        deployment.get_process(name).run.expected_status = 0
    injector.sleep_for(4)
    # Viewers may miss the segments that were read before the publisher noticed the failure.
    with injector.permit_gap(max_duration_s=THREE_SEGMENTS_S), \
            injector.kill_nodes(injector.generator.sample(seeders, 2)):
        time.sleep(8)
    time.sleep(18)


def run_clock_regression(deployment, injector):
    """All servers restart, and the publisher's wall clock is then 60 s behind. Running viewers continue."""
    seeders = start_stream(deployment)
    injector.sleep_for(WARM_UP_S)
    with injector.permit_gap(deployment.get_names("watch")), injector.kill_nodes(["publisher0", *seeders]):
        deployment.set_clock_offset("publisher0", -60)
        injector.sleep_for(1)
    deployment.record.omitted_checks = ("replication",)  # No copy of the window survives.
    injector.sleep_for(5)


def run_publisher_faults(deployment, injector):
    """The only publisher is killed, paused and cut off, and loses its feed."""
    deployment.record.has_uniform_loss = True
    start_stream(deployment)
    injector.sleep_for(6)
    faults = [(injector.kill_nodes, 0), (injector.kill_nodes, 5), (injector.pause_nodes, 5),
              (injector.isolate_nodes, 5), (injector.kill_nodes, 12), (injector.lose_feeds, 0.2),
              (injector.lose_feeds, 5)]
    for fault, duration_s in injector.generator.sample(faults, len(faults)):
        with injector.permit_gap(), fault(["publisher0"]):
            injector.sleep_for(duration_s)
        injector.sleep_for(8)


def run_standby_takeover(deployment, injector):
    """The active publisher is killed, terminated, paused and cut off. The standby's wall clock is an hour behind."""
    start_stream(deployment, has_standby=True, clock_offset_s=-3600, feed_lag_s=FEED_LAG_S)
    injector.sleep_for(6)
    faults = [injector.kill_nodes, injector.terminate_nodes, injector.pause_nodes, injector.isolate_nodes]
    for fault in injector.generator.sample(faults, len(faults)):
        with injector.fail_active_publisher(fault):
            injector.sleep_for(6)
        injector.sleep_for(6)


def run_split_network(deployment, injector):
    """Each publisher keeps half of the seeders, and the viewers reach all. No skip is permitted."""
    deployment.record.has_uniform_loss = True
    seeders = start_stream(deployment, has_standby=True, cap_mbps=100)
    injector.sleep_for(6)
    for _ in range(2):
        injector.generator.shuffle(seeders)
        with injector.split_servers(["publisher0", *seeders[:4]], ["publisher1", *seeders[4:]]):
            injector.sleep_for(12)
        injector.sleep_for(10)


def run_split_without_standby(deployment, injector):
    """Half of the seeders answer viewers but get no media. The others can carry all. No skip is permitted."""
    seeders = start_stream(deployment, cap_mbps=100, load_arguments=["--emulate-link", MATCH_LINKS])
    for _ in range(5):
        injector.sleep_for(8)
        injector.generator.shuffle(seeders)
        with injector.split_servers(["publisher0", *seeders[:4]], seeders[4:]):
            injector.sleep_for(6)


def run_split_audience(deployment, injector):
    """Each publisher keeps half of the seeders and of the viewers, which must not repeat media when the split ends."""
    seeders = start_stream(deployment, has_standby=True, cap_mbps=100, load_viewer_count=0, feed_lag_s=FEED_LAG_S)
    injector.sleep_for(6)
    viewers = deployment.get_names("watch")
    for _ in range(3):
        injector.generator.shuffle(seeders)
        injector.generator.shuffle(viewers)
        # The start and the end of a split can each cost three segments.
        with injector.permit_gap(viewers, 2 * THREE_SEGMENTS_S), \
                injector.record_interval(deployment.record.splits, viewers), \
                injector.record_interval(deployment.record.separations, viewers), \
                injector.partition_nodes(["publisher0", *seeders[:4], *viewers[:3]],
                                         ["publisher1", *seeders[4:], *viewers[3:]]):
            injector.sleep_for(8)
        injector.sleep_for(7)


def run_paused_standby(deployment, injector):
    """The active publisher fails while the standby is paused, whose socket then holds media that was played."""
    start_stream(deployment, has_standby=True)
    injector.sleep_for(6)
    for _ in range(3):
        active_name = injector.find_active_publisher()
        with injector.permit_gap(), contextlib.ExitStack() as later_restarts:
            with injector.pause_nodes([name for name in deployment.get_names("publish") if name != active_name]):
                injector.sleep_for(3)
                later_restarts.enter_context(injector.kill_nodes([active_name]))
                injector.sleep_for(1)
            injector.sleep_for(1)
        injector.sleep_for(7)


def run_looping_feed(deployment, injector):
    """The only publisher of a loop loses its feed and restarts, for less and for more than one iteration."""
    deployment.select_loop()
    start_stream(deployment, seeder_count=4, viewer_count=3, load_viewer_count=0, transport="rtp")
    injector.sleep_for(2 * WARM_UP_S)
    faults = [(fault, duration_s) for fault in (injector.lose_feeds, injector.kill_nodes) for duration_s in (1, 8)]
    for fault, duration_s in injector.generator.sample(faults, len(faults)):
        with injector.permit_gap():
            with fault(["publisher0"]):
                injector.sleep_for(duration_s)
            time.sleep(MAX_COPY_LAG_S)  # For that long, the feed may be a late copy of what was published.
        injector.sleep_for(4)


def run_late_copy(deployment, injector, is_loop=False):
    """The standby's copy has an undeclared delay of 4 s. Its takeover may cost one segment, also on a loop."""
    if is_loop:
        deployment.select_loop()
    start_stream(deployment, seeder_count=4, viewer_count=3, load_viewer_count=0, transport="rtp", has_standby=True,
                 feed_lag_s=4)
    injector.sleep_for(2 * MAX_COPY_LAG_S + WARM_UP_S)
    # Viewers that have heard of the open segment skip it at its deadline.
    with injector.permit_gap(max_duration_s=THREE_SEGMENTS_S / 3), injector.kill_nodes(["publisher0"]):
        injector.sleep_for(MAX_COPY_LAG_S + 4)


PUBLISHER_SCENARIOS = {
    "late_copy_of_loop": functools.partial(run_late_copy, is_loop=True),
    "declared_independent_encoders": functools.partial(run_independent_encoders, declares_delay=True),
    **{f"takeovers_{transport}_{interval_s}s":
       functools.partial(run_takeovers, transport=transport, keyframe_interval_s=interval_s)
       for transport in ("udp", "srt", "pipe") for interval_s in (1, 2)},
    **{f"{function.__name__.removeprefix('run_')}_{transport}": functools.partial(function, transport=transport)
       for function in (run_short_failures, run_long_pause) for transport in ("udp", "srt", "pipe")},
    **{function.__name__.removeprefix("run_"): function for function in [
        run_independent_encoders, run_publisher_faults, run_standby_takeover, run_split_network, run_split_audience,
        run_paused_standby, run_end_during_outage, run_missed_takeovers, run_file_without_quorum, run_killed_encoder,
        run_late_standby, run_null_packet_feed, run_end_during_takeover, run_clock_regression, run_packet_loss,
        run_split_without_standby, run_distant_takeovers, run_common_failures, run_duplicated_datagrams,
        run_duplicated_media, run_duplicated_rtp_packets, run_looping_feed, run_late_copy]}}
