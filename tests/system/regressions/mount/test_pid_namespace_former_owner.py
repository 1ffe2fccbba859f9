"""The former owner of a file must lose its rights when another host's chown has returned.

Steps, with no fault: the daemon of a strict mount has its own PID namespace. A file of uid 1001
is in a sticky directory, and that mount has called stat on it. Another mount gives the file to
uid 1002, sets mode 0600 and writes contents of another size. One second later uid 1001, outside
the daemon's namespace, uses the file's absolute path:
- chmod: it calls chmod(2) with mode 0666, with no stat before it;
- unlink: it removes the file.
Expected: EPERM, and the file is unchanged.
Control: the daemon shares the caller's PID namespace.
"""

import os
import time
from pathlib import Path
from typing import Callable

import pytest

from regressions.support.containers import mount_in_pid_namespace
from regressions.support.cluster import Cluster, create_directory, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

FORMER_UID, NEW_UID = 1001, 1002


def change_as_former_owner(context: Context, change_file: Callable[[Path], None]) -> str:
    cluster = Cluster(context).start_nodes()
    remote_path = create_directory(cluster.mount_node("master-2") / "spool") / "file"
    local_path = (
        cluster.mount_node("master-1") if context.is_control else mount_in_pid_namespace(cluster)
    ) / "spool/file"
    remote_path.parent.chmod(0o1777)
    remote_path.write_text("draft")
    os.chown(remote_path, FORMER_UID, FORMER_UID)
    local_path.stat()
    os.chown(remote_path, NEW_UID, NEW_UID)
    remote_path.chmod(0o600)
    remote_path.write_text("private contents")
    time.sleep(1)
    os.setgroups([])
    os.setgid(FORMER_UID)
    os.setuid(FORMER_UID)
    result = try_call(change_file, local_path)
    remote_mode = try_call(lambda: oct(remote_path.stat().st_mode & 0o777))
    return check_behavior(
        result is not None and remote_mode == "0o600", f"error={result} {remote_mode=}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(
            "chmod",
            lambda context: change_as_former_owner(context, lambda path: os.chmod(path, 0o666)),
        ),
        Case("unlink", lambda context: change_as_former_owner(context, os.unlink)),
    ],
    ids=str,
)
def test_pid_namespace_former_owner(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
