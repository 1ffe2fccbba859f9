"""A failed lookup of a directory's old name must not unmount the filesystems below that
directory.

Steps: on strict mount A, project/cache is a tmpfs with one file. 25 s later, mount B renames
project to renamed. An unprivileged process on A tests whether project exists.
Expected: the tmpfs and its file are at renamed/cache.
With --control, that process tests the new name instead.
In the case `file`, the mount point is a file, and mount B renames that.
"""

import os
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, create_directory, get_user_prefix, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("2.11", "file")

# Longer than the daemon follows a directory that may be a working directory.
IDLE_SECONDS = 25


def rename_parent_of_mount(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    local_view, remote_view = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    run_command("mount", "-t", "tmpfs", "tmpfs", create_directory(local_view / "project/cache"))
    (local_view / "project/cache/data").write_text("data")
    time.sleep(IDLE_SECONDS)
    os.rename(remote_view / "project", remote_view / "renamed")
    tested_path = local_view / ("renamed" if context.is_control else "project")
    run_command(*get_user_prefix(1001, 1001), "test", "-e", tested_path, check=False)
    cache = local_view / "renamed/cache"
    names = os.listdir(cache)
    return check_behavior(
        names == ["data"], f"renamed/cache: is_mount={os.path.ismount(cache)} names={names}"
    )


def rename_file_mount_point(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    local_view, remote_view = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    (context.directory / "local").write_text("local")
    (local_view / "settings").write_text("shared")
    run_command("mount", "--bind", context.directory / "local", local_view / "settings")
    renamed_name = "other" if context.is_control else "settings"
    (remote_view / renamed_name).touch()
    os.rename(remote_view / renamed_name, remote_view / "renamed")
    (local_view / "settings").exists()
    os.rename(remote_view / "renamed", remote_view / renamed_name)
    contents = (local_view / "settings").read_text()
    return check_behavior(contents == "local", f"{contents=}")


@pytest.mark.parametrize(
    "case",
    [
        Case("remote_rename_unmounts_nested_mount", rename_parent_of_mount),
        Case("file", rename_file_mount_point),
    ],
    ids=str,
)
def test_remote_rename_unmounts_nested_mount(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
