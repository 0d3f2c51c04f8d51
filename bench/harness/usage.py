"""CPU time and memory, from /proc."""

import operator
import os
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.sandbox import Process

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def parse_cores(text: str) -> list[int]:
    """Parses a list such as "2,8-11"."""
    ranges = [[int(bound) for bound in item.split("-")] for item in text.split(",")]
    return [core for bounds in ranges for core in range(bounds[0], bounds[-1] + 1)]


def get_available_time_s(cores: Iterable[int]) -> float:
    """Returns the idle, I/O wait and stolen time of `cores`.

    A tickless kernel measures these exactly, while it only samples user, system and softirq time at each tick, which
    misses periodic work. Busy time is therefore computed as the remainder.
    """
    return sum_core_times_s(cores, (3, 4, 7))


def sum_core_times_s(cores: Iterable[int], column_indexes: Sequence[int]) -> float:
    counters = {line.split()[0]: line.split()[1:] for line in Path("/proc/stat").read_text().splitlines()}
    return sum(int(counters[f"cpu{core}"][index]) for core in cores for index in column_indexes) / TICKS_PER_S


def get_stolen_time_s(cores: Iterable[int]) -> float:
    return sum_core_times_s(cores, (7,))


def list_process_ids(process_id: int) -> list[int]:
    """Returns `process_id` and the IDs of its children, such as nginx's workers."""
    children = [int(path.parent.name) for path in Path("/proc").glob("[0-9]*/stat")
                if read_stat_fields(path)[1:2] == [str(process_id)]]
    return [process_id, *children]


def read_stat_fields(path: Path) -> list[str]:
    """Returns the fields that follow the command name, or none if the process has exited."""
    try:
        return path.read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def get_memory_size(processes: Iterable[Process], field: str = "VmRSS") -> int:
    """Returns the sum of a /proc/PID/status field, in bytes."""
    lines = "".join(Path(f"/proc/{process.popen.pid}/status").read_text() for process in processes).splitlines()
    return 1024 * sum(int(line.split()[1]) for line in lines if line.startswith(field + ":"))


def get_run_time_s(process: Process) -> float:
    """Returns the CPU time of the present threads, to the nanosecond."""
    paths = Path(f"/proc/{process.popen.pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


@dataclass(frozen=True)
class CpuUsage:
    """In units of one fully busy core."""

    core_load: float  # Everything on the cores: user, system, softirq and interrupt time, of any process.
    process_load: float  # The processes' own time, with the softirqs that ran during it.
    user_load: float


class CpuMeter:
    def __init__(self, processes: Iterable[Process], cores: Sequence[int] = ()) -> None:
        self._process_ids = [process_id for process in processes for process_id in list_process_ids(process.popen.pid)]
        self._cores = cores
        self._start = self._read_counters()

    def _read_counters(self) -> tuple[float, float, float, float]:
        stats = [read_stat_fields(Path(f"/proc/{process_id}/stat")) for process_id in self._process_ids]
        user_s, system_s = (sum(int(fields[index]) for fields in stats if fields) / TICKS_PER_S for index in (11, 12))
        return time.monotonic(), get_available_time_s(self._cores), user_s, system_s

    def get_usage(self) -> CpuUsage:
        """Returns the mean since construction."""
        elapsed_s, available_s, user_s, system_s = map(operator.sub, self._read_counters(), self._start)
        process_load = (user_s + system_s) / elapsed_s
        # Time that is stolen from a waking core also counts as idle, so the remainder can be too small.
        core_load = max(len(self._cores) - available_s / elapsed_s, process_load)
        return CpuUsage(core_load, process_load, user_s / elapsed_s)
