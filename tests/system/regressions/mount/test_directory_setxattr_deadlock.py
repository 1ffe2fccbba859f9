"""setxattr of a directory on a writable lagging mount must not deadlock.

Steps, repeated for up to ROUND_COUNT directories and with no fault: the lagging mount stats the
files of a directory. Another mount rewrites one of them. Then one thread on the lagging mount
sets a few xattrs of the directory.
Expected: every call returns within HANG_TIMEOUT (three times the client's timeout). The control
omits the rewrite.
"""

import concurrent.futures
import os
import time
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, start_call
from regressions.support.runner import Case, Context, check_behavior, run_case

ROUND_COUNT, FILE_COUNT, XATTR_COUNT, HANG_TIMEOUT = 40, 4, 5, 30


def set_xattrs(directory: Path) -> None:
    for index in range(XATTR_COUNT):
        os.setxattr(directory, f"user.tag-{index}", b"value")


def check_setxattr_returns(context: Context) -> str:
    cluster = Cluster(context).start_nodes(slaves=1)
    strict, lagging = cluster.mount_node(), cluster.create_mount_point()
    names = [f"directory-{index}" for index in range(ROUND_COUNT)]
    for name in names:
        (strict / name).mkdir()
        for index in range(FILE_COUNT):
            (strict / name / f"file-{index}").write_bytes(b"old")
    cluster.run_client("mount", "--node", "slave-1", "--writable", lagging)
    cluster.run_client("wait", lagging)
    time.sleep(1.5)

    for name in names:
        for index in 3 * list(range(FILE_COUNT)):
            (lagging / name / f"file-{index}").stat()
        if not context.is_control:
            (strict / name / "file-0").write_bytes(b"new")
        call = start_call(set_xattrs, lagging / name)
        concurrent.futures.wait([call], 2)
        probe = start_call(os.stat, lagging / name / "file-1")
        concurrent.futures.wait([call, probe], HANG_TIMEOUT)
        check_behavior(
            call.done() and probe.done(),
            f"{name} after {HANG_TIMEOUT} s: has_setxattr_returned="
            f"{call.done()} has_stat_of_a_file_returned={probe.done()}",
        )
        check_behavior(not call.result(), f"setxattr of {name} failed with {call.result()}")
    return f"all calls returned in {ROUND_COUNT} rounds"


@pytest.mark.parametrize("case", [Case("setxattr", check_setxattr_returns, timeout=120)], ids=str)
def test_directory_setxattr_deadlock(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
