"""Support code for the scripts in this directory."""

from pathlib import Path

from regressions.support.cluster import MASTERS, Cluster
from regressions.support.runner import Context


def start_cluster(context: Context) -> Cluster:
    return Cluster(context).start_nodes("--masters", 3)


def create_mounts(context: Context, mount_count: int) -> list[Path]:
    """Starts three masters, and returns `mount_count` strict mounts through different ones."""
    cluster = start_cluster(context)
    return [cluster.mount_node(node) for node in MASTERS[:mount_count]]
