"""A failed lookup of a directory's old name must not unmount the filesystems below that
directory.

Steps: on strict mount A, project/cache is a tmpfs with one file. 25 s later, mount B renames
project to renamed. An unprivileged process on A tests whether project exists.
Expected: the tmpfs and its file are at renamed/cache.
With --control, that process tests the new name instead.
"""

import os
import time

import pytest

from regressions.support.cluster import Cluster, create_directory, get_user_prefix, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case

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


@pytest.mark.parametrize(
    "case", [Case("remote_rename_unmounts_nested_mount", rename_parent_of_mount)], ids=str
)
def test_remote_rename_unmounts_nested_mount(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
