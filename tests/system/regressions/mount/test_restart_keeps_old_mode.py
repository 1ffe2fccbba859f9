"""After a daemon restart, open must use the current mode of a file that was open during the
restart.

Steps: root has a file open for reading while the daemon is killed. It then closes the file and
calls stat on it. Another mount changes the mode, and stat on the first mount shows the new one.
Uid 1001 reads or runs the file.
- revoked: 0644 to 0600, on a lagging mount whose daemon has its own PID namespace.
- granted: 0600 to 0644, on root's ordinary lagging mount.
- setuid: 04755 to 0755 for a copy of id(1), on root's ordinary strict mount with `suid`, the
  default under mount(8).
Expected: denied; allowed; the program runs as uid 1001.
Control: the daemon is not killed.
"""

import os
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.containers import mount_in_pid_namespace, restart_daemon
from regressions.support.cluster import Cluster, get_access, get_user_prefix, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

RECOVERY_DELAY = 5


def change_mode_after_restart(
    context: Context, cluster: Cluster, mount_point: Path, old_mode: int, new_mode: int
) -> Path:
    remote_path, local_path = cluster.mount_node("master-2") / "id", mount_point / "id"
    shutil.copyfile("/usr/bin/id", remote_path)
    remote_path.chmod(old_mode)
    cluster.run_client("wait", mount_point)
    descriptor = os.open(local_path, os.O_RDONLY)
    if not context.is_control:
        restart_daemon(context, mount_point)
    try_call(os.close, descriptor)
    local_path.stat()
    remote_path.chmod(new_mode)
    time.sleep(RECOVERY_DELAY)
    cluster.run_client("wait", mount_point)
    assert local_path.stat().st_mode & 0o7777 == new_mode
    return local_path


def read_after_chmod(context: Context, is_revoked: bool) -> str:
    old_mode, new_mode, expected = (
        (0o644, 0o600, "denied") if is_revoked else (0o600, 0o644, "allowed")
    )
    cluster = Cluster(context).start_nodes(slaves=1)
    mount_point = (
        mount_in_pid_namespace(cluster, "--node", "slave-1")
        if is_revoked
        else cluster.mount_node("slave-1")
    )
    path = change_mode_after_restart(context, cluster, mount_point, old_mode, new_mode)
    access = get_access(get_user_prefix(1001, 1001), "read", path)
    return check_behavior(access == expected, f"mode={new_mode:04o} {access=} {expected=}")


def execute_after_chmod(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    cluster.run_client("mount", "-o", "suid", mount_point := cluster.create_mount_point())
    path = change_mode_after_restart(context, cluster, mount_point, 0o4755, 0o755)
    effective_uid = int(run_command(*get_user_prefix(1001, 1001), path, "-u").stdout)
    return check_behavior(effective_uid == 1001, f"mode=0755 {effective_uid=}")


@pytest.mark.parametrize(
    "case",
    [
        Case("revoked", lambda context: read_after_chmod(context, is_revoked=True)),
        Case("granted", lambda context: read_after_chmod(context, is_revoked=False)),
        Case("setuid", execute_after_chmod),
    ],
    ids=str,
)
def test_restart_keeps_old_mode(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
