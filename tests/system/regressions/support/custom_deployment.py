"""A cluster made by `quorumfs init`, for cases that choose the nodes' addresses, directories or
command prefix.
"""

import json
import signal
import subprocess
from pathlib import Path
from typing import Any, Sequence

from regressions.support.cluster import Cluster, create_directory, run_command
from regressions.support.runner import Context


def format_table(table: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


class Deployment(Cluster):
    def __init__(self, context: Context, addresses: dict[str, str]) -> None:
        """`addresses` maps node names, which start with their role, to addresses."""
        super().__init__(context, "deployment")
        self.work_directory = context.directory
        self.config_path = self.directory / "clients/admin/client.toml"
        self.settings: dict[str, Any] = {"log_size": "16 MiB"}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.nodes = {
            name: {
                "name": name,
                "role": name.split("-")[0],
                "address": address,
                "rack": f"rack-{index}",
                "http_address": f"127.0.0.1:{8400 + index}",
                "data_directory": str(create_directory(context.directory / "data" / name)),
                "runtime_directory": str(context.directory / "run" / name),
            }
            for index, (name, address) in enumerate(addresses.items())
        }

    def get_data_directory(self, name: str) -> Path:
        return Path(self.nodes[name]["data_directory"])

    def run_init(self) -> None:
        path = self.work_directory / "cluster.toml"
        path.write_text(
            format_table(self.settings)
            + "".join("[[nodes]]\n" + format_table(node) for node in self.nodes.values())
        )
        run_command(
            self.binary,
            "init",
            "--config",
            path,
            "--output-directory",
            self.directory,
            "--skip-rack-check",
        )

    def start_node(self, name: str, prefix: Sequence[Any] = ()) -> None:
        with open(self.work_directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                [
                    *map(str, prefix),
                    self.binary,
                    "serve",
                    "--config",
                    self.directory / "nodes" / name / "node.toml",
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        self.processes[name].send_signal(signal_number)
        self.processes.pop(name).wait()

    def start_cluster(self, prefix: Sequence[Any] = ()) -> "Deployment":
        self.run_init()
        for name in self.nodes:
            self.start_node(name, prefix)
        self.run_client("status", "--wait", "40s")
        return self

    def read_log(self, name: str, line_count: int = 5) -> str:
        lines = (self.work_directory / f"{name}.log").read_text(errors="replace").splitlines()
        return "\n".join(lines[-line_count:])
