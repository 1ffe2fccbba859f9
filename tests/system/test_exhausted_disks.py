"""Disks whose inodes or blocks something else has used up."""

import contextlib
import errno
import itertools
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command, wait_until
from harness.disk import get_data_directory
from mount_support import expect_errno

pytestmark = pytest.mark.needs_root

MIB = 1 << 20
MASTERS = ["master-1", "master-2", "master-3"]


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Iterator[Cluster]:
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    cluster.stop_all_nodes()
    with contextlib.ExitStack() as cleanup:
        for name in MASTERS:
            directory = get_data_directory(cluster, name)
            saved_directory = directory.rename(directory.with_suffix(".saved"))
            directory.mkdir()
            run_command("mount", "-t", "tmpfs", "-o", "size=128M,nr_inodes=500", "tmpfs", directory)
            cleanup.callback(run_command, "umount", "--lazy", directory)
            run_command("cp", "-a", f"{saved_directory}/.", directory)
        cluster.start_all_nodes()
        yield cluster


def exhaust_inodes(directory: Path) -> list[Path]:
    paths = []
    with expect_errno(errno.ENOSPC):
        for index in itertools.count():
            (path := directory / f"filler-{index}").touch()
            paths.append(path)
    return paths


def test_write_fails_with_enospc_until_inodes_are_freed(cluster: Cluster) -> None:
    def write_file() -> bool:
        with contextlib.suppress(OSError):
            return (root / "new").write_bytes(contents) == len(contents)
        return False

    def get_status() -> str:
        return cluster.run_client_command("status", check=False).stdout

    root, contents = cluster.mount_node().path, os.urandom(MIB)
    for name in ["new", "old"]:
        (root / name).touch()
    paths = [path for name in MASTERS for path in exhaust_inodes(get_data_directory(cluster, name))]
    wait_until(lambda: get_status().count("out of inodes") == 3, "status names the disks", 20)
    assert "Healthy" not in get_status()
    with expect_errno(errno.ENOSPC):
        (root / "new").write_bytes(contents)
    (root / "old").unlink()

    for path in paths:
        path.unlink()
    wait_until(write_file, "the write succeeds")
    assert (root / "new").read_bytes() == contents


def test_fetch_works_while_snapshots_are_refused(cluster: Cluster, scratch_directory: Path) -> None:
    def is_snapshot_refused() -> bool:
        arguments = ["snapshot", "create", str(next(indexes))]
        return "No space" in cluster.run_client_command(*arguments, check=False).stderr

    indexes, contents = itertools.count(), os.urandom(2 * MIB)
    (cluster.mount_node().path / "file").write_bytes(contents)
    cluster.wait_for_equal_digests()
    for name in MASTERS:
        directory = get_data_directory(cluster, name)
        size = shutil.disk_usage(directory).free - 4 * MIB
        run_command("fallocate", "--length", size, directory / "filler")
    wait_until(is_snapshot_refused, "the disks' reserve is in use")
    cluster.run_client_command("cp", "quorumfs:/file", scratch_directory)
    assert (scratch_directory / "file").read_bytes() == contents
