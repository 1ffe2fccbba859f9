"""A call through a directory's old name, during another host's rename, detaches that directory.

Steps: a process works in /job-0. On a strict mount, a tmpfs has been on /job-0/scratch for 7 s.
In each round another mount renames /job-N to /job-N+1, and within 10 ms of that call's start, the
process creates or stats /job-N/file. The process's own mount renames nothing. The
process then reads `quorumfs.newest_txid` and calls getcwd. A wrong result is read again after 6 s.
There is no fault.
Expected: getcwd shows the new path, and a write into the tmpfs does not reach the cluster.
With --control, the call on /job-N/file ends before the rename begins.
"""

import functools
import os
import random
import time
from pathlib import Path
from typing import Callable

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, create_directory, run_command, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

pytestmark = mark_known_bug("old_path_detaches_directory")

MOUNT_SCAN_DELAY = 7
DURATION = 15
CALLS: dict[str, Callable[[Path], object]] = {
    "create": lambda path: os.close(os.open(path, os.O_WRONLY | os.O_CREAT)),
    "stat": os.stat,
}


def check_working_directory(
    context: Context, function: Callable[[Path], object], is_lagging: bool
) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    remote = mount_strict(cluster)
    if is_lagging:
        local = mount_strict(cluster, "--writable", node="cache-1")
    else:
        local = mount_strict(cluster, node="master-2")
    create_directory(remote / "job-0/scratch")
    os.getxattr(local, "quorumfs.newest_txid")
    os.chdir(local / "job-0")
    if not is_lagging:
        run_command("mount", "-t", "tmpfs", "tmpfs", local / "job-0/scratch")
        time.sleep(MOUNT_SCAN_DELAY)
    deadline, index = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        old_name, new_name = f"job-{index}", f"job-{index + 1}"
        index += 1
        if context.is_control:
            try_call(function, local / old_name / "file")
        rename = start_call(os.rename, remote / old_name, remote / new_name)
        time.sleep(random.random() * 0.01)
        if not context.is_control:
            try_call(function, local / old_name / "file")
        assert rename.result() is None
        os.getxattr(local, "quorumfs.newest_txid")
        directory = local / new_name
        if try_call(os.getcwd) != str(directory):
            time.sleep(6)
            path, has_leaked = try_call(os.getcwd), False
            if not is_lagging:
                (directory / "scratch/output").write_bytes(b"private")
                has_leaked = (remote / new_name / "scratch/output").exists()
            check_behavior(
                path == str(directory) and not has_leaked,
                f"round={index}: getcwd={path} after 6 s, {has_leaked=}",
            )
        time.sleep(0.015)
    return f"round_count={index}"


@pytest.mark.parametrize(
    "case",
    [
        Case(
            f"{kind}_{name}",
            functools.partial(
                check_working_directory, function=function, is_lagging=kind == "lagging"
            ),
        )
        for kind in ("strict", "lagging")
        for name, function in CALLS.items()
    ],
    ids=str,
)
def test_old_path_detaches_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
