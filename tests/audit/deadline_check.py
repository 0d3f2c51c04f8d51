"""The `deadline` promise: what a viewer does not play, it reports in time."""

import collections
import itertools
import math

from capture import MEDIA
from media import find_media_event, list_played_segments, locate_publications
from record import EPOCH_DISTANCE

REPORT_TIMEOUT_S = 1
# The time that a viewer has to reconnect and to learn what it missed: two segments.
RECONNECTION_TIME_S = 2


def list_arrival_times(record, viewer):
    """Returns when the viewer knew of each segment: at the first burst that the router delivered to it.

    An emulated link loses datagrams after the router, so the third burst counts for a viewer that has one.
    """
    burst_index = 2 if viewer.has_emulated_link else 0
    burst_times = collections.defaultdict(list)
    for datagram in record.datagrams:
        if (datagram.segment and datagram.receiver == viewer.name and datagram.sender.startswith("seeder")
                and not any(partition.is_discarded(datagram) for partition in record.partitions)):
            burst_times[datagram.segment].append(datagram.time)
    return {segment: times[burst_index] for segment, times in burst_times.items() if len(times) > burst_index}


def find_announcement_time(record, viewer, segment):
    """Returns when a seeder named or sent `segment` or a later one of its epoch to the viewer, or None.

    The third time counts for a viewer with an emulated link, as in list_arrival_times.
    """
    times = (datagram.time for datagram in record.datagrams
             if datagram.receiver == viewer.name
             and 0 <= max(datagram.newest_segment, datagram.segment) - segment < EPOCH_DISTANCE
             and not any(partition.is_discarded(datagram) for partition in record.partitions))
    return max(itertools.islice(times, 3 if viewer.has_emulated_link else 1), default=None)


def find_reconnection_limit(record, viewer, outage_end):
    """A browser that may resume later still knows what it missed at the latest when it fetches media again."""
    limit = outage_end + RECONNECTION_TIME_S
    if not viewer.is_browser or record.browser_resumption_time_s is None:
        return limit
    media_time = next((datagram.time for datagram in record.datagrams if datagram.time > limit - REPORT_TIMEOUT_S
                       and datagram.receiver == viewer.name and datagram.first_byte == MEDIA), math.inf)
    return min(media_time + REPORT_TIMEOUT_S, outage_end + record.browser_resumption_time_s)


def check_deadline(record):
    publications = locate_publications(record)
    ingest_times = {segment: publication["ingest_time"] for segment, publication in publications.items()}
    for first, second in itertools.pairwise(publications):
        if second - first < EPOCH_DISTANCE:
            # These were never published. A viewer learns of them from the next commit at the latest.
            ingest_times.update(dict.fromkeys(range(first + 1, second), ingest_times[second]))
    for viewer in record.get_runs("watch"):
        reports = collections.defaultdict(list)
        for event in viewer.events:
            reports[event["segment"]].append(event)
        first_segment = min((event["segment"] for event in viewer.get_events("played")), default=math.inf)
        arrival_times, played_segments = list_arrival_times(record, viewer), list_played_segments(record, viewer)
        outages = [(interval, find_reconnection_limit(record, viewer, interval.end))
                   for interval in record.unreachable if viewer.name in interval.names]
        for segment in sorted(ingest_times.keys() | arrival_times.keys()):
            # A segment that was never published has no known ingest time, but that precedes its packets.
            ingest_time = min(ingest_times.get(segment, math.inf), arrival_times.get(segment, math.inf))
            limit = ingest_time + viewer.live_delay_s + REPORT_TIMEOUT_S
            for interval, reconnection_limit in outages:
                if interval.start <= limit:
                    limit = max(limit, reconnection_limit)
            for interval in record.separations:
                if arrival_times.get(segment, math.inf) > interval.end and interval.includes(viewer.name, ingest_time):
                    limit = max(limit, interval.end + RECONNECTION_TIME_S)
            # In a split network both publishers number the same media, and a viewer follows only one.
            is_split = any(split.includes(viewer.name, ingest_time, 1) for split in record.splits)
            is_unknown = is_split and segment not in reports and segment not in arrival_times
            if is_split and segment not in arrival_times:
                if announcement_time := find_announcement_time(record, viewer, segment):
                    limit = max(limit, announcement_time + REPORT_TIMEOUT_S)
                    is_unknown = is_unknown and viewer.has_emulated_link
            if segment < first_segment or limit > record.end or is_unknown:
                continue
            events, problem = reports[segment], None
            if not events and (event := find_media_event(record, played_segments, publications.get(segment),
                                                         ingest_time)):
                if event["event"] == "played":
                    continue
                events = [event]
            if len(events) != 1:
                problem = f"has the events {[event['event'] for event in events]}; expected one"
            elif events[0]["event"] == "skipped" and not events[0].get("reason"):
                problem = "was skipped without a reason"
            elif events[0]["time"] > limit:
                problem = f"was reported {events[0]['time'] - limit:.3f} s late ({events[0].get('reason')})"
            yield limit, problem and f"{viewer.name}: segment {segment} {problem}"
