"""An exclusive flock on a file in a snapshot must not be granted twice.

Steps: open one file of a snapshot twice in one mount, and call flock(LOCK_EX | LOCK_NB) on both
descriptors, as two instances of a script that locks its own file do.
Expected: at most one call succeeds, as on a read-only local filesystem.
Control: the live file is locked.
"""

import fcntl
import os

import pytest

from regressions.support.cluster import try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import start_cluster


def lock_file_twice(context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    (mount / "job.sh").write_text("true\n")
    cluster.run_client("snapshot", "create", "release")
    path = mount / ("job.sh" if context.is_control else ".snapshots/release/job.sh")
    results = [
        try_call(fcntl.flock, os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        or "granted"
        for _ in range(2)
    ]
    return check_behavior(results.count("granted") <= 1, f"results={results}")


@pytest.mark.parametrize("case", [Case("lock_file_twice", lock_file_twice)], ids=str)
def test_snapshot_locks_exclude_nobody(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
