"""What one scenario leaves for the checks. All times are Unix seconds on the harness's clock."""

import bisect
import collections
import dataclasses
import hashlib
import math

TS_PACKET_SIZE = 188
FEED_DATAGRAM_SIZE = 7 * TS_PACKET_SIZE
SOURCE_BIT_RATE = 4_200_000
SOURCE_SIZE = 56_000 * FEED_DATAGRAM_SIZE  # Of one encoder: 140 s.
# A null packet that the source does not contain.
FILLER_PACKET = b"\x47\x1f\xff\x10".ljust(TS_PACKET_SIZE, b"\xa5")
TABLE_HEADERS = (b"\x47\x40\x00", b"\x47\x50\x00")  # Of ffmpeg's PAT and PMT.
TAKEOVER_TIME_S = 2  # Until the successor's first publication.
EVENT_RESOLUTION_S = 0.002  # Events have whole milliseconds.
# A new epoch starts at least 180,000 above the last, so numbers that are closer than this share an epoch.
EPOCH_DISTANCE = 10_000

# `first_byte` is the message type. `segment` is that of a burst's first media packet, and otherwise 0.
# `job_payload` is the whole datagram of a Request, and otherwise empty.
# `newest_segment` is the one that a Welcome or a lone Status names, and otherwise 0.
Datagram = collections.namedtuple(
    "Datagram", "time sender receiver ip_size first_byte segment job_payload newest_segment stream_id is_tcp",
    defaults=[0, b"", 0, b"", False])


def compute_media_time(offset, size=0):
    """Returns the seconds of its encoder's media that precede the end of `size` bytes at `offset` of the source."""
    return (offset % SOURCE_SIZE + size) * 8 / SOURCE_BIT_RATE


@dataclasses.dataclass
class Interval:
    """A period that applies to the nodes in `names`."""
    names: tuple
    start: float
    end: float = math.inf

    def includes(self, name, time, margin_s=0.0):
        return name in self.names and self.start - margin_s <= time <= self.end + margin_s


@dataclasses.dataclass
class PermittedGap(Interval):
    """Viewers in `names` may miss media that the encoder sent in this period, `max_duration_s` of it at most."""
    max_duration_s: float = math.inf
    is_exempt: bool = True  # Whether `recovery` permits it too.


@dataclasses.dataclass
class Partition(Interval):
    """The router discards all datagrams between `names` and `other_names` in this period."""
    other_names: tuple = ()

    def is_discarded(self, datagram):
        return any(self.includes(first, datagram.time) and second in self.other_names
                   for first, second in ((datagram.sender, datagram.receiver), (datagram.receiver, datagram.sender)))


@dataclasses.dataclass
class Run:
    """One process, from its start to its exit. A node that restarts has several."""
    name: str
    role: str
    start: float
    end: float = math.inf
    expected_status: int = None  # None: the process must still run at the end of the scenario.
    expected_error: str = ""  # A substring of its log.
    exit_status: int = None
    peak_memory_mb: float = 0.0
    events: list = dataclasses.field(default_factory=list)
    log: str = ""
    stream: str = ""  # Of a publisher, or the first of a viewer.
    cap_mbps: float = 0.0
    feed_lag_s: float = 0.0
    live_delay_s: float = 4.0  # With the automatic delay, its maximum.
    delay_changes: list = dataclasses.field(default_factory=list)  # The `live_delay` events.
    positions: list = dataclasses.field(default_factory=list)  # A page's `programtime` events.
    site: str = ""
    has_emulated_link: bool = False
    is_browser: bool = False
    serves_http: bool = False
    expects_whole_source: bool = False  # To publish or to play it.
    token_expiry: float = math.inf  # From then on the viewer may get no media.
    output: bytes = b""
    output_times: list = dataclasses.field(default_factory=list)  # (total byte count, time of the read)

    def get_events(self, kind):
        return [event for event in self.events if event["event"] == kind]

    def get_live_delay(self, ingest_time):
        """An automatic delay applies to the segments that begin after its report. The first also applies earlier."""
        changes = self.delay_changes[:1] + [event for event in self.delay_changes if event["time"] <= ingest_time]
        return min([self.live_delay_s, *(event["live_delay_ms"] / 1000 for event in changes[-1:])])


