"""Deleting small files must return their space when a master's directory is on btrfs.

Steps, with one master on a 2 GiB filesystem with default options on a loop device:
1. Write 8,000 files of 33,000 bytes.
2. Delete nine of every ten files.

Expected: within 90 s, statvfs of the mount shows that at least 75% of the deleted bytes are
available again. A node that refuses btrfs at its start and names it also passes.
With --control, the filesystems are XFS. It needs mkfs.btrfs (Debian: btrfs-progs) and mkfs.xfs.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MIB, create_directory, poll_until, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.custom_deployment import Deployment

pytestmark = mark_known_bug("5.12")

FILE_SIZE, DIRECTORY_COUNT, FILES_PER_DIRECTORY = 33_000, 8, 1000


def get_available_bytes(path: Path) -> int:
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize


def write_files(directory: Path) -> list[Path]:
    paths = [create_directory(directory) / str(index) for index in range(FILES_PER_DIRECTORY)]
    for path in paths:
        path.write_bytes(os.urandom(FILE_SIZE))
    return paths


def run_scenario(context: Context) -> str:
    cluster = Deployment(context, {"master-1": "127.0.0.1:7400"})
    for name in cluster.nodes:
        image = context.directory / f"{name}.img"
        run_command("truncate", "-s", "2G", image)
        run_command("mkfs.xfs" if context.is_control else "mkfs.btrfs", "-q", image)
        run_command("mount", "-o", "loop", image, cluster.get_data_directory(name))
    try:
        cluster.start_cluster()
    except RuntimeError:
        if cluster.processes["master-1"].poll() and "btrfs" in cluster.read_log("master-1"):
            return "the nodes refuse btrfs"
        raise
    mount = cluster.mount_node()
    with ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        groups = list(
            pool.map(lambda index: write_files(mount / str(index)), range(DIRECTORY_COUNT))
        )
    time.sleep(8)  # A checkpoint writes the data, and the volume measures the disk.
    initial_bytes = get_available_bytes(mount)
    deleted_paths = [
        path
        for group_index, paths in enumerate(groups)
        for index, path in enumerate(paths)
        if (group_index + index) % 10
    ]
    with ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        list(pool.map(Path.unlink, sorted(deleted_paths, key=lambda path: int(path.name))))
    deleted_bytes = len(deleted_paths) * FILE_SIZE
    time.sleep(
        40
    )  # The volume counts deleted bytes as available until it has measured the disks again.
    has_returned = poll_until(
        lambda: get_available_bytes(mount) - initial_bytes >= 0.75 * deleted_bytes, 50
    )
    space_line = next(
        line
        for line in cluster.run_client("status").stdout.splitlines()
        if line.startswith("Space")
    )
    return check_behavior(
        has_returned,
        f"deleted {deleted_bytes // MIB} MiB, and "
        f"{(get_available_bytes(mount) - initial_bytes) // MIB} MiB returned. {space_line}",
    )


@pytest.mark.parametrize("case", [Case("btrfs_keeps_deleted_space", run_scenario, 170)], ids=str)
def test_btrfs_keeps_deleted_space(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
