"""A bare UDP_SEGMENT loop on each server core."""

from collections.abc import Sequence

from fanout.testbed import CLIENT_HOST, Deployment, Testbed, create_deployment, split_viewers
from harness.stream import make_tool_command

FIRST_PORT = 10_000


def start_roofline(testbed: Testbed, viewer_count: int, burst_size: int, sender_arguments: Sequence[str]) -> Deployment:
    deployment = create_deployment(2)
    for core, viewers in split_viewers(viewer_count, testbed.client_cores):
        deployment.start_client_tool(testbed, core, "udp_sink", first_port=FIRST_PORT + viewers.start,
                                     viewers=len(viewers), gro=True)
    for core, viewers in split_viewers(viewer_count, testbed.server_cores):
        command = make_tool_command("udp_burst_sender", host=CLIENT_HOST, first_port=FIRST_PORT + viewers.start,
                                    viewers=len(viewers), burst_size=burst_size,
                                    zero_copy=testbed.arguments.backend == "zero-copy")
        deployment.servers.append(testbed.start_process(testbed.server, [*command, *sender_arguments], cores=[core]))
    return deployment
