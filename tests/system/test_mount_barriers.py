"""Strict mounts that read through slaves and caches."""

import itertools
import os
import stat
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.network import RoutedCluster
from mount_support import count_requests

pytestmark = pytest.mark.needs_root

READ_NODES = ("slave-1", "cache-1")
STRICT_QUERIES = "messages_strict_query_total"


def count_barrier_rounds(cluster: Cluster, *names: str) -> float:
    statuses = cluster.get_statuses()
    return sum(statuses[name].metrics.get("read_barriers_total", 0) for name in names)


@pytest.mark.parametrize(
    ("options", "used_nodes"),
    [
        ((), READ_NODES),
        (("--strict", "--node", "cache-1"), ("cache-1",)),
        (("-o", "strict,node=slave-1"), ("slave-1",)),
    ],
    ids=["default", "switch", "fstab"],
)
def test_strict_mount_shows_each_change_through_a_read_node(
    cluster: Cluster, options: tuple[str, ...], used_nodes: tuple[str, ...]
) -> None:
    writer = cluster.mount_node("master-1")
    reader = cluster.mount_node(None, *options)
    numbers = itertools.count()

    def exchange_files() -> None:
        for number in itertools.islice(numbers, 10):
            (writer.path / f"request-{number}").write_text(str(number))
            assert (reader.path / f"request-{number}").read_text() == str(number)
            (reader.path / f"request-{number}").unlink()
            assert not (writer.path / f"request-{number}").exists()

    def has_used_read_node() -> bool:
        exchange_files()
        return count_barrier_rounds(cluster, *used_nodes) >= 20

    wait_until(has_used_read_node, "the read node has run barrier rounds")
    for name in READ_NODES:
        cluster.pause_node(name)
        exchange_files()
    for name in READ_NODES:
        cluster.resume_node(name)
        exchange_files()


@pytest.mark.parametrize("option", ["--strict", "--writable"])
def test_one_path_walk_shares_a_barrier(cluster: Cluster, option: str) -> None:
    writer = cluster.mount_node("master-1")
    depth = 20
    paths = [Path(str(index), *["directory"] * depth) for index in range(10)]
    for path in paths:
        (writer.path / path).mkdir(parents=True)
    writer.unmount()
    mount = cluster.mount_node("slave-1", option)

    def create_directories() -> None:
        for path in paths:
            (mount.path / path / "new").mkdir()

    assert count_requests(cluster, STRICT_QUERIES, create_directories) < len(paths) * depth / 2


@pytest.mark.parametrize("first_call", ["open_path", "fstat"])
def test_each_system_call_takes_its_own_barrier(
    routed_cluster: RoutedCluster, first_call: str
) -> None:
    """The first call ends with a request that could also precede the second call's first one."""
    writer = routed_cluster.mount_node("master-1")
    mount = routed_cluster.mount_node("slave-1", "--strict")
    masters = routed_cluster.get_node_names("master")
    (writer.path / "directory").mkdir()
    descriptor = os.open(mount.path / "directory", os.O_PATH)
    if first_call == "fstat":
        os.fstat(descriptor)
    routed_cluster.drop_packets((master, "slave-1") for master in masters)
    (writer.path / "directory" / "child").mkdir()
    try:
        assert stat.S_ISDIR(os.stat("child", dir_fd=descriptor).st_mode)
    finally:
        os.close(descriptor)


def test_mount_of_a_master_asks_no_read_node(cluster: Cluster) -> None:
    mount = cluster.mount_node("master-1", "--strict")
    (mount.path / "file").write_text("text")
    cluster.kill_nodes("master-1")
    assert (mount.path / "file").read_text() == "text"
    assert count_barrier_rounds(cluster, *READ_NODES) == 0


def test_strict_excludes_offline(cluster: Cluster) -> None:
    options = ("--strict", "--offline", "--node", "slave-1")
    result = cluster.run_client_command("mount", *options, cluster.directory, check=False)
    assert result.returncode != 0 and "excludes --strict" in result.stderr
