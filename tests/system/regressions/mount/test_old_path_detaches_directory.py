"""A call through a directory's old name, during another host's rename, detaches that directory.

Steps: a process works in /job-0. In each round another mount renames /job-N to /job-N+1, and within
10 ms of that call's start, the process creates or stats /job-N/file. The process's own mount
renames nothing. In the case nested_mount, a tmpfs has been on /job-0/scratch for 7 s. There is no
fault.
Expected: getcwd shows the new path within 15 s, and the tmpfs stays mounted.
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
from regressions.support.cluster import (
    Cluster,
    create_directory,
    poll_until,
    run_command,
    start_call,
    try_call,
)
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

pytestmark = mark_known_bug("old_path_detaches_directory", "nested_mount")

MOUNT_SCAN_DELAY = 7
DURATION = 15


def create_file(path: Path) -> None:
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT))


def check_working_directory(
    context: Context,
    function: Callable[[Path], object] = os.stat,
    is_lagging: bool = False,
    has_nested_mount: bool = False,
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
    if has_nested_mount:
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
        poll_until(lambda: try_call(os.getcwd) == str(directory), timeout=15)
        path = try_call(os.getcwd)
        is_mounted = os.path.ismount(directory / "scratch") if has_nested_mount else False
        check_behavior(
            path == str(directory) and is_mounted == has_nested_mount,
            f"round={index}: getcwd={path} {is_mounted=}",
        )
        time.sleep(0.015)
    return f"round_count={index}"


@pytest.mark.parametrize(
    "case",
    [
        Case("strict_stat", check_working_directory),
        Case("strict_create", functools.partial(check_working_directory, function=create_file)),
        Case("lagging_stat", functools.partial(check_working_directory, is_lagging=True)),
        Case(
            "lagging_create",
            functools.partial(check_working_directory, function=create_file, is_lagging=True),
        ),
        Case("nested_mount", functools.partial(check_working_directory, has_nested_mount=True)),
    ],
    ids=str,
)
def test_old_path_detaches_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
