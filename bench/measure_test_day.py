#!/usr/bin/python3
"""Runs one machine's share of test day and then udp_load.py, and samples the machine's counters every second.

It writes host-N.samples.xz beside the records, for summarize_test_day.py. See docs/test-day.md.
"""

import argparse
import contextlib
import json
import lzma
import os
import random
import socket
import struct
import subprocess
import sys
import time
import zlib
from collections import Counter
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).parent
PUBLISHER_MACHINE_COUNT = 2
FIRST_SAMPLE_S = -10
LOAD_START_S = 80  # `lab` ends at 66 s, and gives its workers up to 10 s more.
LOAD_DURATION_S = 12
PROBE_PORT = 8990
LOAD_PORT = 8991
PROBES_PER_SAMPLE = 4
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("qq")
PROBE = struct.Struct("!?dd")  # Whether it is a reply, the request's send time, and the time that the peer held it.
LAB_PROCESS_KINDS = {"braidcast": "supervisor", "braidcast-load": "viewers", "braidcast-seed": "seeders",
                     "braidcast-pub": "publisher"}
MS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")


class RoundTripProbe:
    """Measures the network's round trip from the kernel's receive times, so neither side has to wake up for it."""

    def __init__(self, own_host: str, peer_hosts: list[str]) -> None:
        self._addresses = [socket.gethostbyname(host) for host in peer_hosts]
        self._socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self._socket.bind((own_host, PROBE_PORT))
        self.round_trips: list[tuple[int, int]] = []  # The Unix second of the request, and milliseconds.

    def exchange_probes(self) -> None:
        with contextlib.suppress(BlockingIOError):
            for address in random.choices(self._addresses, k=PROBES_PER_SAMPLE):
                self._socket.sendto(PROBE.pack(False, time.time(), 0), (address, PROBE_PORT))
            while True:
                payload, ancillary, _, source = self._socket.recvmsg(PROBE.size, socket.CMSG_SPACE(TIMESPEC.size))
                seconds, nanoseconds = TIMESPEC.unpack(ancillary[0][2])
                receive_time = seconds + nanoseconds / 1e9
                is_reply, send_time, hold_s = PROBE.unpack(payload)
                if is_reply:
                    self.round_trips.append((int(send_time), round((receive_time - send_time - hold_s) * 1000)))
                else:
                    self._socket.sendto(PROBE.pack(True, send_time, time.time() - receive_time), source)


def read_machine_counters() -> dict[str, int]:
    """See proc(5)."""
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    names = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"
    counters = {f"{name}_ms": int(count) * MS_PER_TICK for name, count in zip(names, ticks)}
    udp_names, udp_counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                             if line.startswith("Udp:"))
    counters["udp_drops"] = int(udp_counts[udp_names.index("RcvbufErrors")])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.replace(":", " ").split()
        for name, index in {"rx_kb": 0, "rx_packets": 1, "tx_kb": 8, "tx_packets": 9, "tx_drops": 11}.items():
            counters[f"{interface}/{name}"] = int(fields[index]) // (1000 if name.endswith("kb") else 1)
    return counters


