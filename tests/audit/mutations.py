"""Deliberate defects in a copy of a real record. Each must add a violation of its check, or the audit is void."""

import copy
import dataclasses
import functools
import hashlib
import itertools

import output_mutations  # noqa: F401  It registers its mutations.
from capture import MEDIA
from checks import CHECKS
from media import list_gaps, list_played_segments
from media_checks import find_play_time
from mutation_support import (EVENT_INDEX, MUTATIONS, get_browser, get_publication, get_viewer, register_mutation,
                              remove_plays, replace_play_by_report)
from record import SOURCE_SIZE


@register_mutation("integrity")
def invert_output_byte(record):
    output = get_viewer(record).output = bytearray(get_viewer(record).output)
    output[len(output) // 2] ^= 0xFF


@register_mutation("integrity")
def append_partial_segment(record):
    get_viewer(record).output += record.source[:188]


@register_mutation("integrity")
def repeat_segment(record):
    viewer = get_viewer(record)
    event = viewer.get_events("played")[-1]
    viewer.events.append(event)
    viewer.output += viewer.output[-event["size_bytes"]:]


@register_mutation("integrity")
def repeat_media_under_new_number(record):
    viewer = get_viewer(record)
    event = viewer.get_events("played")[-1]
    publication = record.get_publications()[event["segment"]]
    record.get_runs("publish")[0].events.append(publication | {"segment": 2**62})
    viewer.events.append(event | {"segment": 2**62})
    viewer.output += viewer.output[-event["size_bytes"]:]


@register_mutation("integrity")
def reuse_segment_number(record):
    record.get_runs("publish")[0].events.append(get_publication(record) | {"segment": max(record.get_publications())})


@register_mutation("deadline")
def omit_report(record):
    replace_play_by_report(record)
    del get_viewer(record).events[EVENT_INDEX]


@register_mutation("deadline")
def delay_skip_report(record):
    ingest_time = record.get_publications()[get_viewer(record).events[EVENT_INDEX]["segment"]]["ingest_time"]
    replace_play_by_report(record, reason="late", time=ingest_time + get_viewer(record).live_delay_s + 1.05)


@register_mutation("deadline")
def omit_skip_reason(record):
    replace_play_by_report(record, reason="")


@register_mutation("deadline", "split_audience")
def omit_report_during_split(record):
    """The viewer neither plays nor reports a segment that it received on its own side of the partition."""
    viewer = next(run for run in record.get_runs("watch") if not run.has_emulated_link)
    played = next(event for event in viewer.get_events("played") if event["time"] > record.partitions[0].start + 6)
    remove_plays(viewer, lambda event: event is played)


@register_mutation("replication")
def publish_without_quorum(record):
    get_publication(record)["time"] -= 0.5


@register_mutation("replication")
def evict_early(record):
    publication = get_publication(record)
    for seeder in record.get_runs("seed"):
        seeder.events.append({"event": "evicted", "segment": publication["segment"], "time": publication["time"] + 27})


@register_mutation("replication", "rolling_restart")
def omit_restoration(record):
    segment = get_publication(record)["segment"]
    for seeder in record.get_runs("seed"):
        if seeder.start > record.feed_times[0]:
            seeder.events = [event for event in seeder.events if event["segment"] != segment]


@register_mutation("replication")
def play_before_publication(record):
    get_viewer(record).events[EVENT_INDEX]["time"] -= 3.5


@register_mutation("upload_cap", "overload")
def double_seeder_traffic(record):
    record.datagrams = [datagram._replace(ip_size=2 * datagram.ip_size) for datagram in record.datagrams]


@register_mutation("upload_cap", "small_caps")
def request_above_cap(record):
    record.datagrams = [datagram._replace(time=datagram.time / 4) for datagram in record.datagrams
                        if datagram.job_payload]


@register_mutation("live_edge")
def delay_output(record):
    get_viewer(record).output_times = [(count, time + 0.3) for count, time in get_viewer(record).output_times]


@register_mutation("live_edge")
def overstate_ingest_time(record):
    get_publication(record)["ingest_time"] += 0.5


@register_mutation("recovery")
def skip_after_failure(record):
    for viewer in record.get_runs("watch"):
        remove_plays(viewer, lambda event: 6 < event["time"] - record.sender_failures[0].start < 7.2)


@register_mutation("continuity")
def skip_without_fault(record):
    replace_play_by_report(record, reason="incomplete")


@register_mutation("continuity", "standby_takeover")
def prolong_takeover(record):
    viewer = get_viewer(record)
    remove_plays(viewer, lambda event: 3 < event["time"] - record.takeovers[0].start < 4.2)


@register_mutation("stalls", "standby_takeover")
def delay_output_after_takeover(record):
    viewer = get_viewer(record)
    first, *others = list_played_segments(record, viewer)
    played = next(played for played in others if played.event["time"] > record.takeovers[0].end)
    played.event["time"] = find_play_time(record, viewer, first) + played.start_s - first.start_s + 0.3


@register_mutation("integrity")
def publish_segment_with_hole(record):
    viewer = get_viewer(record)
    event = viewer.get_events("played")[-1]
    viewer.output = viewer.output[:-188 * 600] + viewer.output[-188 * 500:]
    size = event["size_bytes"] - 188 * 100
    for each in (event, record.get_publications()[event["segment"]]):
        each.update(size_bytes=size, sha256=hashlib.sha256(viewer.output[-size:]).hexdigest())
    record.runs = [run for run in record.runs if run.role != "watch" or run is viewer]


@register_mutation("gap_reports", "publisher_faults")
def understate_gap(record):
    get_viewer(record).get_events("skipped")[0]["duration_s"] -= 0.21


@register_mutation("gap_reports", "publisher_faults")
def report_gaps_twice(record):
    viewer = get_viewer(record)
    viewer.events = [event for event in viewer.events for _ in range(1 + (event["event"] == "skipped"))]


@register_mutation("gap_reports")
def report_played_media(record):
    events = get_viewer(record).events
    index = next(index for index in range(EVENT_INDEX, len(events))
                 if events[index - 1]["event"] == events[index]["event"] == "played")
    events.insert(index, events[index] | {"event": "skipped", "segment": 1, "duration_s": 0.001})


def get_gap_event(record):
    """Returns that of the longest gap."""
    return max(list_gaps(record, get_viewer(record)), key=lambda gap: gap.duration_s).event or {}


def omit_gap_events(record):
    for event in get_viewer(record).events:
        event["gap"] = None


def raise_gap_minimum(record):
    get_gap_event(record).update(min_duration_ms=30_000, max_duration_ms=30_000)


def lower_gap_maximum(record):
    get_gap_event(record).update(min_duration_ms=0, max_duration_ms=1000)


def omit_gap_maximum(record):
    get_gap_event(record)["max_duration_ms"] = None


for scenario_name, function in itertools.product(
        ("publisher_faults", "looping_feed"),
        (omit_gap_events, raise_gap_minimum, lower_gap_maximum, omit_gap_maximum)):
    register_mutation("gap_bounds", scenario_name)(function)


@register_mutation("gap_bounds", "looping_feed")
def omit_iteration(record):
    """The bytes of the output continue, so only the time shows the loss."""
    viewer = get_viewer(record)
    first, *others = list_played_segments(record, viewer)
    removed = {played.event["segment"] for played in others if played.offset <= first.offset + record.loop_size}
    remove_plays(viewer, lambda event: event["segment"] in removed)


@register_mutation("continuity", "standby_takeover")
def report_needless_gap(record):
    get_viewer(record).get_events("played")[EVENT_INDEX]["gap"] = {"min_duration_ms": 0, "max_duration_ms": 750}


@register_mutation("frames", "independent_encoders")
def switch_encoders_between_keyframes(record):
    get_viewer(record).output += record.source[SOURCE_SIZE + 188 * 9000:SOURCE_SIZE + 188 * 10000]


@register_mutation("pictures", "browser_seeder_faults")
def freeze_picture(record):
    for event in get_browser(record).events:
        event["frame_count"] = min(event["frame_count"], 1000)


@register_mutation("recovery", "browser_seeder_faults")
def skip_in_browser_after_failures(record):
    remove_plays(get_browser(record),
                 lambda event: any(6 < event["time"] - failure.start < 7.2 for failure in record.sender_failures))


@register_mutation("file_input", "small_caps")
def discard_input(record):
    del record.get_runs("publish")[0].events[EVENT_INDEX]


@register_mutation("load_count", "publisher_faults")
def count_one_skip_per_outage(record):
    count = record.load_report["viewer_count"] * len(record.permitted_gaps)
    record.load_report = record.load_report | {"skipped_segments": count}


@register_mutation("continuity", "publisher_faults")
def omit_resumption(record):
    viewer = get_viewer(record)
    viewer.events = [event for event in viewer.events if event["time"] < record.permitted_gaps[-1].end]


@register_mutation("progress")
def stop_playing(record):
    del get_viewer(record).events[EVENT_INDEX:]


@register_mutation("corruption_response", "corruption")
def retain_corrupt_seeder(record):
    start = record.corruptions[0].start
    record.datagrams += [datagram._replace(time=datagram.time + 10) for datagram in record.datagrams
                         if datagram.first_byte == MEDIA and start - 5 < datagram.time < start]


@register_mutation("corruption_verdict", "corruption")
def remove_verdict(record):
    packet = next(each for each in record.datagrams if each.sender == "relay" and each.first_byte == MEDIA)
    record.datagrams += [packet._replace(time=record.end, receiver=name) for name in ("viewer0", "viewer1")]
    for run in record.get_runs("publish"):
        run.log = ""


@register_mutation("processes")
def crash_viewer(record):
    get_viewer(record).exit_status = -11


@register_mutation("processes")
def leak_memory(record):
    get_viewer(record).peak_memory_mb += 30


@register_mutation("confidentiality")
def log_key(record):
    get_viewer(record).log += record.secrets[0]


@register_mutation("confidentiality")
def send_plain_media(record):
    record.media_samples = [record.source[1900:3132]]


@register_mutation("load_report")
def skip_in_load(record):
    record.load_report = record.load_report | {"skipped_segments": 1, "skips_by_second": {"20": 999}}


@register_mutation("holdings", "rolling_restart")
def withhold_stored_segment(record):
    record.probes = [(time, segment, digests | {"seeder0": ""}) for time, segment, digests in record.probes]


@register_mutation("access", "access_control")
def serve_expired_token(record):
    next(run for run in record.runs if run.name == "expiring").token_expiry -= 5


@register_mutation("access", "access_control")
def ignore_grant(record):
    record.grants = [(time, name, 2 * received, granted) for time, name, received, granted in record.grants]


@register_mutation("access", "access_control")
def amplify_reply(record):
    record.unvalidated_replies = [(time, size, replies * 9) for time, size, replies in record.unvalidated_replies]


@register_mutation("access", "access_control")
def obey_foreign_close(record):
    record.foreign_closes = [(time, 0) for time, _ in record.foreign_closes]


@register_mutation("uptake", "rolling_restart")
def leave_replacements_idle(record):
    record.datagrams = [datagram for datagram in record.datagrams if datagram.receiver.startswith("seeder")]


@register_mutation("uptake", "rolling_restart")
def serve_before_catching_up(record):
    for event in record.get_runs("seed")[-1].get_events("stored"):
        event["time"] += 5


def skip_after_exemption(record):
    """Every viewer skips the first segment after each exempt period."""
    for gap in record.permitted_gaps:
        skipped_segment = next(segment for segment, event in record.get_publications().items()
                               if event["ingest_time"] > max(gap.start + 2, gap.end))
        for viewer in record.get_runs("watch") if gap.is_exempt else []:
            remove_plays(viewer, lambda event: event["segment"] == skipped_segment)


for scenario_name in ("overload_and_failure", "publisher_return", "late_publisher_return"):
    register_mutation("recovery", scenario_name)(skip_after_exemption)


@register_mutation("replication", "tight_restoration")
def delay_restoration(record):
    for run in record.get_runs("seed")[5:]:
        for event in run.get_events("stored"):
            event["time"] += 1


@register_mutation("integrity", "stream_faults")
def play_other_stream(record):
    get_viewer(record).stream = record.stream_names[1]


@register_mutation("replication", "stream_faults")
def store_only_first_stream(record):
    for run in record.get_runs("seed"):
        run.events = [event for event in run.events if event["stream"] == record.stream_names[0]]


@register_mutation("continuity", "stream_faults")
def skip_during_outage_of_other_stream(record):
    gap = record.permitted_gaps[0]
    remove_plays(get_viewer(record), lambda event: gap.end - 2 < event["time"] < gap.end)


@register_mutation("upload_cap", "stream_overload")
def exempt_small_streams_from_cap(record):
    record.datagrams = [datagram if datagram.receiver == "load" else datagram._replace(ip_size=3 * datagram.ip_size)
                        for datagram in record.datagrams]


@register_mutation("integrity", "browser_switches")
def play_old_stream_after_switch(record):
    events = get_browser(record).events
    index = events.index(get_browser(record).get_events("switched")[0])
    events.insert(index - 1, events.pop(index))


@register_mutation("switches", "browser_switches")
def delay_switch(record):
    get_browser(record).get_events("switched")[0]["time"] -= 2


@register_mutation("recovery", "browser_switches")
def skip_after_failure_and_switch(record):
    # The check ignores a failed seeder that served no recorded viewer, so one failure is not enough.
    for viewer in record.get_runs("watch"):
        remove_plays(viewer, lambda event: any(6 < event["time"] - failure.start < 7.2
                                               for failure in record.sender_failures))


@register_mutation("upload_cap", "websocket_overload")
def omit_tcp_overhead_from_cap(record):
    record.datagrams = [datagram._replace(ip_size=datagram.ip_size * (1.2 if datagram.is_tcp else 1))
                        for datagram in record.datagrams]


@register_mutation("transport", "browser_udp_loss")
def stay_on_websocket(record):
    record.datagrams = [datagram._replace(is_tcp=True) for datagram in record.datagrams]


def list_undetected_mutations(scenario, record, check_names):
    def collect_problems(check, checked_record):
        return {problem for _, problem in CHECKS[check](checked_record) if problem}

    undetected_names, list_original_problems = [], functools.cache(lambda check: collect_problems(check, record))
    for mutation in MUTATIONS:
        if mutation.scenario == scenario and mutation.check in check_names:
            mutated_record = dataclasses.replace(record, runs=copy.deepcopy(record.runs), datagrams=record.datagrams[:])
            mutation.function(mutated_record)
            if collect_problems(mutation.check, mutated_record) <= list_original_problems(mutation.check):
                undetected_names.append(mutation.function.__name__)
    return undetected_names
