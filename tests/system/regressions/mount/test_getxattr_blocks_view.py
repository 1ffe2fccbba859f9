"""The kernel's own GETXATTR under an inode's lock must not deadlock with the view of a writable
lagging mount.

Steps: another mount appends to a log that has an xattr. On the lagging mount, one process polls
the log's size with lseek(SEEK_END), and another repeats fchown. No name changes.
Expected: no call takes 5 s.
With --control, the size is polled with fstat.
"""

import os
from typing import Any

import pytest

from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount, Worker, find_blocked_worker, read_kernel_stack

LOAD_DURATION = 30
CALL_TIMEOUT = 5


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1)
    strict, lagging = Mount(cluster), Mount(cluster, "--node", "slave-1", "--writable")
    remote_writer = os.open(strict.path / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.setxattr(remote_writer, "user.origin", b"render-1")
    cluster.run_client("wait", lagging.path)
    reader = os.open(lagging.path / "log", os.O_RDONLY)
    writer = os.open(lagging.path / "log", os.O_WRONLY | os.O_APPEND)
    calls: list[tuple[Any, ...]] = [
        (os.fchown, writer, 0, 0),
        (os.fstat, reader) if context.is_control else (os.lseek, reader, 0, os.SEEK_END),
        (os.write, remote_writer, b"remote\n"),
    ]
    workers = [Worker(LOAD_DURATION, *call) for call in calls]
    is_blocked = find_blocked_worker(workers, CALL_TIMEOUT) is not None
    return check_behavior(
        not is_blocked and not any(worker.has_failed.value for worker in workers),
        f"is_blocked={is_blocked} call_count={workers[0].call_count.value} "
        f"{read_kernel_stack(workers[0].pid, 6)}",
    )


@pytest.mark.parametrize("case", [Case("fchown", run_scenario)], ids=str)
def test_getxattr_blocks_view(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
