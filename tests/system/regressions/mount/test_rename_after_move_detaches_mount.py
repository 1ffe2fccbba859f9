"""A rename inside a directory that another host has renamed must keep that directory's entry.

Steps: a thread calls stat on /old of a strict mount. Another mount renames /old to /new. The
same thread then renames /new/draft to /new/final.
- nested_mount: a tmpfs has been on /old/scratch for 7 s, so the daemon follows it. At the end,
  the thread writes /new/scratch/output.
- getcwd: /old is the working directory.
Expected: the tmpfs stays mounted and the cluster does not get `output`; getcwd shows /new.
Control: the thread calls stat on another file before the other mount's rename.
"""

import os
import time
from pathlib import Path

import pytest

from regressions.support.cluster import create_directory, run_command, try_call
from regressions.support.containers import is_mounted
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

MOUNT_SCAN_DELAY = 7


def rename_after_move(context: Context, local: Path, remote: Path) -> None:
    (local / "old/draft").touch()
    (local / "old").stat()
    if context.is_control:
        (local / "old/draft").stat()
    os.rename(remote / "old", remote / "new")
    os.rename(local / "new/draft", local / "new/final")


def check_nested_mount(context: Context) -> str:
    cluster = start_cluster(context)
    local, remote = mount_strict(cluster), mount_strict(cluster, node="master-2")
    run_command("mount", "-t", "tmpfs", "tmpfs", create_directory(local / "old/scratch"))
    time.sleep(MOUNT_SCAN_DELAY)
    rename_after_move(context, local, remote)
    (local / "new/scratch/output").write_bytes(b"private")
    is_attached = is_mounted(local / "new/scratch")
    cluster_names = os.listdir(remote / "new/scratch")
    return check_behavior(is_attached and not cluster_names, f"{is_attached=} {cluster_names=}")


def check_working_directory(context: Context) -> str:
    cluster = start_cluster(context)
    local, remote = mount_strict(cluster), mount_strict(cluster, node="master-2")
    os.chdir(create_directory(local / "old"))
    rename_after_move(context, local, remote)
    result = try_call(os.getcwd)
    return check_behavior(result == str(local / "new"), f"getcwd={result}")


@pytest.mark.parametrize(
    "case",
    [Case("nested_mount", check_nested_mount), Case("getcwd", check_working_directory)],
    ids=str,
)
def test_rename_after_move_detaches_mount(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
