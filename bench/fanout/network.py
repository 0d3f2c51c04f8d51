"""Makes a veth pair cost the server cores what a network card would: neither the viewers' stack nor interrupts."""

import sys
import time
from collections.abc import Sequence
from pathlib import Path

from harness.sandbox import Namespace, Sandbox, run_command

INTERRUPT_INTERVAL_NS = 500_000
# Sends the frame in argv[2] on the device argv[1]. With PACKET_QDISC_BYPASS, the sending core selects the queue.
SEND_FRAME_SCRIPT = """
import socket, sys
sender = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
sender.setsockopt(263, 20, 1)
sender.sendto(bytes.fromhex(sys.argv[2]), (sys.argv[1], 0))
"""
# An unread packet socket makes the kernel copy a zero-copy message before tc clones it.
CAPTURE_SCRIPT = """
import signal, socket, sys
capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
capture.setsockopt(263, 23, 1)  # PACKET_IGNORE_OUTGOING
capture.bind((sys.argv[1], 3))  # ETH_P_ALL
signal.pause()
"""
RETAINED_MESSAGE_COUNT = 3000  # More than viewers leave unread.
EXPERIMENTAL_ETHERNET_HEADER = bytes(12) + b"\x88\xb5"


def send_frame(namespace: Namespace, device: str, core: int, value: int = 0) -> None:
    frame = EXPERIMENTAL_ETHERNET_HEADER + value.to_bytes(8, sys.byteorder).ljust(46, b"\0")
    namespace.run_command("taskset", "-c", core, sys.executable, "-c", SEND_FRAME_SCRIPT, device, frame.hex())


def set_device_attribute(namespace: Namespace, pattern: str, value: object) -> None:
    namespace.run_command("sh", "-c", f"tee /sys/class/net/{pattern}", input_text=str(value))


def attach_tc_program(sandbox: Sandbox, namespace: Namespace, name: str, device: str, direction: str,
                      **macros: int) -> None:
    """Compiles `name`.bpf.c of this directory, and attaches it."""
    program_path = sandbox.directory / f"{name}.o"
    run_command("clang", "-O2", "-target", "bpf", "-I", f"/usr/include/{run_command('gcc', '-dumpmachine').strip()}",
                *(f"-D{macro}={value}" for macro, value in macros.items()),
                "-c", Path(__file__).with_name(f"{name}.bpf.c"), "-o", program_path)
    namespace.run_command("tc", "qdisc", "replace", "dev", device, "clsact")
    namespace.run_command("tc", "filter", "add", "dev", device, direction, "bpf", "da", "obj", program_path, "sec",
                          "tc")


def poll_server_input(server: Namespace, client: Namespace, server_cores: Sequence[int]) -> None:
    """Each server core polls one receive queue on a timer, as with interrupt moderation."""
    # A veth queues to its peer's NAPI ring only if it has no TSO and the peer has GRO.
    client.run_command("ethtool", "-K", "veth0", "tso", "off")
    client.run_command("tc", "qdisc", "add", "dev", "veth0", "root", "mq" if len(server_cores) > 1 else "pfifo")
    server.run_command("ethtool", "-K", "veth0", "gro", "on")
    set_device_attribute(server, "veth0/gro_flush_timeout", INTERRUPT_INTERVAL_NS)
    set_device_attribute(server, "veth0/napi_defer_hard_irqs", 10**9)
    for core in server_cores:  # A queue's timer stays on the core that started it.
        send_frame(client, "veth0", core)


def connect_vxlan(server: Namespace, server_host: str, client: Namespace, client_host: str) -> None:
    """Routes the server's packets through two local VXLAN devices named vxlan0, which encapsulate nothing.

    A veth copies a packet ring's frames on the sending core. These devices pass the pages on, as to a network card.
    """
    client_address = "02:00:00:00:00:02"
    server.configure_network(
        "link add vxlan0 up type vxlan id 1 dstport 4789",
        f"link add vxlan0 netns {client.name} address {client_address} type vxlan id 2 dstport 4789 nolearning",
        f"route add {client_host} dev vxlan0 src {server_host}",
        f"neighbor add {client_host} lladdr {client_address} dev vxlan0")
    server.run_command("bridge", "fdb", "add", client_address, "dev", "vxlan0", "dst", "127.0.0.1", "vni", 2)
    client.configure_network(f"address add {client_host}/32 dev vxlan0", "link set vxlan0 up")


def poll_client_input(sandbox: Sandbox, client: Namespace, device: str, network_cores: Sequence[int],
                      timeout_s: float) -> None:
    """`network_cores` run the viewers' receive path. They poll for it until the sandbox ends, or for `timeout_s`."""
    mask = sum(1 << core for core in network_cores)
    words = (f"{mask >> shift & 0xFFFFFFFF:x}" for shift in reversed(range(0, mask.bit_length(), 32)))
    set_device_attribute(client, f"{device}/queues/rx-*/rps_cpus", ",".join(words))
    client.configure_network("link add poll0 up type veth peer name poll1", "link set poll1 up")
    sandbox.callback(client.configure_network, "link delete poll0")  # The namespace itself is destroyed later.
    attach_tc_program(sandbox, client, "poll_backlog", "poll1", "ingress")
    for core in network_cores:
        send_frame(client, "poll0", core, time.monotonic_ns() + round(timeout_s * 1e9))


def add_software_segmentation(server: Namespace) -> None:
    """The server cores also split a clone of each UDP message, for a device that discards the packets."""
    server.configure_network("link add sink0 up txqueuelen 1000 type ifb")
    server.run_command("ethtool", "-K", "sink0", "tx-udp-segmentation", "off")
    server.run_command("tc", "-batch", "-", input_text="qdisc add dev veth0 clsact\n"
                       "filter add dev veth0 egress protocol ip u32 match ip protocol 17 0xff "
                       "action mirred egress mirror dev sink0\n")


def retain_received_pages(sandbox: Sandbox, client: Namespace, device: str) -> None:
    """Makes the network cores free the pages of received messages, which the kernel would return to the server core.

    A zero-copy message is copied into pages of the receiver, which a server with a network card never sees. A queue
    that never drains holds a clone of each message, and drops that last reference when later messages displace it.
    """
    sandbox.start_process(client, [sys.executable, "-c", CAPTURE_SCRIPT, device])
    client.configure_network("link add hold0 up type ifb")
    client.run_command("tc", "-batch", "-", input_text=(
        "qdisc add dev hold0 root handle 1: tbf rate 8kbit burst 128k limit 1\n"
        f"qdisc add dev hold0 parent 1:1 pfifo_head_drop limit {RETAINED_MESSAGE_COUNT}\n"
        f"qdisc replace dev {device} clsact\n"
        f"filter add dev {device} ingress protocol ip u32 match u32 0 0 action mirred egress mirror dev hold0\n"))
