"""open must use the mode that another host's chmod has set, also while the file grows.

Steps, with no fault: another mount appends to a log, which root reads with sendfile on the first
mount. The other mount alternates the mode between 0644 and 0600. After each chmod has returned,
and the first mount has read quorumfs.newest_txid, uid 1001 opens the log there.
- pid_namespace: the first mount is strict, and its daemon has its own PID namespace.
- lagging: it is root's ordinary lagging mount.
Expected: every open succeeds with mode 0644, and fails with mode 0600.
Control: nothing is appended.
"""

import collections
import multiprocessing
import os
import time
from pathlib import Path
from typing import Any, Callable

import pytest

from regressions.support.containers import mount_in_pid_namespace, read_with_sendfile
from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

LOAD_DURATION, USER_ID = 10, 1001


def repeat_call(path: Path, flags: int, function: Callable[[int], object], deadline: float) -> None:
    descriptor = os.open(path, flags)
    while time.monotonic() < deadline:
        function(descriptor)
        time.sleep(0.002)


def can_user_open(path: Path) -> bool:
    if (pid := os.fork()) == 0:
        os.setgroups([])
        os.setgid(USER_ID)
        os.setuid(USER_ID)
        os._exit(isinstance(try_call(os.open, path, os.O_RDONLY), str))
    return os.waitpid(pid, 0)[1] == 0


def open_after_chmod(context: Context, has_pid_namespace: bool) -> str:
    cluster = Cluster(context).start_nodes(slaves=1)
    remote_path = cluster.mount_node("master-2") / "log"
    remote_path.write_text("x")
    mount_point = (
        mount_in_pid_namespace(cluster) if has_pid_namespace else cluster.mount_node("slave-1")
    )
    os.getxattr(mount_point, "quorumfs.newest_txid")
    deadline = time.monotonic() + LOAD_DURATION
    jobs: list[tuple[Any, ...]] = [(mount_point / "log", os.O_RDONLY, read_with_sendfile)]
    if not context.is_control:
        jobs.append(
            (remote_path, os.O_WRONLY | os.O_APPEND, lambda descriptor: os.write(descriptor, b"x"))
        )
    for job in jobs:
        multiprocessing.get_context("fork").Process(
            target=repeat_call, args=(*job, deadline)
        ).start()
    counts: collections.Counter[Any] = collections.Counter()
    while time.monotonic() < deadline:
        for mode in (0o644, 0o600):
            remote_path.chmod(mode)
            os.getxattr(mount_point, "quorumfs.newest_txid")
            counts[
                f"{mode:04o} {'allowed' if can_user_open(mount_point / 'log') else 'denied'}"
            ] += 1
    return check_behavior(
        set(counts) == {"0644 allowed", "0600 denied"}, f"counts={dict(sorted(counts.items()))}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("pid_namespace", lambda context: open_after_chmod(context, has_pid_namespace=True)),
        Case("lagging", lambda context: open_after_chmod(context, has_pid_namespace=False)),
    ],
    ids=str,
)
def test_growing_file_keeps_old_mode(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
