"""Drives a cluster that `quorumfs init` configures, with one `quorumfs serve` process for each
node.
"""

import json
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any, Sequence

from regressions.support.cluster import Cluster, CommandResult, run_command
from regressions.support.runner import Context

FIRST_PORT = 7400


class Deployment(Cluster):
    def __init__(self, context: Context, node_names: list[str], name: str = "site") -> None:
        super().__init__(context, name)
        self.directory.mkdir()
        self.output_directory = self.directory / "deployment"
        self.config_path = self.output_directory / "clients/admin/client.toml"
        self.settings: dict[str, Any] = {"log_size": "16MiB", "page_cache_size": "64MiB"}
        self.node_settings: dict[str, dict[str, Any]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.next_port = FIRST_PORT
        for node_name in node_names:
            self.add_node(node_name)

    def add_node(self, name: str) -> None:
        """The part of `name` before its hyphen is the role."""
        self.next_port += 1
        self.node_settings[name] = {
            "name": name,
            "role": name.split("-")[0],
            "address": f"127.0.0.1:{self.next_port}",
            "rack": name,
            "data_directory": str(self.directory / "data" / name),
            "runtime_directory": str(self.directory / "run" / name),
        }

    def run_init(self, **options: Any) -> CommandResult:
        def format_table(table: dict[str, Any]) -> str:
            return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

        path = self.directory / "cluster.toml"
        path.write_text(
            "[[nodes]]\n".join(map(format_table, [self.settings, *self.node_settings.values()]))
        )
        return run_command(
            self.binary,
            "init",
            "--config",
            path,
            "--output-directory",
            self.output_directory,
            **options,
        )

    def get_config_directory(self, name: str) -> Path:
        return self.directory / "etc" / name

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def install_node(self, name: str) -> None:
        shutil.copytree(
            self.output_directory / "nodes" / name,
            self.get_config_directory(name),
            dirs_exist_ok=True,
        )

    def start_node(self, name: str, command_prefix: Sequence[Any] = ()) -> None:
        command = [
            *command_prefix,
            self.binary,
            "serve",
            "--config",
            self.get_config_directory(name) / "node.toml",
        ]
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def stop_node(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(30)

    def wait_until_healthy(self, timeout: int = 30, **options: Any) -> CommandResult:
        return self.run_client("status", "--wait", f"{timeout}s", timeout=timeout + 30, **options)

    def create_cluster(self) -> "Deployment":
        """Follows "Create the cluster" of docs/deployment.md."""
        self.run_init()
        for name in self.node_settings:
            self.install_node(name)
            self.start_node(name)
        self.wait_until_healthy()
        for token in self.output_directory.glob("nodes/*/bootstrap-token"):
            token.unlink()
        return self

    def append_new_authority(self) -> None:
        """Appends the certificate of a new authority to the ca.pem of every node and of the
        client."""
        new_directory = self.directory / "new-deployment"
        run_command(
            self.binary,
            "init",
            "--config",
            self.directory / "cluster.toml",
            "--output-directory",
            new_directory,
        )
        certificate = (new_directory / "clients/admin/credential/ca.pem").read_text()
        for directory in [
            self.config_path.parent,
            *map(self.get_config_directory, self.node_settings),
        ]:
            with open(directory / "credential/ca.pem", "a") as file:
                file.write(certificate)
