"""Splits the record of a pool with named streams into records of one stream each, to which every check applies."""

import dataclasses
import hashlib
import itertools

from record import SOURCE_SIZE

# Those that concern only a viewer and the publications.
VISIT_CHECKS = {"integrity", "gap_reports", "gap_bounds", "live_edge", "continuity", "stalls", "deadline", "recovery",
                "progress", "pictures", "browser_frames", "preroll", "screen"}
MAX_SWITCH_TIME_S = 2  # On a link without loss.
MAX_LOSSY_SWITCH_TIME_S = 5  # As for a join.
DRAIN_TIME_S = 2  # For the jobs that seeders accepted before the switch.


def compute_stream_id(name):
    return hashlib.sha256(name.encode()).digest()[:4]


def list_visits(viewer):
    """Returns a run for each stream that the viewer watched, which ends at its next switch."""
    visits, output_offset = [], 0
    bounds = [-1, *(index for index, event in enumerate(viewer.events) if event["event"] == "switched"), None]
    for first_index, end_index in itertools.pairwise(bounds):
        switch = viewer.events[first_index] if first_index >= 0 else {"time": viewer.start, "stream": viewer.stream}
        events = viewer.events[first_index + 1:end_index]
        size = sum(event["size_bytes"] for event in events if event["event"] == "played")
        visits.append(dataclasses.replace(
            viewer, stream=switch["stream"], start=switch["time"], events=events,
            end=viewer.end if end_index is None else viewer.events[end_index]["time"],
            output=viewer.output[output_offset:None if end_index is None else output_offset + size],
            output_times=[(count - output_offset, time) for count, time in viewer.output_times]))
        output_offset += size
    return visits


def select_stream(record, name):
    """Omits the viewers that switch. Another stream's bytes are not in the source, and so fail `integrity`."""
    offset, stream_id = record.stream_names.index(name) * SOURCE_SIZE, compute_stream_id(name)
    runs = [dataclasses.replace(run, events=[event for event in run.events if event.get("stream") == name])
            if run.role == "seed" else run for run in record.runs
            if run.role == "seed" or run.stream == name and not run.get_events("switched")]
    names = {run.name for run in runs}
    # All datagrams count toward the caps.
    datagrams = [datagram if datagram.stream_id == stream_id
                 else datagram._replace(segment=0, job_payload=b"", newest_segment=0) for datagram in record.datagrams]
    return dataclasses.replace(
        record, stream_names=(), source=record.source[offset:offset + SOURCE_SIZE], runs=runs, datagrams=datagrams,
        playlists=[playlist for playlist in record.playlists if playlist.stream == name],
        load_report=record.load_report if "load" in names else None,
        takeovers=[takeover for takeover in record.takeovers if takeover.names[0] in names])


def list_stream_records(record, check_name):
    if not record.stream_names:
        yield record
    for name in record.stream_names:
        if name not in record.stream_records:
            record.stream_records[name] = select_stream(record, name)
        yield (stream_record := record.stream_records[name])
        servers = [run for run in stream_record.runs if run.role in ("publish", "seed")]
        for viewer in record.get_runs("watch") if check_name in VISIT_CHECKS else []:
            for visit in list_visits(viewer) if viewer.get_events("switched") else []:
                if visit.stream == name:
                    yield dataclasses.replace(stream_record, runs=[*servers, visit], end=min(visit.end, record.end))


def check_switches(record):
    """The new stream plays soon after a switch, and the seeders stop sending the old one."""
    for viewer in record.get_runs("watch"):
        visits = list_visits(viewer)
        requested_names = [name for viewer_name, name in record.switches if viewer_name == viewer.name]
        if [visit.stream for visit in visits[1:]] != requested_names:
            yield record.end, f"{viewer.name} switched {len(visits) - 1} times; expected {requested_names}"
        for previous, visit in itertools.pairwise(visits):
            end = min(visit.end, record.end)
            delay_s = min((event["time"] for event in visit.get_events("played")), default=end) - visit.start
            max_delay_s = MAX_LOSSY_SWITCH_TIME_S if viewer.has_emulated_link else MAX_SWITCH_TIME_S
            yield visit.start, None if delay_s <= max_delay_s else (
                f"{viewer.name} played nothing of {visit.stream} for {delay_s:.2f} s after its switch")
            previous_id = compute_stream_id(previous.stream)
            # A seeder that was paused at the switch still has requests for the old stream in its socket.
            paused_names = {name for outage in record.unreachable if outage.start <= visit.start <= outage.end
                            for name in outage.names}
            late_count = sum(datagram.receiver == viewer.name and datagram.stream_id == previous_id
                             and datagram.sender not in paused_names for datagram in record.datagrams
                             if datagram.segment and visit.start + DRAIN_TIME_S < datagram.time < end)
            if late_count:
                yield visit.start, f"{viewer.name} got {late_count} bursts of {previous.stream} after its switch"
