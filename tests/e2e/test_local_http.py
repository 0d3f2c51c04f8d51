"""The addresses on which a viewer serves the decrypted stream."""
import os
from pathlib import Path

from processes import allocate_address, allocate_port, wait_until

TCP_LISTEN_STATE = "0A"
LOOPBACK_ADDRESS = "0100007F"  # As /proc/net/tcp writes 127.0.0.1.


def list_listening_addresses(process):
    sockets = {os.path.realpath(path).rpartition("/")[2] for path in Path(f"/proc/{process.pid}/fd").iterdir()}
    rows = [line.split() for name in ("tcp", "tcp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    return [row[1].split(":")[0] for row in rows if row[3] == TCP_LISTEN_STATE and f"socket:[{row[9]}]" in sockets]


def test_port_without_a_host_listens_on_loopback_only(deployment):
    viewer = deployment.start_viewer("--seeders", allocate_address(), "--http", f":{allocate_port()}")
    assert wait_until(lambda: list_listening_addresses(viewer), "a listening socket") == [LOOPBACK_ADDRESS]
