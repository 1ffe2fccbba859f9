"""`cp --offline` and `mount --offline` read a lone master or slave."""

import errno
import os
import re
import shutil
from pathlib import Path

import pytest

from copy_support import MIB, describe_tree, expect_failure
from harness import Cluster, ClusterFactory
from harness.disk import erase_disk, erase_runtime_directories, get_data_directory
from harness.polling import wait_until
from mount_support import expect_errno

MASTERS = ["master-1", "master-2", "master-3"]


@pytest.fixture
def source(scratch_directory: Path) -> Path:
    root = scratch_directory / "source"
    (root / "directory").mkdir(parents=True)
    for size in [10, 5000, 3 * MIB]:
        (root / f"directory/size-{size}").write_bytes(os.urandom(size))
    return root


@pytest.fixture
def cluster(start_cluster: ClusterFactory, source: Path) -> Cluster:
    """Every node holds `source` as /tree, and has it only in its log if it is a master."""
    cluster = start_cluster(masters=3, client_timeout="3s", checkpoint_interval="1h")
    cluster.run_client_command("cp", source, "quorumfs:/tree")
    # A master's log records a commit together with a later entry.
    cluster.run_client_command("snapshot", "create", "later")
    cluster.wait_for_equal_digests()
    return cluster


def kill_all_nodes(cluster: Cluster, name: str) -> None:
    """Kills the masters first. The machine of `name` also reboots."""
    cluster.kill_nodes(*(master for master in MASTERS if cluster.get_statuses()[master].pid))

    def has_checkpoint() -> bool:
        slave = cluster.get_statuses()["slave-1"]
        return slave.metrics["checkpoint_txid"] == slave.applied_txid

    wait_until(has_checkpoint, "the slave has saved its tree")
    cluster.kill_nodes("slave-1", "cache-1")
    erase_runtime_directories(cluster, name)


def start_without_quorum(cluster: Cluster, name: str) -> None:
    cluster.start_node(name)
    states = ("no_quorum", "catching_up")
    wait_until(lambda: cluster.get_statuses()[name].state in states, f"{name} answers")


def copy_offline(cluster: Cluster, name: str, destination: Path) -> int:
    """Returns the txid that the command names."""
    arguments = ["cp", "--offline", "--node", name, "quorumfs:/tree", str(destination)]
    match = re.search(rf"{name} at txid (\d+)", cluster.run_client_command(*arguments).stdout)
    assert match
    return int(match[1])


@pytest.mark.parametrize("name", ["master-1", "slave-1"])
def test_restarted_node_is_readable_only_offline(cluster: Cluster, source: Path, name: str) -> None:
    kill_all_nodes(cluster, name)
    start_without_quorum(cluster, name)
    copy = source.with_name("copy")
    assert copy_offline(cluster, name, copy) == cluster.get_statuses()[name].applied_txid
    assert describe_tree(copy) == describe_tree(source)
    expect_failure(
        cluster, "--offline", "cp", "--node", name, "quorumfs:/tree", source.with_name("strict")
    )
    assert not source.with_name("strict").exists()

    mount = cluster.mount_node(name, "--offline")
    assert describe_tree(mount.path / "tree") == describe_tree(source)
    assert describe_tree(mount.path / ".snapshots/later/tree") == describe_tree(source)
    assert f"txid {cluster.get_statuses()[name].applied_txid}" in mount.log_path.read_text()
    with expect_errno(errno.EROFS):
        (mount.path / "new").touch()


def test_uncommitted_change_is_not_shown(cluster: Cluster, source: Path) -> None:
    sequencer, *followers = cluster.rank_masters()
    root = cluster.mount_node(sequencer).path
    (root / "session").touch()
    for name in followers:
        cluster.pause_node(name)
    with pytest.raises(OSError):
        (root / "tree/uncommitted").mkdir()
    cluster.kill_nodes(*followers)
    copy_offline(cluster, sequencer, source.with_name("before"))
    kill_all_nodes(cluster, sequencer)
    start_without_quorum(cluster, sequencer)
    copy_offline(cluster, sequencer, source.with_name("after"))
    for name in ["before", "after"]:
        assert describe_tree(source.with_name(name)) == describe_tree(source)


def test_missing_chunk_is_an_error(cluster: Cluster, source: Path) -> None:
    kill_all_nodes(cluster, "slave-1")
    shutil.rmtree(get_data_directory(cluster, "slave-1") / "chunks")
    start_without_quorum(cluster, "slave-1")
    copy = source.with_name("copy")
    arguments = ["cp", "--offline", "--node", "slave-1", "quorumfs:/tree", str(copy)]
    expect_failure(cluster, "no readable copy of chunk", *arguments)
    assert os.listdir(copy / "directory") == ["size-10"]


def test_refusals_name_the_cause(cluster: Cluster, source: Path) -> None:
    operands = ["quorumfs:/tree", str(source.with_name("copy"))]
    expect_failure(cluster, "master or slave", "cp", "--offline", *operands)
    expect_failure(cluster, "master or slave", "cp", "--offline", "--node=cache-1", *operands)
    expect_failure(cluster, "only reads", "cp", "--offline", "--node=slave-1", source, "quorumfs:/")
    cluster.stop_node("master-1")  # The others would answer.
    expect_failure(cluster, "master-1", "cp", "--offline", "--node=master-1", *operands)
    cluster.kill_nodes(*MASTERS[1:])
    erase_disk(cluster, "master-1")
    start_without_quorum(cluster, "master-1")
    expect_failure(cluster, "no committed", "cp", "--offline", "--node=master-1", *operands)
