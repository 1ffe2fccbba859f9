"""The volume's capacity must follow every disk without which no majority can store data.

Steps:
1. Start masters with equal disks of 192 MiB: two, four, or three of which one is then stopped.
2. Another program writes 100 MiB to half of the running masters' disks, which leaves them over
   70 MiB.
3. Write files through a mount until a write fails, and then delete one of them.

Expected: the write fails with ENOSPC, and the deletion succeeds.
The control writes the 100 MiB to the disks of all masters.
"""

import functools
import os
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.disks import move_to_tmpfs
from regressions.support.nodes import (
    get_node_directory,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import MASTERS, MIB, Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case


def write_files(directory: Path, block_size: int) -> None:
    for index in range(200):
        with open(directory / f"file-{index}", "wb", buffering=0) as file:
            while file.tell() < MIB:
                file.write(os.urandom(block_size))
        time.sleep(0.1)


def check_full_volume(
    master_count: int, running_count: int, block_size: int, context: Context
) -> str:
    names = MASTERS[:master_count]
    cluster = Cluster(context).start_nodes("--masters", master_count)
    data_directories = [get_node_directory(cluster, name) / "data" for name in names]
    stop_nodes(cluster, *names)
    for directory in data_directories:
        move_to_tmpfs(directory, 192 * MIB)
    start_nodes(cluster, *names)
    wait_until_healthy(cluster)
    mount_point = cluster.mount_node()
    time.sleep(3)

    stop_nodes(cluster, *names[running_count:])
    for directory in data_directories[
        0 if context.is_control else running_count // 2 : running_count
    ]:
        (directory / "filler").write_bytes(bytes(100 * MIB))
    time.sleep(5)
    write_result = try_call(write_files, mount_point, block_size)
    unlink_result = try_call(os.unlink, mount_point / "file-0")
    free_sizes = [
        shutil.disk_usage(directory).free // MIB for directory in data_directories[:running_count]
    ]
    return check_behavior(
        write_result == "ENOSPC" and unlink_result is None,
        f"write={write_result} unlink={unlink_result} free_mib={free_sizes}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("two_masters", functools.partial(check_full_volume, 2, 2, 30_000), timeout=120),
        Case("four_masters", functools.partial(check_full_volume, 4, 4, MIB // 2), timeout=120),
        Case(
            "one_of_three_stopped", functools.partial(check_full_volume, 3, 2, 30_000), timeout=120
        ),
    ],
    ids=str,
)
def test_capacity_ignores_needed_disk(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
