#!/usr/bin/env python3
"""Runs `braidcast lab` on one core, makes its viewers short of CPU time, and prints the result as JSON.

Requires root. Run it in a network namespace of its own (unshare -n), so that the traffic counters are the run's.
"""
import argparse
import contextlib
import json
import multiprocessing
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

SCENARIO = """duration_s = {duration_s}
seeders = [{{name = "edge", count = 6, upload_cap_mbps = {cap_mbps}, rtt_ms = [0, 10]}}]
[[viewers]]
name = "home"
count = {viewer_count}
join_s = [0, 6]
downlink_mbps = [12, 100]
loss_percent = [0, 10]
rtt_ms = [20, 290]
"""
# What a software network cost on the virtual machines of journal/where-the-time-goes.md.
NETWORK_SECONDS_PER_BYTE, NETWORK_SECONDS_PER_DATAGRAM, NETWORK_IDLE_CORES = 2.8e-9, 70e-6, 0.2
SHORTAGE_START_S, RECOVERY_DURATION_S, USAGE_WINDOW_S = 12, 8, 3


def read_traffic() -> tuple[int, int]:
    """Returns the bytes on the loopback interface, and the sent UDP messages."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    row = next(line.split() for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
    return int(row[1]), int(values[names.index("OutDatagrams")])


def read_cpu_time_s(process_id: int) -> float:
    return int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


def find_viewer_process(lab_id: int) -> int:
    children = Path(f"/proc/{lab_id}/task/{lab_id}/children").read_text().split()
    return next(int(child) for child in children if Path(f"/proc/{child}/comm").read_text() == "braidcast-load\n")


def charge_network_cost(core: int) -> None:
    """Takes the CPU time that a software network would need for the traffic, ahead of all other processes."""
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    previous_balance_s, debt_s = None, 0.0
    while True:
        time.sleep(0.002)
        byte_count, datagram_count = read_traffic()
        balance_s = (byte_count * NETWORK_SECONDS_PER_BYTE + datagram_count * NETWORK_SECONDS_PER_DATAGRAM
                     + time.monotonic() * NETWORK_IDLE_CORES - time.process_time())
        debt_s = min(debt_s + balance_s - (previous_balance_s or balance_s), 0.1)
        previous_balance_s, end_time = balance_s, time.monotonic() + debt_s
        while time.monotonic() < end_time:
            pass


@contextlib.contextmanager
def limit_cpu(process_id: int, core_count: float) -> Iterator[None]:
    """Uses the `cpu` controller of cgroup version 1, with its default period of 100 ms."""
    group = Path(f"/sys/fs/cgroup/cpu/braidcast-{os.getpid()}")
    group.mkdir()
    try:
        (group / "cpu.cfs_quota_us").write_text(str(round(core_count * 100_000)))
        (group / "cgroup.procs").write_text(str(process_id))
        yield
    finally:
        (group.parent / "cgroup.procs").write_text(str(process_id))
        group.rmdir()


def apply_shortage(options: argparse.Namespace, process_id: int, used_core_count: float) -> None:
    end_time = time.monotonic() + options.shortage_s
    with limit_cpu(process_id, used_core_count / options.overload) if options.overload else contextlib.nullcontext():
        while options.stop_ms and time.monotonic() < end_time:
            for signal_number, duration_ms in zip([signal.SIGSTOP, signal.SIGCONT], options.stop_ms):
                os.kill(process_id, signal_number)
                time.sleep(duration_ms / 1000)
        time.sleep(max(end_time - time.monotonic(), 0))


def run_lab(options: argparse.Namespace, directory: Path) -> dict[str, object]:
    scenario_path, report_path = directory / "scenario.toml", directory / "report.json"
    scenario_path.write_text(SCENARIO.format(duration_s=SHORTAGE_START_S + options.shortage_s + RECOVERY_DURATION_S,
                                             cap_mbps=max(100, options.viewers * 1.2), viewer_count=options.viewers))
    with subprocess.Popen(["taskset", "-c", str(options.core), options.program, "lab", scenario_path, "--seed",
                           options.seed, "--poll-interval-ms", "8", "--viewer-processes", "1", "--report", report_path],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as lab:
        time.sleep(1 + SHORTAGE_START_S - USAGE_WINDOW_S)  # The stream starts about 1 s after `lab`.
        process_id = find_viewer_process(lab.pid)
        start_cpu_time_s = read_cpu_time_s(process_id)
        time.sleep(USAGE_WINDOW_S)
        used_core_count = (read_cpu_time_s(process_id) - start_cpu_time_s) / USAGE_WINDOW_S
        start_datagram_count = read_traffic()[1]
        apply_shortage(options, process_id, used_core_count)
        datagram_rate = (read_traffic()[1] - start_datagram_count) / options.shortage_s / options.viewers
    report = json.loads(report_path.read_text())
    keys = ["skipped_segments", "viewer_segments", "unstarted_viewers", "violations", "overhead_ratio",
            "skips_by_second"]
    return {"viewer_cores_before": round(used_core_count, 3), "datagrams_per_viewer_s": round(datagram_rate, 1),
            "shortage_end_s": SHORTAGE_START_S + options.shortage_s, **{key: report[key] for key in keys}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the braidcast executable")
    parser.add_argument("--core", type=int, required=True)
    parser.add_argument("--viewers", type=int, default=200)
    parser.add_argument("--seed", default="1")
    parser.add_argument("--shortage-s", type=int, default=14)
    parser.add_argument("--overload", type=float, help="limit the viewers to their earlier CPU use over this factor")
    parser.add_argument("--stop-ms", type=int, nargs=2, metavar=("STOPPED", "RUNNING"), help="stop them periodically")
    parser.add_argument("--software-network", action="store_true", help="charge the core for all traffic, throughout")
    options = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if options.software_network:
        multiprocessing.Process(target=charge_network_cost, args=[options.core], daemon=True).start()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(run_lab(options, Path(directory))))


if __name__ == "__main__":
    main()