@dataclasses.dataclass
class Record:
    source: bytes = b""  # With two encoders, SOURCE_SIZE bytes of each.
    loop_size: int = 0  # If not 0, the source repeats after this many bytes.
    stream_names: tuple = ()  # With named streams, the source has SOURCE_SIZE bytes of each.
    switches: list = dataclasses.field(default_factory=list)  # (viewer name, stream name), as requested
    udp_periods: list = dataclasses.field(default_factory=list)  # Browsers must have left WebSocket.
    playlists: list = dataclasses.field(default_factory=list)  # Of HLS, in the order of each server's responses.
    hls_groups: list = dataclasses.field(default_factory=list)  # Tuples of servers, which must agree.
    segment_duration_s: float = 1.0
    omitted_checks: tuple = ()
    secrets: list = dataclasses.field(default_factory=list)
    feed_times: list = dataclasses.field(default_factory=list)  # Send time of each FEED_DATAGRAM_SIZE bytes.
    end: float = math.inf
    is_file_input: bool = False  # A file waits for the publisher, so `feed_times` do not date its bytes.
    browser_resumption_time_s: float = None  # Set by a known failure. Otherwise a browser has the limits of `watch`.
    max_preroll_duration_s: float = 3  # Raised by a known failure.
    has_unrelated_feeds: bool = False  # Two encoders, with neither common bytes nor a declared delay.
    browser_launch_time: float = 0.0  # When the latest launch of a browser ended.
    is_remuxed: bool = False  # Viewers get the source's frames, but not its bytes.
    link_changes: list = dataclasses.field(default_factory=list)  # (time, viewer name, its new HomeLink)
    has_uniform_loss: bool = False  # Whether every fault affects all viewers alike.
    runs: list = dataclasses.field(default_factory=list)
    datagrams: list = dataclasses.field(default_factory=list)  # Includes those that a partition then discards.
    media_samples: list = dataclasses.field(default_factory=list)
    load_report: dict = None
    is_load_admitted: bool = True
    unreachable: list = dataclasses.field(default_factory=list)  # Nodes that are paused or cut off from all.
    partitions: list = dataclasses.field(default_factory=list)
    stalled_players: list = dataclasses.field(default_factory=list)
    splits: list = dataclasses.field(default_factory=list)  # Two publishers may be active.
    separations: list = dataclasses.field(default_factory=list)  # Viewers reach only one publisher's seeders.
    corruptions: list = dataclasses.field(default_factory=list)  # Any misbehavior of the relay.
    expects_verdict: bool = False  # Whether the relay corrupts every media packet.
    sender_failures: list = dataclasses.field(default_factory=list)
    permitted_gaps: list = dataclasses.field(default_factory=list)
    takeovers: list = dataclasses.field(default_factory=list)  # The active publisher has failed beside a standby.
    filler_periods: list = dataclasses.field(default_factory=list)  # A feed consists of FILLER_PACKET.
    probes: list = dataclasses.field(default_factory=list)  # (time, segment, {seeder name: SHA-256 of what it sent})
    grants: list = dataclasses.field(default_factory=list)  # (time, seeder name, Mbit/s received, Mbit/s granted)
    unvalidated_replies: list = dataclasses.field(default_factory=list)  # (time, bytes sent, datagrams received)
    foreign_closes: list = dataclasses.field(default_factory=list)  # (time, bytes that the owner fetched afterward)
    replacements: list = dataclasses.field(default_factory=list)  # (time of its start, seeder name)
    timeline: list = dataclasses.field(default_factory=list)  # (time, description of a fault)
    scheduling_delays: list = dataclasses.field(default_factory=list)  # (time, process name, seconds)
    rtnl_waits: list = dataclasses.field(default_factory=list)  # (start, end) of a wait for the kernel's RTNL lock
    # A cache of streams.py, which dataclasses.replace does not copy.
    stream_records: dict = dataclasses.field(default_factory=dict, init=False)

    def get_runs(self, role):
        """Omits the viewers that must be refused: no promise of delivery applies to them."""
        return [run for run in self.runs if run.role == role and run.token_expiry == math.inf]

    def get_publications(self):
        """Returns the `published` events of all publishers by segment number, in ascending order."""
        events = [event for run in self.get_runs("publish") for event in run.get_events("published")]
        return {event["segment"]: event for event in sorted(events, key=lambda event: event["segment"])}

    def get_feed_time(self, offset):
        return self.feed_times[min(offset % SOURCE_SIZE // FEED_DATAGRAM_SIZE, len(self.feed_times) - 1)]

    def locate_content(self, content, hint_offset, follows_gap):
        """Returns the range of source offsets that `content` holds apart from filler, or None.

        A few packets of tables occur many times, so the first match from `hint_offset` on counts. After a
        gap, the publisher may repeat the source's PAT and PMT before the keyframe.
        """
        if self.source.startswith(content, hint_offset):
            return range(hint_offset, hint_offset + len(content))
        media = content.replace(FILLER_PACKET, b"")
        for start in (hint_offset, 0):
            if (offset := self.source.find(media, start)) >= 0:
                return range(offset, offset + len(media))
        if follows_gap and all(self.is_table_packet(media[index * TS_PACKET_SIZE:][:TS_PACKET_SIZE], header)
                               for index, header in enumerate(TABLE_HEADERS)):
            return self.locate_content(media[len(TABLE_HEADERS) * TS_PACKET_SIZE:], hint_offset, False)
        return None

    def is_table_packet(self, packet, header):
        """Whether `packet` equals the source's first that starts with `header`, apart from its continuity counter."""
        offset = self.source.find(header)
        return packet.startswith(header) and packet[4:] == self.source[offset + 4:offset + TS_PACKET_SIZE]

    def count_takeovers(self):
        return sum(any(run.name not in failure.names and failure.start < event["time"] < failure.end + TAKEOVER_TIME_S
                       for run in self.get_runs("publish") for event in run.get_events("published"))
                   for failure in self.takeovers)

    def find_source_offset(self, publication, hint_offset):
        """Returns the offset of the source bytes that have the publication's size and hash, or None."""
        nearest_offset = bisect.bisect(self.feed_times, publication["ingest_time"]) * FEED_DATAGRAM_SIZE
        source = memoryview(self.source)

        def has_content(offset):
            content = source[offset:offset + publication["size_bytes"]]
            return hashlib.sha256(content).hexdigest() == publication["sha256"]

        if has_content(hint_offset):
            return hint_offset
        nearest_offset -= self.loop_size // 3  # A copy can be late, but not early.
        # A segment starts at a packet with payload_unit_start_indicator, or at the first datagram after a start.
        offsets = [offset for offset in range(0, len(source), TS_PACKET_SIZE)
                   if abs(offset % SOURCE_SIZE - nearest_offset) < 2**21
                   and (source[offset + 1] & 0x40 or offset % FEED_DATAGRAM_SIZE == 0)]
        offsets.sort(key=lambda offset: abs(offset % SOURCE_SIZE - nearest_offset))
        return next(filter(has_content, offsets), None)
