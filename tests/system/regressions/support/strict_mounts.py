"""Mounts with options, and faults, for the cases of strict mounts."""

import contextlib
from pathlib import Path
from typing import Any, Iterator

from regressions.support.cluster import Cluster
from regressions.support.runner import Context

PAGE_SIZE = 4096


def start_cluster(context: Context, *options: Any) -> Cluster:
    return Cluster(context).start_nodes("--masters", 3, *options)


def mount_strict(
    cluster: Cluster, *options: Any, node: str = "master-1", config_path: Path | None = None
) -> Path:
    mount_point = cluster.create_mount_point()
    cluster.run_client("mount", "--node", node, mount_point, *options, config_path=config_path)
    return mount_point


@contextlib.contextmanager
def stop_majority(cluster: Cluster) -> Iterator[None]:
    """Stops master-2 and master-3, and restarts them on exit."""
    names = ["master-2", "master-3"]
    for name in names:
        cluster.run_control("stop", name)
    try:
        yield
    finally:
        for name in names:
            cluster.run_control("start", name)
        cluster.wait_until_replicated()
