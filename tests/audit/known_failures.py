"""The product's open bugs that the audit shows, as expected failures.

Each relaxes a copy of the record by exactly what its bug costs. A violation is expected only in the bug's scenarios and
checks, and only if the relaxed record does not have it, so a known failure hides no other.
"""

import collections
import dataclasses

from faults import LIVE_DELAY_S
from record import PermittedGap

BROWSER_RESUMPTION_TIME_S = 10  # From the return of its link until it plays.
BACKLOG_DELIVERY_TIME_S = 1.5  # From the return of the only publisher until every viewer has its backlog.
# On WebSocket, after a link has changed to 10% loss and a round trip of 150 ms or more.
WEBSOCKET_ADAPTATION_TIME_S = 20
WEBSOCKET_MAX_SKIPPED_DURATION_S = 10

# None is strict, because each depends on the phase of a fault and on random loss.
KnownFailure = collections.namedtuple("KnownFailure", "description scenarios checks relax_record")


def permit_slow_browser_reconnection(record):
    gaps = [PermittedGap((run.name,), outage.start - LIVE_DELAY_S,
                         outage.end + BROWSER_RESUMPTION_TIME_S - LIVE_DELAY_S)
            for outage in record.partitions for run in record.runs if run.is_browser and run.name in outage.names]
    return dataclasses.replace(record, permitted_gaps=record.permitted_gaps + gaps,
                               browser_resumption_time_s=BROWSER_RESUMPTION_TIME_S)


def permit_late_backlog(record):
    viewers = tuple(run.name for run in record.get_runs("watch"))
    gaps = [PermittedGap(viewers, outage.end - LIVE_DELAY_S, outage.end + BACKLOG_DELIVERY_TIME_S - LIVE_DELAY_S)
            for outage in record.unreachable if "publisher0" in outage.names]
    return dataclasses.replace(record, permitted_gaps=record.permitted_gaps + gaps)


def permit_websocket_adaptation(record):
    gaps = [PermittedGap((name,), time - LIVE_DELAY_S, time + WEBSOCKET_ADAPTATION_TIME_S,
                         WEBSOCKET_MAX_SKIPPED_DURATION_S)
            for time, name, link in record.link_changes if link.loss_ratio >= 0.1 and link.rtt_s >= 0.15]
    return dataclasses.replace(record, permitted_gaps=record.permitted_gaps + gaps)


def permit_one_more_skip_in_each_fade(record):
    return dataclasses.replace(record, permitted_gaps=[
        dataclasses.replace(gap, max_duration_s=gap.max_duration_s + 1.1) for gap in record.permitted_gaps])


def permit_one_false_loss(record):
    gap = PermittedGap(tuple(run.name for run in record.get_runs("watch")), record.feed_times[0], max_duration_s=1.1)
    return dataclasses.replace(record, permitted_gaps=[*record.permitted_gaps, gap])


def permit_longer_preroll(record):
    return dataclasses.replace(record, max_preroll_duration_s=4.1)


KNOWN_FAILURES = [
    KnownFailure("a slow join or switch makes a page's preroll 4 s long",
                 ("browser_switches", "browser_site_loss"), ("preroll",), permit_longer_preroll),
    KnownFailure("a duplicated datagram of plain UDP can be taken for a loss, which discards intact media",
                 ("duplicated_datagrams",), ("continuity", "load_report"), permit_one_false_loss),
    KnownFailure("a fade can cost a WebSocket viewer a segment that its link could carry",
                 ("websocket_fading_links", "browser_websocket_fading_links"), ("continuity", "screen"),
                 permit_one_more_skip_in_each_fade),
    KnownFailure("WebSocket viewers skip after their link has become both lossy and distant",
                 ("websocket_link_changes", "browser_websocket_link_changes"), ("continuity", "recovery", "screen"),
                 permit_websocket_adaptation),
    KnownFailure("a browser needs over 2 s to reconnect after an outage of its link",
                 ("browser_viewer_faults", "browser_missed_takeovers"), ("deadline", "continuity", "screen"),
                 permit_slow_browser_reconnection),
    KnownFailure("viewers skip segments that are due soon after the only publisher returns",
                 ("late_publisher_return",), ("recovery",), permit_late_backlog)]


def find_known_failure(scenario, check_name):
    return next((failure for failure in KNOWN_FAILURES
                 if scenario in failure.scenarios and check_name in failure.checks), None)
