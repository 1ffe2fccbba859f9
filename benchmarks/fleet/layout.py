"""The machines of a run, and the deployment that they share."""

import dataclasses
import json
import secrets
from collections.abc import Sequence
from pathlib import Path

from harness.command import run_quorumfs

COORDINATOR_PORT = 7399
FIRST_NODE_PORT = 7400
HTTP_PORT_OFFSET = 1000
PROBE_PORT_OFFSET = 2000
MAX_SERVER_COUNT = HTTP_PORT_OFFSET
READ_NODES_PER_SLAVE = 10
# Nodes are assigned in this order, so the first site has two masters and a fifth of the read nodes.
MASTER_SITES = "aabbc"
READ_NODE_SITES = "abbcc"
DISCONNECTED_SITE = "a"


@dataclasses.dataclass(frozen=True)
class Host:
    role: str  # master, slave, cache or client
    index: int  # Among the hosts of its role.
    address: str
    site: str = ""
    node_port: int = 0  # 0 on a client.

    @property
    def name(self) -> str:
        return f"{self.role}-{self.index + 1}"

    @property
    def probe_port(self) -> int:
        return self.node_port + PROBE_PORT_OFFSET


@dataclasses.dataclass(frozen=True)
class Layout:
    directory: Path  # The output of `quorumfs init`.
    hosts: list[Host]

    def list_hosts(self, *roles: str) -> list[Host]:
        return [host for host in self.hosts if host.role in roles]

    def list_servers(self) -> list[Host]:
        return self.list_hosts("master", "slave", "cache")

    def get_coordinator(self) -> Host:
        return self.list_hosts("client")[0]

    def find_host(self, name_or_address: str) -> Host:
        matches = [host for host in self.hosts if name_or_address in (host.name, host.address)]
        if len(matches) != 1:
            raise ValueError(
                f"expected one machine with name or address={name_or_address} in "
                f"directory={self.directory}, found {len(matches)}"
            )
        return matches[0]


def assign_roles(
    masters: Sequence[str], read_nodes: Sequence[str], clients: Sequence[str]
) -> list[Host]:
    if len(masters) != len(MASTER_SITES):
        raise ValueError(f"expected {len(MASTER_SITES)} masters: master_count={len(masters)}")
    if len(masters) + len(read_nodes) > MAX_SERVER_COUNT:
        raise ValueError(f"expected at most {MAX_SERVER_COUNT} masters and read nodes")
    hosts = [
        Host("master", index, address, MASTER_SITES[index], FIRST_NODE_PORT + index)
        for index, address in enumerate(masters)
    ]
    slave_count = max(1, len(read_nodes) // READ_NODES_PER_SLAVE)
    for index, address in enumerate(read_nodes):
        role, role_index = (
            ("slave", index) if index < slave_count else ("cache", index - slave_count)
        )
        site = READ_NODE_SITES[index % len(READ_NODE_SITES)]
        hosts.append(Host(role, role_index, address, site, FIRST_NODE_PORT + len(hosts)))
    return hosts + [Host("client", index, address) for index, address in enumerate(clients)]


def create_layout(directory: Path, hosts: list[Host], settings: dict[str, str]) -> Layout:
    """`settings` are keys of cluster.toml that apply to every node."""
    layout = Layout(directory, hosts)
    directory.mkdir(parents=True)
    runtime_root = f"/dev/shm/quorumfs-fleet-{secrets.token_hex(4)}"
    lines = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
    for host in layout.list_servers():
        node_settings = {
            "name": host.name,
            "role": host.role,
            "rack": host.site,
            "address": f"{host.address}:{host.node_port}",
            "data_directory": "data",
            "runtime_directory": f"{runtime_root}/{host.name}",
        }
        lines += ["[[nodes]]", *(f'{key} = "{value}"' for key, value in node_settings.items())]
    config_path = directory / "cluster.toml"
    config_path.write_text("\n".join(lines))
    run_quorumfs("init", "--config", config_path, "--output-directory", directory)
    (directory / "hosts.json").write_text(json.dumps(list(map(dataclasses.asdict, hosts))))
    return layout


def load_layout(directory: Path) -> Layout:
    entries = json.loads((directory / "hosts.json").read_text())
    return Layout(directory, [Host(**entry) for entry in entries])
