"""An emulated link between two namespaces (tools/link_emulator.cpp)."""

import bisect
from collections import Counter
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.sandbox import Namespace, Sandbox
from harness.stream import make_tool_command
from harness.usage import get_run_time_s

DEVICE_QUEUE_LENGTH = 10_000  # So that only the emulator drops packets.
FIRST_ROUTING_TABLE = 1000  # Above the kernel's reserved tables.
OUTAGE_INTERVAL_S = 12.2  # Five outages in a row begin at five evenly spaced phases of a 1 s segment.


@dataclass(frozen=True)
class LinkClass:
    loss_percent: float
    rtt_ms: float
    loss_burst_packets: float = 1
    downlink_mbps: float = 50
    outage_s: float = 0  # The duration of a total outage that recurs every OUTAGE_INTERVAL_S.
    uplink_mbps: float = 5
    queue_ms: float = 100
    downlink_trace: Path | None = None  # Replaces downlink_mbps, and queue_kb then replaces the downlink's queue_ms.
    queue_kb: float = 750
    # With a link for each address, each draws a value between a field and its nonzero `max_` counterpart.
    max_downlink_mbps: float = 0
    max_rtt_ms: float = 0
    max_loss_percent: float = 0
    jitter_ms: float = 0

    def format_label(self) -> str:
        bursts = f" in bursts of {self.loss_burst_packets:g}" if self.loss_burst_packets > 1 else ""
        outages = f", {self.downlink_mbps:g} Mbit/s, outages of {self.outage_s:g} s" if self.outage_s else ""
        return f"{self.loss_percent:g}%{bursts}, {self.rtt_ms:g} ms{outages}"


class EmulatedLink:
    """Routes all traffic of both namespaces through their tun0 devices.

    With `viewer_subnet`, it routes only the traffic of those addresses, and gives each its own link. Emulators
    that share the namespaces need different values of `device_index`.
    """

    def __init__(self, sandbox: Sandbox, servers: Namespace, viewer: Namespace, link_class: LinkClass, seed: int,
                 tap_descriptor: int | None = None, first_outage_time_s: float | None = None,
                 trace_start_s: float | None = None, viewer_subnet: str | None = None, device_index: int = 0) -> None:
        device = f"tun{device_index}"
        for namespace in (servers, viewer):
            namespace.configure_network(f"tuntap add {device} mode tun", f"link set {device} up",
                                        f"link set {device} txqueuelen {DEVICE_QUEUE_LENGTH}")
        servers.configure_network(f"route add {viewer_subnet or 'default'} dev {device}")
        if viewer_subnet:
            table = FIRST_ROUTING_TABLE + device_index
            viewer.configure_network(f"rule add from {viewer_subnet} table {table}",
                                     f"route add default dev {device} table {table}")
        else:
            viewer.configure_network(f"route add default dev {device}")
        command = make_tool_command("link_emulator", server_namespace=servers.name, viewer_namespace=viewer.name,
                                    device=device, seed=seed, tap_descriptor=tap_descriptor,
                                    first_outage_time_s=first_outage_time_s, outage_interval_s=OUTAGE_INTERVAL_S,
                                    trace_start_s=trace_start_s, link_per_address=bool(viewer_subnet),
                                    **asdict(link_class))
        self._process = sandbox.start_process(servers, command, descriptors=[tap_descriptor] if tap_descriptor else [])

    def get_cpu_time_s(self) -> float:
        return get_run_time_s(self._process)

    def get_sent_sizes(self) -> Counter[str]:
        """Returns the IP bytes that each server address has sent toward the viewer, lost packets included."""
        return Counter(self._process.read_records()[-1]["sent_bytes"])

    def get_send_rate(self, start_s: float, end_s: float, host: str | None = None) -> float:
        """Returns the bytes per second that `host`, or all servers, sent between two times of the monotonic clock."""
        records = self._process.read_records()
        times_s = [record["time_s"] for record in records]
        first, last = (records[bisect.bisect(times_s, time_s) - 1] for time_s in (start_s, end_s))
        sizes = Counter(last["sent_bytes"]) - Counter(first["sent_bytes"])
        return float((sizes[host] if host else sizes.total()) / (last["time_s"] - first["time_s"]))
