"""A cluster whose nodes and clients have their own network namespaces, joined by a router.

The namespaces are anonymous and have no link to the machine's network. The test itself runs in the
router's namespace, from which it reaches every node during any partition.
"""

import contextlib
import ctypes
import itertools
import json
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

from harness.cluster import Cluster
from harness.command import BINARY, run_command
from harness.isolation import CLONE_NEWNET, LIBC

MASTERS = [f"master-{number}" for number in range(1, 6)]
NODES = [*MASTERS, "slave-1", "cache-1"]


def get_client_host(node: str) -> str:
    """Returns the host of the clients that prefer `node`."""
    return f"client-{node}"


SUBNETS = {
    host: f"10.0.{index}" for index, host in enumerate([*NODES, *map(get_client_host, NODES)])
}
SPARE_HOST = get_client_host("cache-1")


def open_current_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def enter_namespace(descriptor: int | None) -> Iterator[None]:
    """Moves this thread, and so its new children, to a namespace. None creates one."""
    original = open_current_namespace()
    try:
        status = LIBC.unshare(CLONE_NEWNET) if descriptor is None else LIBC.setns(descriptor, 0)
        if status != 0:
            raise OSError(ctypes.get_errno(), "cannot enter a network namespace")
        yield
    finally:
        LIBC.setns(original, 0)
        os.close(original)


def create_host(subnet: str, interface: str) -> int:
    """Returns the namespace of a new host at `subnet`.2. The current namespace is its router."""
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    with enter_namespace(None):
        namespace = open_current_namespace()
    run_ip_commands(
        f"link add {interface} type veth peer name eth0 netns {get_namespace_path(namespace)}",
        f"address add {subnet}.1/24 dev {interface}",
        f"link set {interface} up",
    )
    with enter_namespace(namespace):
        run_ip_commands(
            f"address add {subnet}.2/24 dev eth0",
            "link set lo up",
            "link set eth0 up",
            f"route add default via {subnet}.1",
        )
    return namespace


def get_namespace_path(descriptor: int) -> str:
    return f"/proc/{os.getpid()}/fd/{descriptor}"


def set_dropped_links(links: Iterable[tuple[str, str]]) -> None:
    """Atomically replaces the set of (source, destination) addresses whose packets are lost."""
    commands = [
        "add table ip faults",
        "add chain ip faults forward { type filter hook forward priority 0; }",
        "flush chain ip faults forward",
    ]
    for source, destination in links:
        commands.append(f"add rule ip faults forward ip saddr {source} ip daddr {destination} drop")
    run_command("nft", "; ".join(commands))


class RoutedCluster(Cluster):
    """Five masters, a slave and a cache. Use it inside `enter_namespace(None)`, the router."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.namespaces: dict[str, int] = {}

    def deploy_nodes(self, **settings: str | int) -> None:
        """Creates the hosts, runs `init` with `settings` and waits until all nodes serve."""
        for host, subnet in SUBNETS.items():
            self.namespaces[host] = create_host(subnet, self._get_interface(host))
        lines = [f'{key} = "{value}"' for key, value in settings.items()]
        lines += ['data_directory = "data"', 'runtime_directory = "runtime/counter"']
        for index, name in enumerate(NODES):
            lines += ["[[nodes]]", f'name = "{name}"', f'role = "{name.partition("-")[0]}"']
            lines += [f'address = "{SUBNETS[name]}.2:7400"', f'rack = "rack-{index % 3 + 1}"']
        self.initialize_from_config("\n".join(lines))
        for name in NODES:
            self.start_node(name)
        self.wait_until_serving()

    def start_node(self, name: str) -> None:
        with enter_namespace(self.namespaces[name]):
            super().start_node(name)

    def enter_client_host(self, node: str | None) -> contextlib.AbstractContextManager[None]:
        if node is None:
            return contextlib.nullcontext()
        return enter_namespace(self.namespaces[get_client_host(node)])

    def drop_packets(self, links: Iterable[tuple[str, str]]) -> None:
        """Drops the packets of each (source host, destination host) in `links`, and no others."""
        set_dropped_links((f"{SUBNETS[a]}.2", f"{SUBNETS[b]}.2") for a, b in links)

    def isolate_nodes(self, *names: str, includes_clients: bool = False) -> None:
        """Partitions `names`, optionally with the clients that prefer them, from all others."""
        side = {*names, *(map(get_client_host, names) if includes_clients else ())}
        links = itertools.permutations(SUBNETS, 2)
        self.drop_packets((a, b) for a, b in links if (a in side) != (b in side))

    def limit_inbound_rate(self, host: str, rate: str) -> None:
        """`rate` is in the notation of tc, such as "20mbit"."""
        shaping = ["tbf", "rate", rate, "burst", "64kb", "latency", "100ms"]
        run_command("tc", "qdisc", "add", "dev", self._get_interface(host), "root", *shaping)

    def remove_rate_limit(self, host: str) -> None:
        run_command("tc", "qdisc", "delete", "dev", self._get_interface(host), "root")

    def count_inbound_bytes(self, host: str) -> int:
        """Counts from the call of limit_inbound_rate."""
        output = run_command("tc", "-s", "-j", "qdisc", "show", "dev", self._get_interface(host))
        return int(json.loads(output.stdout)[0]["bytes"])

    def heal_network(self) -> None:
        self.drop_packets([])

    def close(self) -> None:
        try:
            super().close()
        finally:
            for descriptor in self.namespaces.values():
                os.close(descriptor)

    def _get_interface(self, host: str) -> str:
        return f"veth{list(SUBNETS).index(host)}"


@contextlib.contextmanager
def run_twin(cluster: RoutedCluster, name: str, copies_data: bool) -> Iterator[None]:
    """Runs a second process with the credential and the address of `name` on SPARE_HOST."""
    directory = cluster.directory / "twin"
    ignored = shutil.ignore_patterns("runtime", *([] if copies_data else ["data"]))
    shutil.copytree(cluster.directory / "nodes" / name, directory, ignore=ignored)
    with enter_namespace(cluster.namespaces[SPARE_HOST]), (directory / "log").open("w") as log:
        run_ip_commands(f"address add {SUBNETS[name]}.2/32 dev lo")
        twin = subprocess.Popen([BINARY, "serve", "--config", directory / "node.toml"], stderr=log)
    try:
        yield
    finally:
        twin.kill()
        twin.wait()
        print((directory / "log").read_text())


def run_ip_commands(*commands: str) -> None:
    for command in commands:
        run_command("ip", *command.split())
