"""Support code for the scripts about the operator's and user's commands."""

import os
import shutil
import tomllib
from pathlib import Path
from typing import Any

from regressions.support.cluster import MASTERS, Cluster, wait_until
from regressions.support.runner import Context

MASTER_NAMES = MASTERS[:3]


def start_cluster(context: Context, *arguments: Any, **options: Any) -> Cluster:
    os.environ["XDG_CACHE_HOME"] = str(context.directory / "user-cache")
    return Cluster(context).start_nodes("--masters", len(MASTER_NAMES), *arguments, **options)


def write_files(root: Path, contents_by_path: dict[str, bytes]) -> Path:
    root.mkdir(parents=True, exist_ok=True)
    for path, contents in contents_by_path.items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_bytes(contents)
    return root


def get_configured_path(cluster: Cluster, name: str, key: str = "data_directory") -> Path:
    directory = cluster.directory / "nodes" / name
    return directory / str(tomllib.loads((directory / "node.toml").read_text())[key])


def stop_masters(cluster: Cluster) -> None:
    for name in MASTER_NAMES:
        cluster.run_control("stop", name)


def start_masters(cluster: Cluster) -> None:
    for name in MASTER_NAMES:
        cluster.run_control("start", name)
    wait_until(
        lambda: all(node["state"] == "serving" for node in cluster.get_nodes().values()),
        "all nodes serve",
    )


def simulate_reboot(cluster: Cluster, name: str) -> None:
    shutil.rmtree(get_configured_path(cluster, name, "runtime_directory"), ignore_errors=True)
