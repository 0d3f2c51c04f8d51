"""Addresses and host names that change, the packaged seed.toml, and SIGHUP."""
import os
import pty
import signal

from namespaces import Machine
from processes import BRAIDCAST, REPOSITORY, allocate_address
from streams import assert_consistent_output


def test_roles_follow_a_renumbered_network_and_outlast_sighup(deployment, long_sample_path, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("127.0.0.1 localhost\n192.0.2.1 origin\n")
    origin = Machine(deployment, hosts_path)
    remote = Machine(deployment, hosts_path, neighbor=origin)
    origin.configure_network("address add 192.0.2.1/24 dev eth0")
    remote.configure_network("address add 192.0.2.2/24 dev eth0")
    seed = ["seed", "--key", deployment.seeder_key_path, "--config", REPOSITORY / "packaging/examples/seed.toml"]
    local_seeders = [origin.start_role(*seed, "--listen", f"[::]:{port}", "--metrics", f"127.0.0.1:{port}")
                     for port in (7100, 7101)]
    remote_seeders = [remote.start_role(*seed, "--publisher", "origin:7000", "--listen", address, "--metrics", address)
                      for address in ("0.0.0.0:7100", "[::]:7101")]
    publisher = origin.start_role("publish", "--key", deployment.publisher_key_path, "--listen", "[::]:7000",
                                  "--input", long_sample_path)
    viewer = remote.start_role("watch", "--token-file", deployment.token_path, "--seeders", "origin:7100", "--output",
                               deployment.make_path_prefix("watch").with_suffix(".ts"))
    viewer.wait_for_events("played")
    for seeder in local_seeders:
        seeder.wait_for_log(r"registered with the publisher at 127.0.0.1:7000 as 192.0.2.1:")

    expected_logs = {publisher: "warning: ignoring SIGHUP", viewer: "info: the seeders have accepted the token"}
    for process in publisher, viewer, *local_seeders:
        process.send_signal(signal.SIGHUP)
        process.wait_for_log(expected_logs.get(process, "info: reloaded"))

    # Publication needs three holders, so it continues only if a remote seeder registers again.
    remote.configure_network("address delete 192.0.2.2/24 dev eth0", "address add 192.0.2.12/24 dev eth0")
    publisher.wait_for_events("published", 2)
    for seeder in remote_seeders:
        seeder.wait_for_log("registered with the publisher at 192.0.2.1:7000 as 192.0.2.12:")
        seeder.wait_for_events("stored")

    for machine, old_host, new_host in (origin, "192.0.2.1", "192.0.2.21"), (remote, "192.0.2.12", "192.0.2.22"):
        machine.configure_network(f"address delete {old_host}/24 dev eth0", f"address add {new_host}/24 dev eth0")
    hosts_path.write_text("127.0.0.1 localhost\n192.0.2.21 origin\n")
    for seeder in remote_seeders:
        seeder.wait_for_log("registered with the publisher at 192.0.2.21:7000 as 192.0.2.22:")
    for seeder in local_seeders:
        seeder.wait_for_log("advertising 192.0.2.21:")
    viewer.wait_for_events("played", 5)
    for process in viewer, publisher:
        process.terminate()
        assert process.wait(30) == 0
    assert_consistent_output(viewer, [publisher])


def test_a_role_shuts_down_when_its_terminal_closes(deployment):
    controller, terminal = pty.openpty()
    seeder = deployment.start_process("seed", [
        "setsid", "--ctty", BRAIDCAST, "seed", "--key", deployment.seeder_key_path, "--listen", allocate_address(),
        "--publisher", deployment.publisher_address, "--upload-cap-mbps", 100], stdin=terminal, stderr=terminal)
    os.close(terminal)
    with open(controller) as output:
        assert any("is unreachable" in line for line in output)
    assert seeder.wait(30) == 0
