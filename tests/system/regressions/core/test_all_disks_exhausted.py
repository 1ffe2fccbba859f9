"""A deletion must free space after another program has taken the last byte of every disk.

Steps: store 64 MiB on three masters. Pause them while their disks fill, so that small writes
commit before the capacity follows. Delete the file.
Expected: its space returns on every disk. Control: 32 MiB stay free.
"""

import os
import shutil

import pytest

from regressions.support.cluster import MASTERS, MIB, pause_processes, poll_until, try_call
from regressions.support.disks import fill_filesystem, move_to_tmpfs
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]


def check_deletion(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, "--checkpoint-interval", "1s")
    directories = [cluster.get_data_directory(name) for name in NAMES]
    cluster.stop_processes(*NAMES)
    for directory in directories:
        move_to_tmpfs(directory, 192 * MIB)
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy()
    cluster.write_file("/large", os.urandom(64 * MIB))
    cluster.wait_until_replicated()
    with open(cluster.mount_node() / "small", "wb", buffering=0) as file:
        with pause_processes(cluster.get_pids(NAMES)):
            for directory in directories:
                fill_filesystem(filler_path := directory / "filler")
                if context.is_control:
                    os.truncate(filler_path, filler_path.stat().st_size - 32 * MIB)
        for _ in range(50):
            if try_call(file.write, os.urandom(30_000)) != 30_000:
                break
    result = cluster.run_client("rm", "/large", check=False)
    has_space = poll_until(
        lambda: all(shutil.disk_usage(directory).free > 48 * MIB for directory in directories), 60
    )
    return check_behavior(has_space, f"{has_space=} rm: {result}")


@pytest.mark.parametrize("case", [Case("deletion", check_deletion, timeout=150)], ids=str)
def test_all_disks_exhausted(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
