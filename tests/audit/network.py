"""A star of network namespaces. The calling process's namespace is the router, and must be a private one."""

import os
import pathlib
import subprocess
import time

from home_link import change_home_link, open_tun_device, start_home_link


def run_ip_commands(commands, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


class Network:
    """Node i has the subnet 172.28.i.0/24. The router has no route to anything else."""

    def __init__(self):
        self.names = []
        self.namespace_holders = {}
        self.host_numbers = {}
        self.home_links, self.home_link_processes = {}, {}
        run_ip_commands(["link set lo up"])
        pathlib.Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def add_node(self, name, home_link=None):
        self.names.append(name)
        holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.002)
        self.namespace_holders[name] = holder
        self.host_numbers[name] = 2
        subnet = self.get_subnet(name)
        if home_link:
            descriptors = [open_tun_device(name), open_tun_device("eth0")]
            run_ip_commands([f"link set dev eth0 netns {holder.pid}"])
        else:
            run_ip_commands([f"link add name {name} type veth peer name eth0 netns {holder.pid}"])
        run_ip_commands([f"address add {subnet}.1/24 dev {name}", f"link set dev {name} up"])
        run_ip_commands(["link set lo up", "link set eth0 up", f"address add {subnet}.2/24 dev eth0",
                         f"route add default via {subnet}.1"], self.get_command_prefix(name))
        if home_link:
            self.home_links[name], self.home_link_processes[name] = home_link, start_home_link(descriptors, home_link)

    def change_link(self, name, **settings):
        self.home_links[name] = self.home_links[name]._replace(**settings)
        change_home_link(self.home_link_processes[name], self.home_links[name])

    def get_subnet(self, name):
        return f"172.28.{self.names.index(name)}"

    def get_address(self, name):
        return f"{self.get_subnet(name)}.{self.host_numbers[name]}"

    def get_command_prefix(self, name):
        return ["nsenter", "--net", "--target", str(self.namespace_holders[name].pid)]

    def change_address(self, name):
        self.host_numbers[name] += 1
        run_ip_commands(["address flush dev eth0", f"address add {self.get_address(name)}/24 dev eth0",
                         f"route replace default via {self.get_subnet(name)}.1"], self.get_command_prefix(name))

    def set_udp_block(self, names, is_active):
        """Makes the router discard, or forward again, the UDP of these nodes."""
        run_ip_commands(f"rule {'add' if is_active else 'del'} {direction} {self.get_subnet(name)}.0/24 ipproto udp "
                        "blackhole" for name in names for direction in ("from", "to"))

    def set_partition(self, first_side, second_side, is_active):
        """Makes the router discard, or forward again, all packets between the sides. The feed is not affected."""
        pairs = [(first, second) for first in first_side for second in second_side]
        run_ip_commands(f"rule {'add' if is_active else 'del'} from {self.get_subnet(sender)}.0/24 "
                        f"to {self.get_subnet(receiver)}.0/24 blackhole"
                        for pair in pairs for sender, receiver in (pair, pair[::-1]))
