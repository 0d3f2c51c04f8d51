"""Faults, each recorded together with the loss of media that the promises permit for it."""

import contextlib
import math
import os
import signal
import time

from record import Interval, Partition, PermittedGap

SEGMENT_DURATION_S = 1.0
LIVE_DELAY_S = 4.0
# After a fault ends, delivery resumes within two segments. The first can start up to one segment later.
RESUMPTION_TIME_S = 3 * SEGMENT_DURATION_S
# The margin covers the jitter of the cuts in a constant-rate multiplex.
THREE_SEGMENTS_S = 3.3 * SEGMENT_DURATION_S


class FaultInjector:
    def __init__(self, deployment):
        self.deployment, self.record, self.generator = deployment, deployment.record, deployment.generator

    def sleep_for(self, duration_s):
        """Adds up to one segment, so that the next fault starts at a random phase."""
        time.sleep(duration_s + self.generator.uniform(0, SEGMENT_DURATION_S))

    def log_fault(self, description, failed_names=()):
        self.record.timeline.append((time.time(), " ".join([description, *failed_names])))
        self.record_failure(failed_names)

    def record_failure(self, failed_names):
        seeders = tuple(name for name in failed_names if name in self.deployment.get_names("seed"))
        if seeders:
            self.record.sender_failures.append(Interval(seeders, time.time()))

    def find_active_publisher(self):
        """Returns the publisher whose events file was written last."""
        directory = self.deployment.directory
        while not (paths := [path for path in directory.glob("publisher*.events") if path.stat().st_size]):
            time.sleep(0.01)
        return max(paths, key=lambda path: path.stat().st_mtime).name.split(".")[0]

    @contextlib.contextmanager
    def record_interval(self, intervals, names):
        interval = Interval(tuple(names), time.time())
        intervals.append(interval)
        yield
        interval.end = time.time()

    @contextlib.contextmanager
    def permit_gap(self, viewer_names=None, max_duration_s=math.inf, is_exempt=True):
        """Permits the loss of media that is not yet played at the start, until RESUMPTION_TIME_S after the end."""
        start = time.time() - (LIVE_DELAY_S if viewer_names else 2 * SEGMENT_DURATION_S)
        yield
        names = viewer_names or self.deployment.get_names("watch") + self.deployment.get_names("origin")
        self.record.permitted_gaps.append(
            PermittedGap(tuple(names), start, time.time() + RESUMPTION_TIME_S, max_duration_s, is_exempt))

    def exempt_segments(self, start, end, viewer_names=None):
        """Exempts the segments whose ingest starts in this period from `recovery`."""
        self.record.permitted_gaps.append(
            PermittedGap(tuple(viewer_names or self.deployment.get_names("watch")), start, end))

    @contextlib.contextmanager
    def stop_nodes(self, names, signal_number):
        self.log_fault(signal_number.name, names)
        processes = [self.deployment.get_process(name) for name in names]
        for process in processes:
            if signal_number == signal.SIGKILL:
                process.run.end = time.time()
            process.run.expected_status = -signal.SIGKILL if signal_number == signal.SIGKILL else 0
            process.popen.send_signal(signal_number)
        while any(process.run.exit_status is None for process in processes):
            time.sleep(0.01)
        yield
        self.log_fault("restart " + " ".join(names))
        for name in names:
            self.deployment.start_process(name)

    def kill_nodes(self, names):
        return self.stop_nodes(names, signal.SIGKILL)

    def terminate_nodes(self, names):
        return self.stop_nodes(names, signal.SIGTERM)

    @contextlib.contextmanager
    def pause_nodes(self, names):
        self.log_fault("SIGSTOP", names)
        with self.record_interval(self.record.unreachable, names):
            for name in names:
                os.killpg(self.deployment.get_process(name).popen.pid, signal.SIGSTOP)
            yield
            for name in names:
                os.killpg(self.deployment.get_process(name).popen.pid, signal.SIGCONT)
        self.log_fault("SIGCONT " + " ".join(names))

    @contextlib.contextmanager
    def partition_nodes(self, first_side, second_side=None):
        """The default `second_side` is all other nodes."""
        self.log_fault(f"partition {' '.join(first_side)} from {' '.join(second_side or ['all'])}")
        second_side = second_side or [name for name in self.deployment.network.names if name not in first_side]
        self.deployment.network.set_partition(first_side, second_side, True)
        # The period excludes the changes of the rules, so every datagram in it is certainly discarded.
        partition = Partition(tuple(first_side), time.time(), other_names=tuple(second_side))
        self.record.partitions.append(partition)
        yield
        partition.end = time.time()
        self.deployment.network.set_partition(first_side, second_side, False)
        self.log_fault("heal")

    @contextlib.contextmanager
    def isolate_nodes(self, names):
        self.record_failure(names)
        with self.record_interval(self.record.unreachable, names), self.partition_nodes(names):
            yield

    @contextlib.contextmanager
    def block_udp(self, names):
        self.log_fault("block the UDP of", names)
        self.deployment.network.set_udp_block(names, True)
        yield
        self.deployment.network.set_udp_block(names, False)
        self.log_fault("unblock UDP")

    @contextlib.contextmanager
    def split_servers(self, first_side, second_side):
        """Viewers reach both sides."""
        with self.record_interval(self.record.splits, self.deployment.get_names("watch")), \
                self.partition_nodes(first_side, second_side):
            yield

    @contextlib.contextmanager
    def lose_feeds(self, names, state="lost"):
        self.log_fault(f"{state} feed of", names)
        feeds = [self.deployment.feeds[name] for name in names]
        for feed in feeds:
            feed.state = state
        yield
        for feed in feeds:
            feed.state = "media"
        self.log_fault("restore the feed")

    def list_publisher_faults(self):
        return [self.kill_nodes, self.terminate_nodes, self.pause_nodes, self.isolate_nodes, self.lose_feeds]

    @contextlib.contextmanager
    def fail_active_publisher(self, fault):
        name = self.find_active_publisher()
        with self.record_interval(self.record.takeovers, [name]), fault([name]):
            yield

    @contextlib.contextmanager
    def stall_players(self, names):
        self.log_fault("stall the player of", names)
        with self.record_interval(self.record.stalled_players, names):
            for name in names:
                self.deployment.get_process(name).reading_event.clear()
            yield
            for name in names:
                self.deployment.get_process(name).reading_event.set()
        self.log_fault("resume the player")

    def change_links(self, names, **settings):
        self.log_fault(f"set {settings} on the links of", names)
        for name in names:
            self.deployment.network.change_link(name, **settings)
            self.record.link_changes.append((time.time(), name, self.deployment.network.home_links[name]))

    def change_address(self, name):
        self.log_fault("change the address of", [name])
        self.deployment.network.change_address(name)
