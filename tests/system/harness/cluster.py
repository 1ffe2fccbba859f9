"""A local cluster, controlled through `quorumfs cluster` and signals."""

import contextlib
import dataclasses
import json
import os
import shutil
import signal
from pathlib import Path
from typing import Any, Protocol

from harness.command import BINARY, Argument, CommandResult, run_command, run_quorumfs
from harness.mount import Mount
from harness.polling import wait_until
from harness.process import has_exited, read_process_counter


@dataclasses.dataclass(frozen=True)
class NodeStatus:
    """One node in `quorumfs cluster status --json`."""

    name: str
    role: str
    rack: str
    pid: int | None
    data_directory: str
    runtime_directory: str
    http_address: str
    state: str
    state_reason: str
    is_sequencer: bool
    applied_txid: int
    root_digest: str
    data_complete: bool
    metrics: dict[str, float]

    @classmethod
    def from_json(cls, node: dict[str, Any]) -> "NodeStatus":
        return cls(**{field.name: node[field.name] for field in dataclasses.fields(cls)})


class Cluster:
    """Keeps its nodes in `directory`, and its mount points beside that."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "client.toml"
        self.mounts: list[Mount] = []

    def run_cluster_command(self, *arguments: Argument, check: bool = True) -> CommandResult:
        return run_quorumfs("cluster", *arguments, "--dir", self.directory, check=check)

    def run_client_command(
        self, *arguments: Argument, check: bool = True, timeout: float = 300
    ) -> CommandResult:
        """Runs `quorumfs ARGUMENTS` with the admin configuration."""
        environment = os.environ | {"QUORUMFS_CONFIG": str(self.config_path)}
        return run_command(BINARY, *arguments, check=check, timeout=timeout, env=environment)

    def initialize_from_config(self, config_text: str) -> None:
        """Runs `init`, for nodes that need other addresses than those of `cluster up`."""
        self.directory.mkdir()
        config_path = self.directory / "cluster.toml"
        config_path.write_text(config_text)
        run_quorumfs("init", "--config", config_path, "--output-directory", self.directory)
        for name in ("client.toml", "credential"):  # For the `cluster` commands, which run `serve`.
            (self.directory / name).symlink_to(f"clients/admin/{name}")

    def start_all_nodes(self, **options: str | int) -> None:
        """Returns when every node serves. `log_size="4MiB"` becomes `--log-size=4MiB`."""
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        self.run_cluster_command("up", *flags)

    def stop_all_nodes(self) -> None:
        self.run_cluster_command("down")

    def start_node(self, name: str) -> None:
        """Returns once the process runs; see wait_until_serving."""
        self.run_cluster_command("start", name)

    def recover_nodes(self, *names: str) -> None:
        """Starts all of `names`, then waits until they serve."""
        for name in names:
            self.start_node(name)
        self.wait_until_serving(*names)

    def stop_node(self, name: str) -> None:
        self.run_cluster_command("stop", name)

    def kill_nodes(self, *names: str) -> None:
        """Sends SIGKILL to all of `names`, then waits until they have exited."""
        pids = [self.get_pid(name) for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: all(map(has_exited, pids)), f"{names} have exited")

    def pause_node(self, name: str) -> None:
        os.kill(self.get_pid(name), signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        os.kill(self.get_pid(name), signal.SIGCONT)

    def get_pid(self, name: str) -> int:
        """Does not wait for paused nodes, unlike get_statuses."""
        return int(self.run_cluster_command("pid", name).stdout)

    def get_peak_memory(self, name: str) -> int:
        """Returns the highest resident set size of the node's process, in bytes."""
        return read_process_counter(self.get_pid(name), "status", "VmHWM") * 1024

    def get_statuses(self) -> dict[str, NodeStatus]:
        nodes = json.loads(self.run_cluster_command("status", "--json").stdout)["nodes"]
        return {node["name"]: NodeStatus.from_json(node) for node in nodes}

    def get_node_names(self, role: str | None = None) -> list[str]:
        return [node.name for node in self.get_statuses().values() if role in (None, node.role)]

    def get_log_path(self, name: str) -> Path:
        return self.directory / "nodes" / name / "node.log"

    def wait_for_sequencer(self) -> str:
        """Returns the name of the sequencer, once exactly one master claims that role."""

        def find_sequencer() -> str | None:
            names = [node.name for node in self.get_statuses().values() if node.is_sequencer]
            return names[0] if len(names) == 1 else None

        return wait_until(find_sequencer, "one master is the sequencer")

    def rank_masters(self) -> list[str]:
        """Returns the names of all masters, starting with the sequencer."""
        sequencer = self.wait_for_sequencer()
        return sorted(self.get_node_names("master"), key=lambda name: name != sequencer)

    def wait_until_serving(self, *names: str, timeout: float = 60) -> None:
        """Waits for the nodes in `names`, or for all nodes if it is empty."""
        wait_until(
            lambda: all(node.state == "serving" for node in self._select_statuses(names)),
            f"{names or 'all nodes'} are serving",
            timeout,
        )

    def wait_for_equal_digests(self, *names: str, timeout: float = 60) -> None:
        """Waits until `names`, or all nodes, serve one tree and the full copies hold all data."""

        def have_converged() -> bool:
            nodes = self._select_statuses(names)
            return (
                all(node.state == "serving" for node in nodes)
                and all(node.data_complete for node in nodes if node.role != "cache")
                and len({(node.applied_txid, node.root_digest) for node in nodes}) == 1
            )

        wait_until(have_converged, f"{names or 'all nodes'} have equal digests", timeout)

    def enter_client_host(self, node: str | None) -> contextlib.AbstractContextManager[None]:
        """Returns the context in which to start a client that prefers `node`."""
        return contextlib.nullcontext()

    def mount_node(
        self,
        name: str | None = None,
        *options: str,
        config_path: Path | None = None,
        command_prefix: tuple[str, ...] = (),
    ) -> Mount:
        """Mounts through the node `name`, with further `quorumfs mount` options."""
        with self.enter_client_host(name):
            mount = Mount(
                self.directory.with_name(f"{self.directory.name}-mount-{len(self.mounts)}"),
                config_path or self.config_path,
                [*(["--node", name] if name else []), *options],
                command_prefix,
            )
        self.mounts.append(mount)
        mount.wait_until_mounted()
        return mount

    def close(self) -> None:
        """Ends all mounts and nodes. Prints the logs, which pytest shows after a failure."""
        try:
            for mount in self.mounts:
                mount.unmount()
        finally:
            if self.config_path.exists():
                print(self.run_cluster_command("status", check=False).stdout)
                self.stop_all_nodes()
                runtime_directory = Path(self.get_statuses()["master-1"].runtime_directory)
                shutil.rmtree(runtime_directory.parent, ignore_errors=True)
        paths = [
            *sorted(self.directory.glob("nodes/*/node.log")),
            *(m.log_path for m in self.mounts),
        ]
        logs = {path: path.read_text(errors="backslashreplace") for path in paths}
        for path, log in logs.items():
            print(f"--- {path}", *log.splitlines()[-30:], sep="\n")
        for path, log in logs.items():
            assert "Sanitizer" not in log, f"{path} has a sanitizer report:\n{log}"

    def _select_statuses(self, names: tuple[str, ...]) -> list[NodeStatus]:
        statuses = self.get_statuses()
        return [statuses[name] for name in names or statuses]


class ClusterFactory(Protocol):
    def __call__(self, **options: str | int) -> Cluster:
        """Starts a new cluster with the options of Cluster.start_all_nodes."""
