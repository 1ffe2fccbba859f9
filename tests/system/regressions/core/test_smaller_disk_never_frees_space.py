"""A master whose disk is smaller than the majority's must free its space once the files are
deleted.

Steps:
1. Start three masters. master-3 has a disk of 96 MiB, and the others have 256 MiB.
2. Write 120 MiB in blocks of 30,000 bytes, at 10 MiB/s.
3. Delete the file, and wait 45 s. If the cluster is not healthy, restart master-3 and wait 30 s
   more.

Expected: the cluster becomes healthy, since the volume is empty and no other program uses the
disks. The control writes blocks of 500,000 bytes, which are not embedded in the log.
"""

import os
import shutil
import time

import pytest

from regressions.support.disks import move_to_tmpfs
from regressions.support.nodes import (
    get_node_directory,
    get_status_summary,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import MIB, Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

DISK_SIZES = {"master-1": 256 * MIB, "master-2": 256 * MIB, "master-3": 96 * MIB}


def check_release(context: Context) -> str:
    block_size = 500_000 if context.is_control else 30_000
    cluster = Cluster(context).start_nodes("--masters", 3)
    stop_nodes(cluster, *DISK_SIZES)
    for name, size in DISK_SIZES.items():
        move_to_tmpfs(get_node_directory(cluster, name) / "data", size)
    start_nodes(cluster, *DISK_SIZES)
    wait_until_healthy(cluster)

    path = cluster.mount_node() / "file"
    with open(path, "wb", buffering=0) as file:
        while (
            file.tell() < 120 * MIB and try_call(file.write, os.urandom(block_size)) == block_size
        ):
            time.sleep(block_size / (10 * MIB))
    path.unlink()

    if wait_until_healthy(cluster, 45, check=False).status:
        stop_nodes(cluster, "master-3")
        start_nodes(cluster, "master-3")
    is_healthy = wait_until_healthy(cluster, 30, check=False).status == 0
    free_sizes = [
        shutil.disk_usage(get_node_directory(cluster, name) / "data").free // MIB
        for name in DISK_SIZES
    ]
    return check_behavior(is_healthy, f"free_mib={free_sizes} {get_status_summary(cluster)}")


@pytest.mark.parametrize(
    "case", [Case("smaller_disk_never_frees_space", check_release, timeout=170)], ids=str
)
def test_smaller_disk_never_frees_space(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
