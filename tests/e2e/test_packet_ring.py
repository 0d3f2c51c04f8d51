"""`seed --packet-ring`, between two network namespaces."""
import json
import re

import pytest

from namespaces import Machine
from streams import assert_same_bytes


# A viewer prefers a seeder's advertised address, so it uses another only if that one, here 192.0.2.9, is unreachable.
@pytest.mark.parametrize("advertised_host", ["[2001:db8::1]", "192.0.2.9"])
def test_frames_reach_ipv4_and_ipv6_viewers_behind_a_gateway(deployment, sample_path, tmp_path, advertised_host):
    hosts_path = tmp_path / "hosts"
    hosts_path.touch()
    server = Machine(deployment, hosts_path)
    client = Machine(deployment, hosts_path, neighbor=server)
    # Without the offload, the kernel completes the checksums from the frames' headers, and the client verifies them.
    server.run_command("ethtool", "--offload", "eth0", "tx", "off")
    client.run_command("ethtool", "--offload", "eth0", "rx", "off")
    server.configure_network("address add 192.0.2.1/24 dev eth0", "address add 2001:db8::1/64 dev eth0 nodad",
                             "route add default via 192.0.2.2", "address add 192.0.2.9 dev lo")
    client.configure_network("address add 192.0.2.2/24 dev eth0", "address add 2001:db8::2/64 dev eth0 nodad",
                             "address add 198.51.100.1 dev lo", "route add 192.0.2.1 dev eth0 src 198.51.100.1",
                             "route add blackhole 192.0.2.9")
    for host, port in (advertised_host, 7100), ("192.0.2.1", 7101), ("192.0.2.1", 7102):
        server.start_role("seed", "--key", deployment.seeder_key_path, "--publisher", "127.0.0.1:7000", "--listen",
                          f"[::]:{port}", "--advertise", f"{host}:{port}", "--upload-cap-mbps", 100, "--packet-ring",
                          "eth0").wait_for_log("listening")
    viewers = [client.start_role("watch", "--token-file", deployment.token_path, "--seeders", f"{host}:7100",
                                 "--output", deployment.make_path_prefix("watch").with_suffix(".ts"))
               for host in ("192.0.2.1", "[2001:db8::1]")]
    publisher = server.start_role("publish", "--key", deployment.publisher_key_path, "--listen", "127.0.0.1:7000",
                                  "--input", sample_path)

    assert [process.wait(60) for process in (publisher, *viewers)] == [0, 0, 0]
    for viewer in viewers:
        assert_same_bytes(viewer.output_path, sample_path)
    sent, received = (dict(re.findall(r"(\w+) +(\d+)", machine.run_command("nstat", "-asz")))
                      for machine in (server, client))
    assert received["UdpInErrors"] == received["Udp6InErrors"] == received["IpInHdrErrors"] == "0"
    # The server's IP layer counts only what its sockets send. Traffic between its seeders counts in both directions.
    assert int(received["Ip6InOctets"]) > 100_000 + int(sent["Ip6OutOctets"]) - int(sent["Ip6InOctets"])
    assert int(received["IpExtInOctets"]) > 1_000_000 + int(sent["IpExtOutOctets"]) - int(sent["IpExtInOctets"])


def test_an_unknown_device_is_a_usage_error(deployment):
    seeder = deployment.start_seeder("--packet-ring", "absent0")
    assert seeder.wait(30) == 2
    assert '--packet-ring is "absent0"; expected the name of a network device' in seeder.read_log()


def test_frames_that_the_device_refused_are_not_sent_later(deployment, long_sample_path, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.touch()
    server = Machine(deployment, hosts_path)
    client = Machine(deployment, hosts_path, neighbor=server)
    server.configure_network("address add 192.0.2.1/24 dev eth0")
    client.configure_network("address add 192.0.2.2/24 dev eth0")
    for port in range(7100, 7103):
        server.start_role("seed", "--key", deployment.seeder_key_path, "--publisher", "127.0.0.1:7000", "--listen",
                          f"[::]:{port}", "--upload-cap-mbps", 100, "--packet-ring", "eth0")
    publisher = server.start_role("publish", "--key", deployment.publisher_key_path, "--listen", "127.0.0.1:7000",
                                  "--input", long_sample_path)
    access = ["--token-file", deployment.token_path, "--seeders", "192.0.2.1:7100"]
    viewer = client.start_role("watch", *access, "--output", "/dev/null")
    viewer.wait_for_events("played", 2)
    server.run_command("ip", "link", "set", "eth0", "down")
    viewer.kill()
    publisher.wait_for_events("published", 7)  # The viewer's connections expire.

    def read_received_size():
        return json.loads(client.run_command("ip", "-j", "-s", "link", "show", "eth0"))[0]["stats64"]["rx"]["bytes"]

    initial_size = read_received_size()
    server.run_command("ip", "link", "set", "eth0", "up")
    publisher.wait_for_events("published", 2)
    assert read_received_size() - initial_size < 10_000
