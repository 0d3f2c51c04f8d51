"""The checks of a record against the promises.

Each yields one (time, problem) pair per item that it examines. The problem is None if the item keeps the promise.
"""

import bisect
import collections
import functools
import itertools
import math

from browser_checks import BROWSER_CHECKS
from capture import HEADER_SIZE, MEDIA, MEDIA_PACKET_SIZE, decode_request
from deadline_check import check_deadline
from hls_checks import HLS_CHECKS
from media import find_media_event, list_played_segments, locate_publications
from media_checks import MEDIA_CHECKS, STARTUP_TIMEOUT_S
from record import EVENT_RESOLUTION_S
from streams import check_switches, list_stream_records

WINDOW_S = 30
MIN_HOLDER_COUNT = 3
RESTORATION_TIME_S = 2
SITE_RETURN_TIME_S = 3  # Until a publisher counts a seeder that has returned, as in compute_quorum.
SERVING_GAP_S = 2.5  # An active sender delivers media for at least every other segment.
MAX_SKIPPED_DURATION_S = 2
UPTAKE_TIME_S = 5
EXPIRY_TOLERANCE_S = 2  # Expiry has a resolution of 1 s, and jobs that were accepted earlier may still be sent.
CATCH_UP_SEGMENT_COUNT = 4
MAX_VIEWER_MEMORY_MB = 30
HLS_WINDOW_SIZE_MB = 26  # 48 s of the source.
PART_DATA_PACKET_COUNT = 63
PACKET_MEDIA_SIZE = 1168


def list_live_seeders(record, time):
    return [run for run in record.get_runs("seed") if run.start <= time < run.end
            and not any(interval.includes(run.name, time) for interval in record.unreachable)]


def compute_quorum(record, publication, samples):
    """A publisher counts the seeders that it hears, so the quorum follows the fewest on its side in the last 3 s."""
    end = publication["time"]
    name = next(run.name for run in record.get_runs("publish") if publication in run.events)
    if any(interval.includes(name, end, 1) for interval in record.unreachable):
        return MIN_HOLDER_COUNT
    remote_names = {other_name for split in record.splits if split.start <= end <= split.end + 3
                    for partition in record.partitions if split.start <= partition.start <= split.end
                    for other_name in (partition.other_names if name in partition.names else partition.names)}
    live_count = min(sum(run.name not in remote_names for run in runs)
                     for time, runs in samples if end - 3 <= time <= end)
    return max(MIN_HOLDER_COUNT, min(5, live_count - 1))


def check_replication(record):
    event_times = {(id(run), event["event"], event["segment"]): event["time"]
                   for run in record.get_runs("seed") for event in run.events}

    def count_holders(runs, segment, time):
        return sum(event_times.get((id(run), "stored", segment), math.inf) <= time + EVENT_RESOLUTION_S
                   < event_times.get((id(run), "evicted", segment), math.inf) for run in runs)

    step_s = 0.05
    start = record.runs[0].start
    sample_times = [start + step_s * index for index in range(int((record.end - start) / step_s))]
    samples = [(time, list_live_seeders(record, time)) for time in sample_times]
    publications = record.get_publications()
    for segment, publication in publications.items():
        publish_time = publication["time"]
        if publish_time > record.end:
            continue
        quorum = compute_quorum(record, publication, samples)
        recent_runs = [run for run in record.get_runs("seed") if run.end > publication["ingest_time"]]
        holder_count = min(count_holders(recent_runs, segment, publish_time), publication["holder_count"])
        problem = f"was published with {holder_count} holders; expected {quorum}" if holder_count < quorum else None
        last_valid_time = publish_time
        for time, runs in samples:
            if publish_time <= time <= publish_time + WINDOW_S - step_s:
                holder_count = count_holders(runs, segment, time)
                if holder_count >= MIN_HOLDER_COUNT or len(runs) < MIN_HOLDER_COUNT:
                    last_valid_time = time
                elif time - last_valid_time > RESTORATION_TIME_S or not any(
                        publish_time - RESTORATION_TIME_S < failure.start < time for failure in record.sender_failures):
                    problem = f"has {holder_count} live holders from {last_valid_time - publish_time:.2f} " \
                              f"to {time - publish_time:.2f} s after its publication"
        yield publish_time, problem and f"segment {segment} {problem}"
    for viewer in record.get_runs("watch"):
        for event in viewer.get_events("played"):
            if event["time"] < publications.get(event["segment"], event)["time"] - EVENT_RESOLUTION_S:
                yield event["time"], f"{viewer.name}: segment {event['segment']} was played before its publication"


