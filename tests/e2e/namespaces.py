"""Machines for tests that need their own addresses or host names: network and mount namespaces without privileges."""
import subprocess

import pytest

from processes import BRAIDCAST

UNSHARE = ["unshare", "--net", "--mount"]


class Machine:
    """Its /etc/hosts is `hosts_path`, and it has no name server. It ends with `deployment`."""

    def __init__(self, deployment, hosts_path, neighbor=None):
        """With a `neighbor`, a veth pair named eth0 connects the two."""
        self._deployment = deployment
        prefix = [*neighbor.prefix, *UNSHARE] if neighbor else [*UNSHARE, "--map-root-user"]
        if subprocess.run([*prefix, "true"]).returncode != 0:
            pytest.skip("user namespaces are not permitted")
        holder = deployment.start_process("namespace", [*prefix, "sh", "-c", "echo; exec sleep infinity"],
                                          stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.prefix = ["nsenter", "--target", str(holder.pid), "--user", "--net", "--mount", "--preserve-credentials"]
        switch_path = hosts_path.with_name("nsswitch.conf")
        switch_path.write_text("hosts: files\n")
        self.run_command("mount", "--bind", switch_path, "/etc/nsswitch.conf")
        self.run_command("mount", "--bind", hosts_path, "/etc/hosts")
        self.configure_network("link set lo up")
        if neighbor:
            neighbor.configure_network(f"link add eth0 up type veth peer name eth0 netns {holder.pid}")
            self.configure_network("link set eth0 up")

    def run_command(self, *arguments, **options):
        return subprocess.run([*self.prefix, *map(str, arguments)], check=True, text=True, stdout=subprocess.PIPE,
                              **options).stdout

    def configure_network(self, *commands):
        self.run_command("ip", "-batch", "-", input="\n".join(commands))

    def start_role(self, command, *arguments):
        events_path = self._deployment.make_path_prefix(command).with_suffix(".jsonl")
        return self._deployment.start_process(command, [*self.prefix, BRAIDCAST, command, "--events", events_path,
                                                        *arguments])
