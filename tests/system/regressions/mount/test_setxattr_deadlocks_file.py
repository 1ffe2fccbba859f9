"""The permission check of setxattr must not deadlock a file on a strict mount with
default_permissions.

Steps: another mount appends to a log. On this mount, one process polls the log's size with
lseek(SEEK_END), and another repeats setxattr on it.
Expected: every call returns, and every append succeeds.
With --control, the size is polled with fstat.
"""

import os
from typing import Any

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount, Worker, find_blocked_worker, read_kernel_stack

LOAD_DURATION = 20
CALL_TIMEOUT = 25


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    remote, mount = Mount(cluster), Mount(cluster, "-o", "default_permissions")
    remote_writer = os.open(remote.path / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    reader = os.open(mount.path / "log", os.O_RDONLY)
    calls: list[tuple[Any, ...]] = [
        (os.setxattr, reader, "user.state", b"active"),
        (os.fstat, reader) if context.is_control else (os.lseek, reader, 0, os.SEEK_END),
        (os.write, remote_writer, b"line\n"),
    ]
    workers = [Worker(LOAD_DURATION, *call) for call in calls]
    is_blocked = find_blocked_worker(workers, CALL_TIMEOUT) is not None
    result = try_call(os.write, remote_writer, b"x")
    return check_behavior(
        not is_blocked and result == 1 and not any(worker.has_failed.value for worker in workers),
        f"is_blocked={is_blocked} call_count={workers[0].call_count.value} remote_append={result} "
        f"{read_kernel_stack(workers[0].pid, 6)}",
    )


@pytest.mark.parametrize("case", [Case("setxattr", run_scenario)], ids=str)
def test_setxattr_deadlocks_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
