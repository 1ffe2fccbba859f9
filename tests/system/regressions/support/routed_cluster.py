"""A cluster with one network namespace per node and per mount, for use inside a case of
harness.runner.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any, Sequence

from harness.network import create_host, get_namespace_path, set_dropped_links
from regressions.support.cluster import MASTERS, CommandResult, run_command, wait_until
from regressions.support.runner import BINARY, Context, list_descendants


class RoutedCluster:
    """The case's own network namespace routes between the hosts, so it can drop any pair's
    packets."""

    def __init__(
        self,
        context: Context,
        read_nodes: Sequence[str] = (),
        masters: Sequence[str] = MASTERS,
        **settings: str,
    ) -> None:
        self.context, self.directory = context, context.directory
        self.settings, self.names = {"log_size": "16MiB", **settings}, [*masters, *read_nodes]
        self.namespaces: dict[str, Any] = {}
        self.addresses: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.config_path = self.directory / "clients/admin/client.toml"

    def start_cluster(self) -> "RoutedCluster":
        lines = [f'{key} = "{value}"' for key, value in self.settings.items()]
        lines += ['data_directory = "data"', 'runtime_directory = "runtime"']
        for name in self.names:
            self.create_host(name)
            lines += [
                "[[nodes]]",
                f'name = "{name}"',
                f'role = "{name.partition("-")[0]}"',
                f'address = "{self.addresses[name]}:7400"',
                f'rack = "rack-{name}"',
            ]
        (self.directory / "cluster.toml").write_text("\n".join(lines))
        run_command(
            BINARY,
            "init",
            "--config",
            self.directory / "cluster.toml",
            "--output-directory",
            self.directory,
        )
        self.start_nodes(*self.names)
        self.wait_until_healthy()
        return self

    def create_host(self, name: str) -> None:
        subnet = f"10.0.{len(self.addresses)}"
        self.addresses[name] = f"{subnet}.2"
        self.namespaces[name] = get_namespace_path(create_host(subnet, name))

    def start_process(self, host: str, *arguments: Any) -> None:
        with open(self.directory / f"{host}.log", "ab") as log:
            self.processes[host] = subprocess.Popen(
                ["nsenter", f"--net={self.namespaces[host]}", *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def get_node_path(self, name: str, relative_path: str) -> Path:
        return self.directory / "nodes" / name / relative_path

    def read_log(self, host: str) -> str:
        return (self.directory / f"{host}.log").read_text(errors="replace")

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.start_process(
                name, BINARY, "serve", "--config", self.get_node_path(name, "node.toml")
            )

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)

    def kill_nodes(self, *names: str) -> None:
        self.signal_nodes(signal.SIGKILL, *names)
        for name in names:
            self.processes[name].wait()

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.get_node_path(name, "data"))

    def drop_packets(self, pairs: Sequence[tuple[str, str]] = ()) -> None:
        """Drops the packets of each (source host, destination host) in `pairs`, and no others."""
        set_dropped_links((self.addresses[a], self.addresses[b]) for a, b in pairs)

    def list_crossing_pairs(
        self, hosts: Sequence[str], other_hosts: Sequence[str] = ()
    ) -> list[tuple[str, str]]:
        other_hosts = [host for host in other_hosts or self.addresses if host not in hosts]
        return [
            pair
            for host in hosts
            for other in other_hosts
            for pair in ((host, other), (other, host))
        ]

    def run_client(self, *arguments: Any, **options: Any) -> CommandResult:
        return run_command(
            BINARY,
            *arguments,
            env={**os.environ, "QUORUMFS_CONFIG": str(self.config_path)},
            **options,
        )

    def get_status(self) -> Any:
        with contextlib.suppress(ValueError):
            return json.loads(self.run_client("status", "--json", check=False).stdout)
        return {"nodes": []}

    def wait_until_healthy(self, timeout: int = 60) -> None:
        self.run_client("status", "--wait", f"{timeout}s", timeout=timeout + 30)

    def mount_node(
        self,
        host: str,
        node: str,
        *options: Any,
        prefix: Sequence[Any] = (),
        config_path: Path | None = None,
    ) -> Path:
        self.create_host(host)
        mount_point = self.directory / host
        mount_point.mkdir()
        self.start_process(
            host,
            *prefix,
            BINARY,
            "mount",
            "--config",
            config_path or self.config_path,
            "--foreground",
            "--node",
            node,
            *options,
            mount_point,
        )
        wait_until(
            lambda: f" {mount_point} " in Path("/proc/self/mounts").read_text(),
            f"{mount_point} is mounted",
        )
        return mount_point

    def find_mount_process(self, host: str, command_name: str = "quorumfs") -> int | None:
        """Returns the PID of the daemon or, with "qfs-supervisor", of the supervisor of the
        mount on `host`."""
        for pid in list_descendants(self.context.supervisor_pid):
            with contextlib.suppress(OSError):
                arguments = Path(f"/proc/{pid}/cmdline").read_bytes().replace(b"\0", b" ").split()
                if (
                    bytes(self.directory / host) in arguments
                    and Path(f"/proc/{pid}/comm").read_text().strip() == command_name
                ):
                    return pid
        return None