def check_sites(record):
    """A published segment has a holder outside any one site, and three while three sites have two live seeders each."""
    seeders = [run for run in record.get_runs("seed") if run.site]
    store_times = {(id(run), event["segment"]): event["time"] for run in seeders for event in run.get_events("stored")}
    for segment, publication in record.get_publications().items() if seeders else []:
        time = publication["time"]
        if time > record.end or any(split.start <= time <= split.end + SITE_RETURN_TIME_S for split in record.splits):
            continue
        live_sets = [set(map(id, list_live_seeders(record, time - age_s))) for age_s in range(SITE_RETURN_TIME_S + 1)]
        live_counts = collections.Counter(run.site for run in seeders if all(id(run) in each for each in live_sets))
        holder_counts = collections.Counter(run.site for run in seeders if run.end > publication["ingest_time"]
                                            and store_times.get((id(run), segment), math.inf)
                                            <= time + EVENT_RESOLUTION_S)
        required_count = 3 if sum(count >= 2 for count in live_counts.values()) >= 3 else int(len(live_counts) > 1)
        is_valid = holder_counts.total() - max(holder_counts.values(), default=0) >= required_count
        yield time, None if is_valid else (
            f"segment {segment} was published with the holders {dict(holder_counts)}; expected {required_count} "
            "outside each site")


def check_holdings(record):
    """Three seeders really serve the probed segment, and so does each whose events say that it holds it."""
    for time, segment, digests in record.probes:
        holders = {name for name, digest in digests.items() if digest == record.get_publications()[segment]["sha256"]}
        claimants = {run.name for run in list_live_seeders(record, time) for event in run.get_events("stored")
                     if event["segment"] == segment and event["time"] < time}
        yield time, None if len(holders) >= MIN_HOLDER_COUNT and claimants <= holders else (
            f"segment {segment} is served by {sorted(holders)} and reported as stored by {sorted(claimants)}")


def check_access(record):
    for run in record.runs:
        if run.token_expiry != math.inf:
            late_times = [datagram.time for datagram in record.datagrams if datagram.receiver == run.name
                          and datagram.first_byte == MEDIA and datagram.time > run.token_expiry + EXPIRY_TOLERANCE_S]
            yield run.start, f"{run.name} got {len(late_times)} bursts without a valid token" if late_times else None
    for time, name, received_rate, granted_rate in record.grants:
        # The rate is a mean over 6 s, and a burst allowance of one more second is tolerated.
        yield time, None if received_rate <= granted_rate * 7 / 6 else (
            f"{name} sent {received_rate:.1f} Mbit/s to a client that it granted {granted_rate:.1f}")
    for time, sent_size, replies in record.unvalidated_replies:
        received_size = sum(map(len, replies))
        is_valid = 0 < received_size <= 3 * sent_size and all(reply[0] != MEDIA for reply in replies)
        yield time, None if is_valid else (
            f"an unvalidated address sent {sent_size} bytes, and got {received_size} of types "
            f"{[reply[0] for reply in replies]}; expected a reply, no media, and at most three times as many")
    for time, fetched_size in record.foreign_closes:
        yield time, None if fetched_size else "a viewer closed the connection of another"


def check_uptake(record):
    """A seeder that replaces a drained one catches up, and then sends media to viewers, within seconds."""
    for start, name in record.replacements:
        first_time = next((datagram.time for datagram in record.datagrams
                           if datagram.sender == name and datagram.first_byte == MEDIA and datagram.time > start
                           and not datagram.receiver.startswith("seeder")), math.inf)
        stored_count = sum(start < event["time"] <= first_time + EVENT_RESOLUTION_S for run in record.get_runs("seed")
                           if run.name == name for event in run.get_events("stored"))
        yield start, None if first_time - start < UPTAKE_TIME_S and stored_count >= CATCH_UP_SEGMENT_COUNT else (
            f"{name} first served a viewer {first_time - start:.1f} s after its start, with {stored_count} segments")


