"""Two shared mappings of one file, which was never renamed, must share their memory on one
mount.

Steps: the daemon of a strict mount has its own PID namespace. A process outside maps a file. The
daemon is paused for 2 s, during which another mount extends the file. The process opens and maps
the file again, and stores a byte through the first mapping.
Expected: the second mapping shows the byte, as a mutex or an atomic counter in the file
requires. Control: the daemon shares the caller's PID namespace.
"""

import mmap
import os
import time

import pytest

from harness import mark_known_bug
from regressions.support.containers import mount_in_pid_namespace
from regressions.support.cluster import Cluster, find_serving_daemon, pause_processes
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("2.28")

RECOVERY_DELAY = 3


def compare_mappings(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    remote_path = cluster.mount_node("master-2") / "file"
    remote_path.write_bytes(bytes(mmap.PAGESIZE))
    mount_point = (
        cluster.mount_node("master-1") if context.is_control else mount_in_pid_namespace(cluster)
    )
    first = mmap.mmap(os.open(mount_point / "file", os.O_RDWR), mmap.PAGESIZE)
    with pause_processes([find_serving_daemon(context, mount_point)]):
        os.truncate(remote_path, 2 * mmap.PAGESIZE)
        time.sleep(1)
    time.sleep(RECOVERY_DELAY)
    second = mmap.mmap(os.open(mount_point / "file", os.O_RDWR), mmap.PAGESIZE)
    assert first[0] == second[0] == 0
    first[0] = 7
    return check_behavior(second[0] == 7, f"{first[0]=} {second[0]=}")


@pytest.mark.parametrize("case", [Case("compare_mappings", compare_mappings)], ids=str)
def test_pid_namespace_splits_mappings(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
