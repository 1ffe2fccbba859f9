"""Sparse files whose sizes add up to more than 64 bits."""

import json
import os
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, mark_known_bug, report_wrong_behavior, wait_until
from harness.release import use_release

MAX_FILE_SIZE = 2**63 - 1


def create_sparse_files(directory: Path) -> None:
    directory.mkdir()
    for name in "abc":
        (directory / name).touch()
        os.truncate(directory / name, MAX_FILE_SIZE)


def count_inodes(root: Path) -> int:
    statistics = os.statvfs(root)
    return statistics.f_files - statistics.f_ffree


def test_du_and_the_xattr_report_the_exact_size(cluster: Cluster) -> None:
    directory = cluster.mount_node().path / "sparse"
    create_sparse_files(directory)
    assert int(os.getxattr(directory, "quorumfs.byte_count")) == 3 * MAX_FILE_SIZE
    report = json.loads(cluster.run_client_command("du", "--json", "/").stdout)
    assert int(report["directories"][0]["byte_count"]) == 3 * MAX_FILE_SIZE
    assert "24.0 EiB" in cluster.run_client_command("du", "/").stdout


@mark_known_bug("K21")
@pytest.mark.needs_release
@pytest.mark.needs_root
def test_upgrade_repairs_a_wrapped_total(start_cluster: ClusterFactory) -> None:
    with use_release("0.1.0"):
        cluster = start_cluster(masters=3, slaves=0, caches=0)
        root = cluster.mount_node().path
        create_sparse_files(root / "sparse")
        # The totals are stored before a deleted directory is reclaimed.
        inode_count = count_inodes(root)
        (root / "deleted").mkdir()
        (root / "deleted").rmdir()
        wait_until(lambda: count_inodes(root) == inode_count, "the directory is reclaimed")
        cluster.stop_all_nodes()
    cluster.start_all_nodes()
    cluster.run_client_command("upgrade", "finalize")
    report = json.loads(cluster.run_client_command("du", "--json", "/").stdout)
    with report_wrong_behavior():
        assert int(report["directories"][0]["byte_count"]) == 3 * MAX_FILE_SIZE
