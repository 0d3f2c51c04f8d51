"""The network namespaces, processes and files of one run, all removed when it ends."""

import json
import os
import signal
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

# Keeps other work on the machine from delaying the measured processes.
NICENESS = -15
NAMESPACE_PREFIX = os.environ.get("BRAIDCAST_NAMESPACE_PREFIX", "braidcast")

abort_event = threading.Event()

Stream = IO[bytes] | int | None


class BenchmarkError(Exception):
    """A run cannot produce a valid result."""


def sleep_until(time_s: float) -> None:
    """Sleeps until `time_s` of the monotonic clock. Raises BenchmarkError if a signal ends the benchmark."""
    if abort_event.wait(max(0.0, time_s - time.monotonic())):
        raise BenchmarkError("interrupted by a signal")


def sleep_for(duration_s: float) -> None:
    sleep_until(time.monotonic() + duration_s)


def format_options(**options: object) -> list[str]:
    """Converts keyword arguments to command line options. A Boolean value selects a flag."""
    words = []
    for name, value in options.items():
        if value is not False and value is not None:
            words += ["--" + name.replace("_", "-")] + ([] if value is True else [str(value)])
    return words


def run_command(*command: object, input_text: str = "") -> str:
    words = [str(word) for word in command]
    result = subprocess.run(words, input=input_text, capture_output=True, text=True, start_new_session=True)
    if result.returncode != 0:
        raise BenchmarkError(f"`{' '.join(words)}` exited with status {result.returncode}: {result.stderr}")
    return result.stdout


@dataclass(frozen=True)
class Namespace:
    name: str

    def configure_network(self, *ip_commands: str) -> None:
        run_command("ip", "-n", self.name, "-batch", "-", input_text="\n".join(ip_commands) + "\n")

    def run_command(self, *command: object, input_text: str = "") -> str:
        return run_command("ip", "netns", "exec", self.name, *command, input_text=input_text)

    def set_parameters(self, *assignments: str) -> None:
        self.run_command("sysctl", "-w", *assignments)


@dataclass
class Process:
    popen: subprocess.Popen[bytes]
    name: str
    output_path: Path
    log_path: Path
    max_exit_status: int = 0
    is_killed: bool = False

    def kill(self) -> None:
        """Kills the process and its children."""
        self.is_killed = True
        if self.popen.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self.popen.pid, signal.SIGKILL)
            self.popen.wait()

    def check_status(self) -> None:
        if not 0 <= (self.popen.poll() or 0) <= self.max_exit_status and not self.is_killed:
            log_tail = self.log_path.read_text(errors="replace")[-2000:]
            raise BenchmarkError(f"{self.name} exited with status {self.popen.returncode}:\n{log_tail}")

    def wait_for_exit(self, timeout_s: float = 30) -> None:
        deadline_s = time.monotonic() + timeout_s
        while self.popen.poll() is None:
            if time.monotonic() > deadline_s:
                raise BenchmarkError(f"{self.name} did not exit within {timeout_s} s")
            sleep_for(0.05)
        self.check_status()

    def read_records(self) -> list[dict[str, Any]]:
        """Returns the complete JSON lines of the standard output so far."""
        return [json.loads(line) for line in self.output_path.read_text().split("\n")[:-1]]


class Sandbox(ExitStack):
    def __init__(self) -> None:
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="braidcast-bench-")))
        self.processes: list[Process] = []

    def create_namespace(self, role: str) -> Namespace:
        namespace = Namespace(f"{NAMESPACE_PREFIX}-{role}-{uuid.uuid4().hex[:12]}")
        run_command("ip", "netns", "add", namespace.name)
        self.callback(run_command, "ip", "netns", "delete", namespace.name)
        namespace.set_parameters("net.ipv6.conf.default.disable_ipv6=1")
        namespace.configure_network("link set lo up")
        return namespace

    def start_process(self, namespace: Namespace, command: Sequence[object], *, cores: Sequence[int] = (),
                      stdin: Stream = subprocess.DEVNULL, stdout: Stream = None,
                      descriptors: Sequence[int] = ()) -> Process:
        """Starts `command`, pinned to `cores` if given. Its output goes to a file unless `stdout` is given."""
        name = Path(str(command[0])).name
        output_path = self.directory / f"{len(self.processes)}-{name}.out"
        log_path = output_path.with_suffix(".log")
        prefix = ["nsenter", f"--net=/run/netns/{namespace.name}", "nice", f"-n{NICENESS}"]
        if cores:
            prefix += ["taskset", "-c", ",".join(map(str, cores))]
        with open(output_path, "wb") as output_file, open(log_path, "wb") as log_file:
            popen = subprocess.Popen([*prefix, *map(str, command)], stdin=stdin, stdout=stdout or output_file,
                                     stderr=log_file, pass_fds=descriptors, start_new_session=True, bufsize=0)
        process = Process(self.enter_context(popen), name, output_path, log_path)
        self.callback(process.kill)
        self.processes.append(process)
        return process

    def check_processes(self) -> None:
        """Raises BenchmarkError if a process has failed."""
        for process in self.processes:
            process.check_status()


def connect_veth(first: Namespace, first_address: str, second: Namespace, second_address: str,
                 queue_count: int = 1) -> None:
    """Joins two namespaces by devices named veth0, with MTU 1500. Each routes everything else to the other."""
    settings = f"mtu 1500 numtxqueues {queue_count} numrxqueues {queue_count}"
    first.configure_network(f"link add veth0 {settings} type veth peer name veth0 {settings} netns {second.name}")
    for namespace, address, peer in ((first, first_address, second_address), (second, second_address, first_address)):
        namespace.configure_network(f"address add {address}/24 dev veth0", "link set veth0 up",
                                    f"route add default via {peer} metric 10")
