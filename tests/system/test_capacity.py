"""A full volume, and the return of space to the disks."""

import concurrent.futures
import errno
import functools
import itertools
import json
import os
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, wait_until
from harness.disk import get_allocated_bytes, get_data_directory
from harness.load import run_checked_load
from mount_support import expect_errno, open_descriptor

MIB = 2**20
CAPACITY = 16 * MIB
SMALL_FILE_SIZE = 20_000


def get_used_bytes(cluster: Cluster) -> int:
    usage = json.loads(cluster.run_client_command("status", "--json").stdout)["usage"]
    return sum(int(usage[f"{kind}_bytes"]) for kind in ("live", "snapshot", "reclaimable"))


def fill_volume(root: Path, file_size: int) -> None:
    with expect_errno(errno.ENOSPC):
        for index in itertools.count():
            assert index * file_size <= CAPACITY
            (root / f"{file_size}-{index}").write_bytes(os.urandom(file_size))


def test_deletion_works_on_a_full_volume(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(capacity=CAPACITY)
    root = cluster.mount_node().path
    fill_volume(root, SMALL_FILE_SIZE)
    paths = sorted(root.iterdir())
    cluster.run_client_command("snapshot", "create", "full")
    fill_volume(root, 100)

    for path in paths[::2]:
        path.unlink()
    for path in paths[1::2]:
        os.truncate(path, 0)
    with expect_errno(errno.ENOSPC):
        (root / "new").write_bytes(os.urandom(MIB))

    cluster.run_client_command("snapshot", "delete", "full")
    wait_until(lambda: get_used_bytes(cluster) < MIB, "the snapshot's space is free")
    (root / "new").write_bytes(os.urandom(CAPACITY // 2))
    cluster.run_client_command("scrub")


def test_each_write_beyond_the_capacity_fails(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(capacity=CAPACITY)
    block_size = 2**16
    acknowledged = bytearray()
    with open_descriptor(cluster.mount_node("master-1").path / "file") as descriptor:
        with expect_errno(errno.ENOSPC):
            while len(acknowledged) <= CAPACITY:
                block = os.urandom(block_size)
                acknowledged += block[: os.write(descriptor, block)]
        assert len(acknowledged) > 0.9 * CAPACITY
        for _ in range(CAPACITY // block_size):
            with expect_errno(errno.ENOSPC):
                os.write(descriptor, os.urandom(block_size))
        os.fsync(descriptor)  # No error is deferred: each write has reported its own.
    assert (cluster.mount_node("master-2").path / "file").read_bytes() == acknowledged


@pytest.mark.slow
def test_400_snapshots_are_deleted_under_load_and_checkpoints(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(checkpoint_interval="200ms")
    path = cluster.mount_node().path / "file"
    names = [f"version-{index}" for index in range(400)]
    for name in names:
        path.write_bytes(os.urandom(50_000))
        cluster.run_client_command("snapshot", "create", name)
    delete_snapshot = functools.partial(cluster.run_client_command, "snapshot", "delete")
    with run_checked_load(cluster), concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(delete_snapshot, names[1::2] + names[::2]))
    assert "version-" not in cluster.run_client_command("snapshot", "list").stdout


@pytest.mark.slow
def test_deleted_data_leaves_the_disks(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(checkpoint_interval="200ms", capacity=CAPACITY)
    root = cluster.mount_node().path
    (root / "large").write_bytes(os.urandom(CAPACITY // 2))
    fill_volume(root, SMALL_FILE_SIZE)
    cluster.wait_for_equal_digests()
    for path in root.iterdir():
        path.unlink()
    for name in (*cluster.get_node_names("master"), "slave-1"):
        directory = get_data_directory(cluster, name) / "chunks"
        wait_until(lambda: get_allocated_bytes(directory) < MIB, f"{name} is empty", timeout=180)
