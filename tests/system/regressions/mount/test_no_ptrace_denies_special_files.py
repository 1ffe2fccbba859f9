"""A daemon without CAP_SYS_PTRACE must allow the calls on a FIFO that the modes allow.

Steps, with no fault: root mounts without that capability, as under `docker run --pid=host
--cap-add SYS_ADMIN`, and creates a 0644 FIFO in a directory of uid 1001. That user calls lstat
on it, opens it for reading, and removes it.
Expected: all three succeed.
Control: the daemon keeps the capability.
"""

import os

import pytest

from regressions.support.cluster import Cluster, create_directory, run_command, try_call
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

USER_ID = 1001


def use_fifo(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    prefix = [] if context.is_control else ["setpriv", "--bounding-set", "-sys_ptrace"]
    run_command(
        *prefix,
        BINARY,
        "mount",
        mount_point := cluster.create_mount_point(),
        env=cluster.get_client_environment(),
    )
    path = create_directory(mount_point / "home") / "fifo"
    os.chown(path.parent, USER_ID, USER_ID)
    os.mkfifo(path, 0o644)
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    results = {
        "lstat": try_call(os.lstat, path),
        "open": try_call(os.open, path, os.O_RDONLY | os.O_NONBLOCK),
        "unlink": try_call(os.unlink, path),
    }
    errors = {name: result for name, result in results.items() if isinstance(result, str)}
    return check_behavior(not errors, f"{errors=}")


@pytest.mark.parametrize("case", [Case("use_fifo", use_fifo)], ids=str)
def test_no_ptrace_denies_special_files(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