def read_process_counters(tunnel_name: str, load_id: int | None) -> dict[str, int]:
    """Returns user, system and run queue time by "KIND.PROCESS_ID/NAME"."""
    counters: dict[str, int] = {}
    for process_id in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            with open(f"/proc/{process_id}/stat", "rb", buffering=0) as file:
                name, _, fields = file.read(1024).decode(errors="replace").partition("(")[2].rpartition(")")
            if name == tunnel_name:
                kind = "tunnel"
            elif int(process_id) in (os.getpid(), load_id):
                kind = "load" if int(process_id) == load_id else "sampler"
            else:
                kind = LAB_PROCESS_KINDS.get(name, "other:" + name.partition("/")[0].replace(".", "_"))
            queue_ns = sum(int(Path(f"/proc/{process_id}/task/{task}/schedstat").read_bytes().split()[1])
                           for task in os.listdir(f"/proc/{process_id}/task"))
            user_ms, system_ms = (int(count) * MS_PER_TICK for count in fields.split()[11:13])
            prefix = f"{kind}.{process_id}"
            counters |= {f"{prefix}/user_ms": user_ms, f"{prefix}/system_ms": system_ms,
                         f"{prefix}/queue_ms": queue_ns // 1_000_000}
    return counters


def measure_reference_work_ms() -> float:
    """Returns the CPU time of a fixed computation, which compares the machines' processors."""
    data = bytes(random.Random(0).choices(range(16), k=300_000))
    durations = []
    for _ in range(5):
        start_s = time.process_time()
        zlib.compress(data)
        durations.append(time.process_time() - start_s)
    return round(min(durations) * 1000, 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tunnel-process", default="", metavar="NAME", help="the process of a user-space network")
    parser.add_argument("--load-mbps", type=float, default=800, help="the media rate of one machine's viewers")
    parser.add_argument("hosts", metavar="HOST,HOST,...")
    parser.add_argument("host_index", type=int)
    parser.add_argument("start_time_ms", type=int)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("lab_options", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    hosts = options.hosts.split(",")
    viewer_hosts = hosts[PUBLISHER_MACHINE_COUNT:]
    start_s = options.start_time_ms / 1000
    reference_work_ms = measure_reference_work_ms()
    probe = RoundTripProbe(hosts[options.host_index], viewer_hosts)

    launch_s = time.time() - start_s
    lab = subprocess.Popen([SCRIPT_DIRECTORY / "test_day.sh", "run", options.hosts, str(options.host_index),
                            str(options.start_time_ms), options.output_directory, *options.lab_options])
    load: subprocess.Popen[bytes] | None = None
    seconds = range(FIRST_SAMPLE_S, LOAD_START_S + LOAD_DURATION_S + 1)
    increments: dict[str, list[int]] = {}  # Of each counter, in the interval that ends at each of `seconds`.
    previous: Counter[str] = Counter()
    for index, second in enumerate(seconds):
        time.sleep(max(start_s + second - time.time(), 0))
        counters = {"elapsed_ms": round((time.time() - start_s) * 1000), **read_machine_counters(),
                    **read_process_counters(options.tunnel_process, load.pid if load else None)}
        for name, value in counters.items():
            increments.setdefault(name, [0] * len(seconds))[index] = value - previous[name] if index > 0 else 0
            previous[name] = value
        probe.exchange_probes()
        if second == LOAD_START_S - 3 and options.host_index >= PUBLISHER_MACHINE_COUNT:
            load = subprocess.Popen(
                [sys.executable, SCRIPT_DIRECTORY / "udp_load.py", f"--hosts={','.join(viewer_hosts)}",
                 f"--port={LOAD_PORT}", f"--rate-mbps={options.load_mbps}", f"--start-unix-s={start_s + LOAD_START_S}",
                 f"--duration-s={LOAD_DURATION_S}"], stdout=subprocess.PIPE)

    received_size = int(load.communicate()[0] or 0) if load else 0
    result = {"host_index": options.host_index, "core_count": os.cpu_count(), "reference_work_ms": reference_work_ms,
              "launch_s": launch_s, "first_sample_s": FIRST_SAMPLE_S, "load_start_s": LOAD_START_S,
              "load_mbps": options.load_mbps, "load_received_mbps": received_size * 8e-6 / LOAD_DURATION_S,
              "probes_per_sample": PROBES_PER_SAMPLE,
              "round_trips": [(second - int(start_s), rtt_ms) for second, rtt_ms in probe.round_trips],
              "increments": {name: values for name, values in increments.items() if any(values)}}
    options.output_directory.mkdir(parents=True, exist_ok=True)
    path = options.output_directory / f"host-{options.host_index}.samples.xz"
    path.write_bytes(lzma.compress(json.dumps(result, separators=(",", ":")).encode()))
    sys.exit(lab.wait())


if __name__ == "__main__":
    main()
