"""Runs one viewer of one system over one link."""

import itertools
import time
from collections.abc import Callable
from dataclasses import dataclass

from delivery.systems import Context, System
from harness.link import EmulatedLink, LinkClass
from harness.sandbox import Process, Sandbox, sleep_for, sleep_until
from harness.stream import SEGMENT_SIZE, read_segment_delays, start_scorer

VIEWER_HOST = "10.1.0.1"
SETUP_TIME_S = 4
WARMUP_SEGMENT_COUNT = 10
KILL_INTERVAL_S = 15.13  # Not whole seconds, so that kills fall on different positions in a segment.
FIRST_FAULT_S = 3.0  # After the warmup.
WATCHDOG_TIMEOUT_S = 0.2


@dataclass(frozen=True)
class Trial:
    system_type: type[System]
    create_system: Callable[[Context], System]
    link_class: LinkClass
    live_delay_s: float
    has_kills: bool
    segment_count: int
    seed: int


@dataclass(frozen=True)
class TrialResult:
    segment_delays_s: list[float | None]
    wire_ratio: float  # IP bytes sent toward the viewer, per media byte of the source.
    kill_count: int


class SenderSet:
    def __init__(self, system: System, link: EmulatedLink) -> None:
        self._system = system
        self._link = link
        self._unused_hosts = (f"10.0.{index // 250}.{index % 250 + 1}" for index in itertools.count())
        self.processes: dict[str, Process] = {}

    def add_sender(self) -> None:
        host = next(self._unused_hosts)
        self._system.context.servers.configure_network(f"address add {host}/32 dev tun0")
        self.processes[host] = self._system.start_sender(host)

    def replace_busiest_sender(self, kill_time_s: float) -> None:
        sleep_until(kill_time_s - 2)
        earlier_sizes = self._link.get_sent_sizes()
        sleep_until(kill_time_s)
        recent_sizes = self._link.get_sent_sizes() - earlier_sizes
        host = max(self.processes, key=lambda candidate: recent_sizes[candidate])
        # Without its address, the sender is silent like a crashed machine: no reset and no ICMP error reach the viewer.
        self._system.context.servers.configure_network(f"address delete {host}/32 dev tun0")
        watchdog_time_s = time.monotonic() + self._system.context.rtt_ms / 2000 + WATCHDOG_TIMEOUT_S
        self.processes.pop(host).kill()
        self.add_sender()
        sleep_until(watchdog_time_s)
        self._system.fail_over(list(self.processes))


def run_trial(trial: Trial) -> TrialResult:
    with Sandbox() as sandbox:
        servers, viewer = sandbox.create_namespace("servers"), sandbox.create_namespace("viewer")
        start_s = time.monotonic() + SETUP_TIME_S
        scorer = start_scorer(sandbox, viewer, start_s)
        assert scorer.popen.stdin is not None
        tap_descriptor = scorer.popen.stdin.fileno() if trial.system_type.is_scored_on_the_wire else None
        first_fault_time_s = start_s + WARMUP_SEGMENT_COUNT + FIRST_FAULT_S + trial.seed * 0.37 % 1
        link = EmulatedLink(sandbox, servers, viewer, trial.link_class, trial.seed, tap_descriptor, first_fault_time_s,
                            start_s)
        viewer.configure_network(f"address add {VIEWER_HOST}/32 dev tun0")
        system = trial.create_system(Context(sandbox, servers, viewer, scorer, start_s, trial.live_delay_s,
                                             trial.link_class.rtt_ms, trial.has_kills))
        senders = SenderSet(system, link)
        for _ in range(system.sender_count):
            senders.add_sender()
        sleep_for(1)
        system.start_viewer(list(senders.processes))

        segments = range(WARMUP_SEGMENT_COUNT, WARMUP_SEGMENT_COUNT + trial.segment_count)
        kill_count = int(trial.segment_count / KILL_INTERVAL_S + 0.5) if trial.has_kills else 0
        for index in range(kill_count):
            senders.replace_busiest_sender(first_fault_time_s + index * KILL_INTERVAL_S)
        sleep_until(start_s + segments.stop + trial.live_delay_s)
        sandbox.check_processes()
        send_rate = link.get_send_rate(start_s + segments.start, start_s + segments.stop)
        delays_s = read_segment_delays(scorer, segments)
    return TrialResult(delays_s, send_rate / SEGMENT_SIZE, kill_count)
