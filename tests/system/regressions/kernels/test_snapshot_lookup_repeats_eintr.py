"""On Linux 6.1 without a quorum, an open in a snapshot must fail with EIO after the timeout.

Steps: stat a directory of a --snapshot mount, stop the master, and call open(2) on a name in it
up to 5 times.
Expected: at most the first call fails with EINTR. Python, Go and Rust repeat EINTR without a
limit.
With --control, the name is in the live tree.
"""

import ctypes
import errno
import os
import time

import pytest

from regressions.support.connectors import NEEDS_GUEST, mount_cluster, start_cluster
from regressions.support.cluster import create_directory, pause_processes
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case


def run_scenario(context: Context) -> str:
    cluster = start_cluster(context, 1, timeout=2)
    (create_directory(mount_cluster(cluster) / "build") / "file").write_text("contents")
    cluster.run_client("snapshot", "create", "daily")
    directory = (
        mount_cluster(cluster, *([] if context.is_control else ["--snapshot", "daily"])) / "build"
    )
    directory.stat()
    results: list[str] = []
    with pause_processes(cluster.get_pids(["master-1"])):
        time.sleep(2)
        while len(results) < 5 and set(results) <= {"EINTR"}:
            descriptor = LIBC.open(bytes(directory / "file"), os.O_RDONLY)
            results.append("ok" if descriptor >= 0 else errno.errorcode[ctypes.get_errno()])
    return check_behavior(results.count("EINTR") <= 1, f"results={results}")


@NEEDS_GUEST
@pytest.mark.parametrize("case", [Case("snapshot_lookup", run_scenario, 150)], ids=str)
def test_snapshot_lookup_repeats_eintr(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
