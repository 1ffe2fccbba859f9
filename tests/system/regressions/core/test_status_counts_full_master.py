"""`status` must not count a master that has stalled on a full disk as a spare.

Steps, with three masters:
1. Another program fills the disk of master-3. Write symbolic links for 12 s, so that the
   checkpoint of master-3 waits for space.
2. If `status` says that the cluster can lose one more master, kill master-1.
3. Write a file of 1 MiB, and then symbolic links.
Expected: those writes succeed. Control: the disk is not filled.
"""

import os
import time

import pytest

from regressions.support.cluster import MIB, try_call
from regressions.support.disks import erase_directory, fill_filesystem
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_spare(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--client-timeout", "3s", "--checkpoint-interval", "1s", log_size="8MiB"
    )
    cluster.stop_processes("master-3")
    erase_directory(cluster.get_data_directory("master-3"))  # A copied log would be sparse.
    cluster.move_to_loop_disk("master-3", 256 * MIB)
    cluster.start_processes("master-3")
    cluster.wait_until_healthy()
    mount_point = cluster.mount_node("master-2")
    if not context.is_control:
        fill_filesystem(cluster.get_data_directory("master-3") / "filler")
    for index in range(240):
        os.symlink("x" * 900, mount_point / f"before-{index}")
        time.sleep(0.05)
    summary = cluster.get_status_summary()
    if "can lose 1 more master" not in summary:
        return summary
    cluster.kill_processes("master-1")
    results = [try_call((mount_point / "large").write_bytes, os.urandom(MIB))]
    for index in range(3000):
        if error := try_call(os.symlink, "x" * 900, mount_point / f"after-{index}"):
            results.append(f"{error} at index={index}")
            break
    return check_behavior(results == [MIB], f"results={results} after status={summary!r}")


@pytest.mark.parametrize("case", [Case("full_disk", check_spare, 120)], ids=str)
def test_status_counts_full_master(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
