"""An access link for each viewer that uses the kernel's TCP. `load` emulates the same links itself for UDP."""

from dataclasses import asdict, dataclass

from fanout.testbed import Testbed
from harness.link import DEVICE_QUEUE_LENGTH
from harness.sandbox import Namespace
from harness.stream import make_tool_command

# CUBIC delivers nothing at the match's losses. With the default tcp_tso_rtt_log, BBR sends a message and sets a timer
# for each millisecond of data. This value allows 64 kB per message, as Braidcast's bursts have.
SERVER_PARAMETERS = ["net.ipv4.tcp_congestion_control=bbr", "net.ipv4.tcp_tso_rtt_log=31"]


@dataclass(frozen=True)
class LinkRange:
    """Options of link_emulator. Each link draws a value between an option and its `max_` counterpart."""

    downlink_mbps: float
    rtt_ms: float
    max_downlink_mbps: float = 0
    max_rtt_ms: float = 0
    max_loss_percent: float = 0
    jitter_ms: float = 0


# As CLEAN_ARGUMENTS and MATCH_ARGUMENTS, whose round trip of each path is included at its mean.
CLEAN_LINKS = LinkRange(downlink_mbps=50, rtt_ms=40)
MATCH_LINKS = LinkRange(downlink_mbps=12, max_downlink_mbps=100, rtt_ms=30, max_rtt_ms=290, max_loss_percent=10,
                        jitter_ms=10)


def start_access_links(testbed: Testbed, links: LinkRange) -> dict[int, tuple[Namespace, str]]:
    """Returns a namespace for each client core, and the first of its addresses, each of which has its own link.

    The client namespace becomes the router between the server and these links.
    """
    testbed.server.set_parameters(*SERVER_PARAMETERS, *testbed.arguments.tcp_parameters)
    testbed.client.set_parameters("net.ipv4.ip_forward=1")
    networks = {}
    for index, core in enumerate(testbed.client_cores, 1):
        namespace = testbed.create_namespace("viewers")
        device, subnet = f"tun{index}", f"10.{index}.0.0/16"
        for side, route in ((testbed.client, subnet), (namespace, "default")):
            side.configure_network(f"tuntap add {device} mode tun",
                                   f"link set {device} up txqueuelen {DEVICE_QUEUE_LENGTH}",
                                   f"route add {route} dev {device}")
        namespace.configure_network(f"address add 10.{index}.0.1/16 dev lo")
        command = make_tool_command("link_emulator", server_namespace=testbed.client.name, device=device, seed=index,
                                    viewer_namespace=namespace.name, link_per_address=True, **asdict(links))
        testbed.link_emulators.append(testbed.start_process(testbed.client, command, cores=[core]))
        networks[core] = namespace, f"10.{index}.0.1"
    return networks
