"""Read errors that end after 5 s, and damage nothing on any disk, must not destroy file data.

Steps, with three masters:
1. Write /old, whose chunk ends within a block of a packed segment. Evict it from the page cache.
2. Fail all reads of the three disks for 5 s, and write /new meanwhile. Writes keep working.
3. Restart the masters, and read /old.
Expected: it is readable. Control: the reads fail for 2 s.
"""

import os
import time

import pytest

from regressions.support.cluster import MASTERS, MIB, start_call
from regressions.support.disks import READ, FaultyDisks
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]


def check_old_file(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", len(NAMES))
    cluster.stop_processes(*NAMES)
    directories = [cluster.get_data_directory(name) for name in NAMES]
    disks = FaultyDisks(context, directories, size=512 * MIB)
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy()
    mount_point = cluster.mount_node()
    data = os.urandom(9000)
    (mount_point / "old").write_bytes(data)
    time.sleep(3)
    for directory in directories:
        for path in (directory / "chunks").glob("*.segment"):
            with open(path, "rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    disks.call_images(directories, "set_fault", failing_opcodes=(READ,))
    write = start_call((mount_point / "new").write_bytes, os.urandom(9000))
    time.sleep(2 if context.is_control else 5)
    disks.call_images(directories, "set_fault")
    write.result()
    time.sleep(2)
    cluster.stop_processes(*NAMES)
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy(5, check=False)
    contents = cluster.read_file("/old")
    return check_behavior(contents == data, cluster.get_status_summary())


@pytest.mark.parametrize("case", [Case("all_masters", check_old_file, 120)], ids=str)
def test_read_errors_zero_shared_block(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
