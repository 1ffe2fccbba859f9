"""Readahead through a write-only descriptor must not deadlock the mount's daemon.

Steps, in one thread of an unprivileged user: write a file, open it with O_WRONLY, call
posix_fadvise(POSIX_FADV_WILLNEED), and open the file a second time.
Expected: every call returns, and the mount still answers a stat of another name.
With --control, the first descriptor is O_RDWR.
"""

import os
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, poll_until, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount, Worker, find_blocked_worker, read_kernel_stack

CALL_TIMEOUT = 25
USER_ID = 1001


def advise_and_reopen(path: Path, access_mode: int) -> None:
    os.setuid(USER_ID)
    path.write_bytes(os.urandom(500_000))
    descriptor = os.open(path, access_mode)
    try_call(os.posix_fadvise, descriptor, 0, 0, os.POSIX_FADV_WILLNEED)
    os.close(os.open(path, os.O_RDONLY))
    os.close(descriptor)


def run_scenario(context: Context, *options: str) -> str:
    mount = Mount(Cluster(context).start_nodes("--masters", 3, slaves=1), *options)
    path = mount.path / "file"
    path.touch()
    os.chown(path, USER_ID, USER_ID)
    worker = Worker(2, advise_and_reopen, path, os.O_RDWR if context.is_control else os.O_WRONLY)
    is_blocked = find_blocked_worker([worker], CALL_TIMEOUT) is not None
    answers_stat = poll_until(start_call(os.stat, mount.path / "other").done, 3)
    return check_behavior(
        not is_blocked and answers_stat and not worker.has_failed.value,
        f"round_count={worker.call_count.value} is_blocked={is_blocked} "
        f"answers_stat={answers_stat} "
        f"event loop: {read_kernel_stack(mount.daemon.pid, 3)}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("strict", run_scenario),
        Case("lagging", lambda context: run_scenario(context, "--node", "slave-1", "--writable")),
    ],
    ids=str,
)
def test_readahead_deadlocks_daemon(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