def find_peak_rate(transmissions):
    """Returns (Mbit/s, end time) of the fullest sliding second of (time, byte count) pairs in time order."""
    peak, byte_count, first_index = (0.0, 0.0), 0, 0
    for time, size in transmissions:
        byte_count += size
        while transmissions[first_index][0] <= time - 1:
            byte_count -= transmissions[first_index][1]
            first_index += 1
        peak = max(peak, (byte_count * 8 / 1e6, time))
    return peak


def list_requested_bytes(record, requests):
    """Returns the (due time, IP bytes) of the distinct jobs of `requests` that were not canceled before then."""
    publications, jobs = record.get_publications(), {}
    for request in requests:
        connection_id, new_jobs, canceled_ids = decode_request(request.job_payload)
        for job_id, segment, part_index, mask, delay_s in new_jobs:
            size = publications[segment]["size_bytes"] if segment in publications else 0
            remaining_count = math.ceil(size / PACKET_MEDIA_SIZE) - part_index * PART_DATA_PACKET_COUNT
            existing_mask = 2**(min(remaining_count, PART_DATA_PACKET_COUNT) + 1) - 1 if remaining_count > 0 else 0
            jobs.setdefault((connection_id, job_id), (
                request.time + delay_s, (mask & existing_mask).bit_count() * (MEDIA_PACKET_SIZE + HEADER_SIZE)))
        for job_id in canceled_ids:
            if jobs.get((connection_id, job_id), (0, 0))[0] > request.time:
                jobs[connection_id, job_id] = (0, 0)
    return sorted(jobs.values())


def check_upload_cap(record):
    caps = {run.name: run.cap_mbps for run in record.runs if run.cap_mbps}
    viewer_names = {run.name for run in record.get_runs("watch")}
    transmissions, requests = collections.defaultdict(list), collections.defaultdict(list)
    for datagram in record.datagrams:
        if datagram.sender in caps:
            transmissions[datagram.sender].append((datagram.time, datagram.ip_size))
        elif datagram.sender in viewer_names and datagram.job_payload and datagram.receiver in caps:
            requests[datagram.sender, datagram.receiver].append(datagram)
    peaks = [(f"{name} sent", name, find_peak_rate(rows)) for name, rows in transmissions.items()]
    peaks += [(f"{viewer} asked {name} for", name, find_peak_rate(list_requested_bytes(record, rows)))
              for (viewer, name), rows in requests.items()]
    for subject, name, (rate, time) in peaks:
        yield time, None if rate <= caps[name] else f"{subject} {rate:.3f} Mbit in 1 s; the cap is {caps[name]}"


def check_recovery(record):
    publications = {event["sha256"]: event for event in locate_publications(record).values()}
    for failure, viewer in itertools.product(record.sender_failures, record.get_runs("watch")):
        first_index, end_index = (bisect.bisect(record.datagrams, (failure.start + offset_s,))
                                  for offset_s in (-SERVING_GAP_S, 0))
        if not any(datagram.sender in failure.names and datagram.receiver == viewer.name
                   and datagram.first_byte == MEDIA for datagram in record.datagrams[first_index:end_index]):
            continue
        played_segments = list_played_segments(record, viewer)
        first_deadline = failure.start
        if failure.start < viewer.start:
            # After a switch, the viewer owes the new stream from its first played segment or the startup timeout.
            first_deadline = min([viewer.start + STARTUP_TIMEOUT_S, *(
                record.feed_times[0] + played.start_s + viewer.live_delay_s for played in played_segments[:1])])
        missed_times = [
            event["ingest_time"] - failure.start for event in publications.values()
            if (find_media_event(record, played_segments, event, event["ingest_time"]) or {}).get("event") != "played"
            and first_deadline <= event["ingest_time"] + viewer.live_delay_s <= min(failure.start + 10, record.end)
            and not any(gap.is_exempt and gap.includes(viewer.name, event["ingest_time"])
                        for gap in record.permitted_gaps)]
        is_valid = len(missed_times) <= MAX_SKIPPED_DURATION_S / record.segment_duration_s
        is_valid &= all(time <= 1 for time in missed_times)
        yield failure.start, None if is_valid else (
            f"{viewer.name} skipped the segments ingested {[round(time, 1) for time in missed_times]} s after the "
            f"failure of {' '.join(failure.names)}")


