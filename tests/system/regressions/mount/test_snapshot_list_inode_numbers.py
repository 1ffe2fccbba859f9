"""readdir of .snapshots must return the inode numbers that stat returns.

Steps: create two snapshots, list project/.snapshots, and compare each d_ino with st_ino.
Expected: they are equal, so the two snapshots have different numbers.
With --control, the listed directory is project/.snapshots/first, which holds two directories.
"""

import os

import pytest

from regressions.support.cluster import Cluster, create_directory
from regressions.support.runner import Case, Context, check_behavior, run_case


def compare_inode_numbers(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    project = cluster.mount_node() / "project"
    for name in ("art", "code"):
        create_directory(project / name)
    for name in ("first", "second"):
        cluster.run_client("snapshot", "create", name)
    directory = project / (".snapshots/first" if context.is_control else ".snapshots")
    numbers = {
        entry.name: (entry.inode(), os.lstat(entry.path).st_ino) for entry in os.scandir(directory)
    }
    return check_behavior(
        len(numbers) == 2 and all(listed == actual for listed, actual in numbers.values()),
        f"(d_ino, st_ino) by name: {numbers}",
    )


@pytest.mark.parametrize(
    "case", [Case("snapshot_list_inode_numbers", compare_inode_numbers)], ids=str
)
def test_snapshot_list_inode_numbers(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
