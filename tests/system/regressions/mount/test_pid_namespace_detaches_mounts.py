"""A filesystem that is mounted below a QuorumFS directory must stay there when the daemon has
its own PID namespace.

Steps: a process outside that namespace mounts a tmpfs on PROJECT/scratch and creates a file in
it.
- remote_rename: another mount then renames PROJECT. There is no fault.
- rename_and_restart: PROJECT had been renamed by another mount before the tmpfs was mounted. The
  daemon is killed.
- own_move_and_restart: the same mount moves PROJECT to another parent, and the daemon is killed.
Expected: PROJECT/scratch still shows the file, and a new file there does not reach the cluster.
- working_directory: as rename_and_restart, with PROJECT as a working directory and no tmpfs.
  getcwd must return its path. Control: the daemon shares the caller's PID namespace.
"""

import functools
import os

import pytest

from harness import mark_known_bug
from regressions.support.containers import mount_in_pid_namespace, restart_daemon
from regressions.support.cluster import Cluster, create_directory, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("2.11", "remote_rename", "rename_and_restart", "working_directory")


def use_nested_mount(context: Context, case_name: str) -> str:
    cluster = Cluster(context).start_nodes()
    remote = cluster.mount_node("master-2")
    local = (
        cluster.mount_node("master-1") if context.is_control else mount_in_pid_namespace(cluster)
    )
    old_path, new_path = "incoming/project", "project"
    create_directory(local / old_path / "scratch")
    os.listdir(local / old_path / "scratch")
    if case_name in ("rename_and_restart", "working_directory"):
        os.rename(remote / old_path, remote / new_path)
        old_path = new_path
    if case_name == "working_directory":
        os.chdir(local / new_path)
        restart_daemon(context, local)
        os.stat(local / new_path)
        result = try_call(os.getcwd)
        return check_behavior(result == str(local / new_path), f"getcwd returned {result}")
    run_command("mount", "-t", "tmpfs", "tmpfs", local / old_path / "scratch")
    (local / old_path / "scratch" / "first").touch()
    if old_path != new_path:
        renaming_mount = remote if case_name == "remote_rename" else local
        os.rename(renaming_mount / old_path, renaming_mount / new_path)
    if case_name.endswith("restart"):
        restart_daemon(context, local)
    local_names = os.listdir(local / new_path / "scratch")
    (local / new_path / "scratch" / "second").touch()
    cluster_names = os.listdir(remote / new_path / "scratch")
    return check_behavior(
        (local_names, cluster_names) == (["first"], []), f"{local_names=} {cluster_names=}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(use_nested_mount, case_name=name))
        for name in (
            "remote_rename",
            "rename_and_restart",
            "own_move_and_restart",
            "working_directory",
        )
    ],
    ids=str,
)
def test_pid_namespace_detaches_mounts(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