def check_corruption_response(record):
    """A seeder that misbehaves loses 90% of its media traffic within 5 s, for as long as it continues."""
    for corruption in record.corruptions:
        def measure_rate(start, end):
            # The harness's own probe of the seeder does not pass through the relay.
            return sum(datagram.ip_size for datagram in record.datagrams
                       if datagram.sender in corruption.names and datagram.receiver == "relay"
                       and datagram.first_byte == MEDIA and start <= datagram.time < end) / (end - start)

        initial_rate = measure_rate(corruption.start - 5, corruption.start)
        for offset_s in range(5, int(record.end - corruption.start) - 5, 5):
            share = measure_rate(corruption.start + offset_s, corruption.start + offset_s + 5) / initial_rate
            yield corruption.start + offset_s, None if share <= 0.1 else (
                f"{corruption.names[0]} has {share:.0%} of its traffic {offset_s} s after it began to misbehave")


def check_corruption_verdict(record):
    """The publisher names a seeder that corrupts all of its media, if it has viewers at two or more addresses."""
    if record.expects_verdict:
        start = record.corruptions[0].start
        # All viewers of `load` share one address.
        names = {datagram.receiver for datagram in record.datagrams
                 if datagram.sender == "relay" and datagram.first_byte == MEDIA and datagram.time > start}
        names &= {run.name for run in record.runs if run.role in ("watch", "load")}
        if len(names) >= 2:
            has_verdict = any("corrupts packets" in run.log for run in record.get_runs("publish"))
            yield start, None if has_verdict else f"no verdict, although {' '.join(sorted(names))} got corrupt packets"


def check_transport(record):
    """A browser whose UDP has returned gets its media over UDP again."""
    for period in record.udp_periods:
        for name in period.names:
            sizes = collections.Counter()
            for datagram in record.datagrams:
                if datagram.receiver == name and period.includes(name, datagram.time):
                    sizes[datagram.is_tcp] += datagram.ip_size
            yield period.start, None if sizes[True] < 0.1 * sizes.total() else (
                f"{name} got {sizes[True]} of {sizes.total()} bytes over TCP after the return of UDP")


def check_processes(record):
    for run in record.runs:
        problem = None
        if run.exit_status != run.expected_status:
            problem = f"has exit status {run.exit_status}; expected {run.expected_status}"
        elif run.expected_error not in run.log:
            problem = f"did not log {run.expected_error!r}"
        elif run.role == "watch" and not run.is_browser and run.peak_memory_mb > (
                MAX_VIEWER_MEMORY_MB * max(1, run.live_delay_s / 12) + HLS_WINDOW_SIZE_MB * run.serves_http):
            problem = f"used {run.peak_memory_mb:.1f} MB"
        yield min(run.end, record.end), problem and f"{run.name} {problem}"


def check_confidentiality(record):
    for run in record.runs:
        yield run.start, f"{run.name} logged a key" if any(secret in run.log for secret in record.secrets) else None
    for packet in record.media_samples[:50]:
        excerpt = packet[100:132]
        # Padding is zeros, which the source can contain too.
        yield record.end, "a media packet has plain source bytes" if any(excerpt) and excerpt in record.source else None


def check_load_report(record):
    """The background viewers report no violation, and no skip where none is permitted."""
    if report := record.load_report:
        is_skip_permitted = not record.is_load_admitted or any(len(gap.names) > 1 for gap in record.permitted_gaps)
        is_valid = not any(report["violations"].values()) and report["viewer_segments"] > report["skipped_segments"]
        yield record.end, None if is_valid else (
            f"load skipped {report['skipped_segments']} of {report['viewer_segments']}; {report['violations']}")
        if report["skipped_segments"] and not is_skip_permitted:
            for second, count in (report["skips_by_second"] or {"0": report["skipped_segments"]}).items():
                yield record.get_runs("load")[0].start + int(second) + 1, (
                    f"load skipped {count} segments; reasons in the whole run: {report['skips_by_reason']}")


def check_each_stream(check, record):
    for stream_record in list_stream_records(record, check.__name__.removeprefix("check_")):
        yield from check(stream_record)


CHECKS = {function.__name__.removeprefix("check_"): functools.partial(check_each_stream, function) for function in [
    *MEDIA_CHECKS, check_deadline, check_replication, check_upload_cap, check_recovery, check_corruption_response,
    check_corruption_verdict, check_load_report, check_holdings, check_access, check_uptake, check_transport,
    check_sites, *BROWSER_CHECKS, *HLS_CHECKS]}
CHECKS |= {"processes": check_processes, "confidentiality": check_confidentiality, "switches": check_switches}
