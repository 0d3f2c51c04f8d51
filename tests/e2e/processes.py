"""Starts and observes processes."""
import json
import os
import random
import re
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BRAIDCAST = Path(os.environ.get("BRAIDCAST", REPOSITORY / "build" / "braidcast")).resolve()
DEFAULT_TIMEOUT_S = 30
# No test holds this many ports. Further locks would raise the descriptors above 1,023, which select(2) rejects.
MAX_PORT_LOCK_COUNT = 512

_port_locks = []


def allocate_port():
    """Returns a free TCP and UDP port below the ephemeral range that no parallel test process holds."""
    while True:
        port = random.SystemRandom().randrange(20000, 32000)
        lock = socket.socket(socket.AF_UNIX)
        try:
            lock.bind(f"\0braidcast-test-port-{port}")
            for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM):
                with socket.socket(socket.AF_INET, kind) as probe:
                    probe.bind(("127.0.0.1", port))
        except OSError:
            lock.close()
            continue
        _port_locks.append(lock)
        if len(_port_locks) > MAX_PORT_LOCK_COUNT:
            _port_locks.pop(0).close()
        return port


def allocate_address(host="127.0.0.1"):
    return f"{host}:{allocate_port()}"


def wait_until(condition, description, timeout_s=DEFAULT_TIMEOUT_S):
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s; expected {description}"
        time.sleep(0.02)
    return result


def run_braidcast(*arguments, timeout_s=DEFAULT_TIMEOUT_S, **options):
    """Runs a command to its end and captures its output as text."""
    return subprocess.run([BRAIDCAST, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_s,
                          **options)


def find_child_ids(process_id):
    """Returns the IDs of the processes whose parent is `process_id`."""
    return [int(path.name) for path in Path("/proc").glob("[0-9]*") if read_process_state(path.name)[1] == process_id]


def is_process_running(process_id):
    return read_process_state(process_id)[0] not in "ZX"


def read_process_state(process_id):
    """Returns the state letter and the parent's ID, from proc(5). A process that is gone has state X."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return "X", 0
    return fields[0], int(fields[1])


def fetch_url(url, headers=None):
    """Returns the HTTP status and the body, or (None, "") if nothing listens."""
    request = urllib.request.Request(url, headers=headers or {})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as response:
            return response.status, response.read().decode(errors="replace")
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except (urllib.error.URLError, ConnectionError):
        return None, ""


def fetch_metrics(address):
    """Returns the value of each metric at a --metrics address."""
    status, text = fetch_url(f"http://{address}/metrics")
    assert status == 200, text
    type_lines = [line for line in text.splitlines() if line.startswith("# TYPE")]
    assert len(type_lines) == len(set(type_lines)), "the text format permits one TYPE line for each name"
    return {line.split()[0]: float(line.split()[1]) for line in text.splitlines() if not line.startswith("#")}


class Process(subprocess.Popen):
    """A process whose standard error goes to PREFIX.log. A role has its events in PREFIX.jsonl."""

    def __init__(self, arguments, path_prefix, **options):
        self.name = path_prefix.name
        self.log_path = path_prefix.with_suffix(".log")
        self.events_path = path_prefix.with_suffix(".jsonl")
        self.output_path = path_prefix.with_suffix(".ts")
        self.address = None
        with open(self.log_path, "ab") as log_file:
            defaults = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": log_file}
            super().__init__(list(map(str, arguments)), **(defaults | options))

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def read_events(self, *names):
        """Returns the complete events so far: those with one of `names`, or all."""
        lines = self.events_path.read_text().split("\n")[:-1] if self.events_path.exists() else []
        return [event for event in map(json.loads, lines) if not names or event["event"] in names]

    def read_memory_kib(self):
        return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{self.pid}/status").read_text())[1])

    def wait_for_log(self, pattern, timeout_s=DEFAULT_TIMEOUT_S):
        return wait_until(lambda: re.search(pattern, self.read_log()), f"{pattern!r} in the log of {self.name}",
                          timeout_s)

    def wait_for_events(self, name, count=1, timeout_s=DEFAULT_TIMEOUT_S):
        """Waits for `count` more events than there are now, and returns all events of that name."""
        expected_count = len(self.read_events(name)) + count
        wait_until(lambda: len(self.read_events(name)) >= expected_count,
                   f"{expected_count} {name} events from {self.name}", timeout_s)
        return self.read_events(name)
