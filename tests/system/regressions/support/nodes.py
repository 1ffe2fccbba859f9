"""Operator actions and faults on a local cluster."""

import os
import shutil
import signal
import tomllib
from pathlib import Path
from typing import Any

from regressions.support.cluster import Cluster, CommandResult, wait_until
from regressions.support.runner import send_signal


def get_node_directory(cluster: Cluster, name: str) -> Path:
    return cluster.directory / "nodes" / name


def load_node_config(cluster: Cluster, name: str) -> dict[str, Any]:
    return tomllib.loads((get_node_directory(cluster, name) / "node.toml").read_text())


def read_node_log(cluster: Cluster, name: str) -> str:
    return (get_node_directory(cluster, name) / "node.log").read_text(errors="replace")


def start_nodes(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.run_control("start", name)


def stop_nodes(cluster: Cluster, *names: str) -> None:
    for name in names:
        cluster.run_control("stop", name)


def find_pid(cluster: Cluster, name: str) -> int | None:
    result = cluster.run_control("pid", name, check=False)
    return None if result.status else int(result.stdout)


def kill_nodes(cluster: Cluster, *names: str) -> None:
    send_signal([pid for name in names if (pid := find_pid(cluster, name))], signal.SIGKILL)
    wait_until(
        lambda: not any(find_pid(cluster, name) for name in names), f"names={names} have exited"
    )


def simulate_reboot(cluster: Cluster, name: str) -> None:
    """Removes the runtime directory of the stopped node `name`, as a reboot does."""
    shutil.rmtree(load_node_config(cluster, name)["runtime_directory"], ignore_errors=True)


def add_master(cluster: Cluster) -> str:
    name = cluster.run_control("add", "master").stdout.strip()
    cluster.run_client("node", "add", name)
    return name


def wait_until_healthy(cluster: Cluster, timeout: int = 30, check: bool = True) -> CommandResult:
    return cluster.run_client("status", "--wait", f"{timeout}s", timeout=timeout + 15, check=check)


def get_status_summary(cluster: Cluster) -> str:
    return " ".join(cluster.run_client("status", check=False).stdout.split("\n\n")[0].split())


def write_new_file(path: Path, data: bytes) -> None:
    """Creates `path` with O_EXCL, writes `data` and calls fsync."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    try:
        os.write(descriptor, data)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
