"""How each system starts its senders and its viewer, and what it does when a sender is killed."""

import subprocess
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path

from harness.pool import SEEDER_COUNT, Pool
from harness.sandbox import Namespace, Process, Sandbox, format_options
from harness.stream import make_tool_command, start_source

PORT = 9000
FIRST_SOURCE_PORT = 5000
DISCARD_URL = "udp://127.0.0.1:4999"


@dataclass(frozen=True)
class Context:
    sandbox: Sandbox
    servers: Namespace
    viewer: Namespace
    scorer: Process
    start_s: float
    live_delay_s: float
    rtt_ms: float
    has_kills: bool


class System(ABC):
    """Each sender has its own address. Methods are called in the order: senders, viewer, then kills."""

    sender_count = 2  # One is a standby.
    is_scored_on_the_wire = False

    def __init__(self, context: Context) -> None:
        self.context = context

    @abstractmethod
    def start_sender(self, host: str) -> Process: ...

    @abstractmethod
    def start_viewer(self, hosts: list[str]) -> None: ...

    @abstractmethod
    def fail_over(self, hosts: list[str]) -> None:
        """Is called when an ideal watchdog would fire. `hosts` are the live senders, oldest first."""


class PacketSystem(System):
    """A stock sender fed over UDP, and a stock receiver that calls it.

    These receivers release each packet after a fixed latency, which would shorten the repair time of a segment's first
    packets. Packets therefore count when they reach the viewer's namespace, and the buffers are as long as is useful.
    """

    is_scored_on_the_wire = True

    def __init__(self, context: Context, parameters: str, is_redundant: bool = False) -> None:
        super().__init__(context)
        self.parameters = parameters
        self._active_count = 2 if is_redundant else 1
        self.sender_count = 2 if context.has_kills else self._active_count
        self._called_hosts: set[str] = set()
        self._source_port = FIRST_SOURCE_PORT

    @abstractmethod
    def make_sender_command(self, host: str, source_port: int) -> list[str]: ...

    @abstractmethod
    def make_receiver_command(self, host: str) -> list[str]: ...

    def start_sender(self, host: str) -> Process:
        self._source_port += 1
        start_source(self.context.sandbox, self.context.servers, self.context.start_s, self._source_port)
        command = self.make_sender_command(host, self._source_port)
        return self.context.sandbox.start_process(self.context.servers, command)

    def start_viewer(self, hosts: list[str]) -> None:
        for host in set(hosts[:self._active_count]) - self._called_hosts:
            self._called_hosts.add(host)
            self.context.sandbox.start_process(self.context.viewer, self.make_receiver_command(host))

    def fail_over(self, hosts: list[str]) -> None:
        self.start_viewer(hosts)


class Srt(PacketSystem):
    def _make_url(self, host: str, mode: str) -> str:
        latency_ms = round(self.context.live_delay_s * 1000)
        # The default idle timeout of 5 s would add a reconnection to each longer outage.
        timeouts = "conntimeo=10000&peeridletimeo=60000"
        return f"srt://{host}:{PORT}?mode={mode}&latency={latency_ms}&{timeouts}&{self.parameters}"

    def make_sender_command(self, host: str, source_port: int) -> list[str]:
        return ["srt-live-transmit", "-q", f"udp://127.0.0.1:{source_port}",
                self._make_url(host, f"listener&adapter={host}")]

    def make_receiver_command(self, host: str) -> list[str]:
        return ["srt-live-transmit", "-q", self._make_url(host, "caller"), DISCARD_URL]


class Rist(PacketSystem):
    """`parameters` may contain {rtt}, {half_rtt} and {third_rtt}: an operator can tune RIST to a known link."""

    def _make_url(self, host: str) -> str:
        rtt_ms = self.context.rtt_ms
        parameters = self.parameters.format(rtt=round(rtt_ms), half_rtt=round(rtt_ms / 2), third_rtt=round(rtt_ms / 3))
        return f"rist://{host}:{PORT}?buffer={round(self.context.live_delay_s * 1000)}&{parameters}"

    def make_sender_command(self, host: str, source_port: int) -> list[str]:
        return ["ristsender", "-v", "3", "-S", "0", "-i", f"udp://@127.0.0.1:{source_port}",
                "-o", self._make_url("@" + host)]

    def make_receiver_command(self, host: str) -> list[str]:
        return ["ristreceiver", "-v", "3", "-S", "0", "-i", self._make_url(host), "-o", DISCARD_URL]


class Http(System):
    def __init__(self, context: Context, connection_count: int, block_chunk_count: int) -> None:
        super().__init__(context)
        self._connection_count = connection_count
        self._block_chunk_count = block_chunk_count
        context.servers.set_parameters("net.ipv4.tcp_congestion_control=bbr", "net.ipv4.tcp_slow_start_after_idle=0",
                                       "net.ipv4.tcp_thin_linear_timeouts=1",
                                       "net.ipv4.tcp_wmem=4096 4194304 16777216")
        context.viewer.set_parameters("net.ipv4.tcp_rmem=4096 4194304 16777216")
        command = make_tool_command("http_receiver", port=PORT, connections=connection_count)
        self._receiver = context.sandbox.start_process(context.viewer, command, stdin=subprocess.PIPE,
                                                       stdout=context.scorer.popen.stdin)

    def start_sender(self, host: str) -> Process:
        command = make_tool_command("http_origin", host=host, port=PORT, start_s=self.context.start_s,
                                    block_chunks=self._block_chunk_count, connections=self._connection_count,
                                    live_delay_s=self.context.live_delay_s)
        return self.context.sandbox.start_process(self.context.servers, command)

    def start_viewer(self, hosts: list[str]) -> None:
        assert self._receiver.popen.stdin is not None
        self._receiver.popen.stdin.write("".join(host + "\n" for host in hosts).encode())

    def fail_over(self, hosts: list[str]) -> None:
        self.start_viewer(hosts[-1:])


class Braidcast(System):
    sender_count = SEEDER_COUNT

    def __init__(self, context: Context, executable: Path, watch_arguments: list[str]) -> None:
        super().__init__(context)
        self._pool = Pool(context.sandbox, context.servers, executable, "127.0.0.1", context.start_s)
        self._watch_arguments = watch_arguments

    def start_sender(self, host: str) -> Process:
        return self._pool.start_seeder(host)

    def start_viewer(self, hosts: list[str]) -> None:
        options = format_options(output="-", live_delay_ms=round(self.context.live_delay_s * 1000))
        self._pool.start_viewer(self.context.viewer, "watch", options + self._watch_arguments,
                                stdout=self.context.scorer.popen.stdin)

    def fail_over(self, hosts: list[str]) -> None:
        """The viewer gets no help: it must detect the failure itself."""
