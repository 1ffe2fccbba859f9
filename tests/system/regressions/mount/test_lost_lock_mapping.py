"""After a session expires, a descriptor whose lock is gone can still store through a mapping,
and be cloned.

In each case, mount A opens one file twice and maps it through both descriptors. One of them
holds a flock. The daemon of A is paused until its session expires, which mount B notices by
acquiring the flock.
- unlocked_store_commits: B writes under its lock. Then A stores through the mapping whose lock
  is gone, and calls msync. Expected: the store is refused, and B's data stays.
- clone_source: B writes under its lock. Then A calls copy_file_range from the descriptor whose
  lock is gone.
  Expected: it fails, as read does.
With --control, only the descriptor that A stores through is mapped, and clone_source uses pread.
"""

import fcntl
import functools
import mmap
import os
import time

import pytest

from regressions.support.cluster import find_serving_daemon, pause_processes, try_call, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster


def store_and_sync(mapping: mmap.mmap) -> str:
    """Runs in a child process, because a refused store may raise SIGBUS."""
    if (pid := os.fork()) == 0:
        mapping[:4] = b"AAAA"
        os._exit(1 if try_call(mapping.flush) else 0)
    return "failure" if os.waitpid(pid, 0)[1] else "success"


def check_expiry(context: Context, case_name: str) -> str:
    cluster = start_cluster(context)
    first, second = mount_strict(cluster), mount_strict(cluster, node="master-2")
    (first / "data").write_bytes(b"o" * PAGE_SIZE)
    locked, lockless, remote = (
        os.open(mount_point / "data", os.O_RDWR) for mount_point in (first, first, second)
    )
    fcntl.flock(locked, fcntl.LOCK_EX)
    mapping = mmap.mmap(locked, PAGE_SIZE)
    other_mapping = None if context.is_control else mmap.mmap(lockless, PAGE_SIZE)
    with pause_processes([find_serving_daemon(context, first)]):
        fcntl.flock(remote, fcntl.LOCK_EX)
        os.pwrite(remote, b"BBBB", 0)
    wait_until(lambda: try_call(os.pread, lockless, 4, 0) == b"BBBB", "mount A has a new session")
    time.sleep(1)
    assert try_call(os.pwrite, locked, b"AAAA", 0) == "EIO"
    if case_name == "clone_source":
        destination = os.open(first / "copy", os.O_WRONLY | os.O_CREAT)
        result = (
            try_call(os.pread, locked, 4, 0)
            if context.is_control
            else try_call(os.copy_file_range, locked, destination, PAGE_SIZE, 0, 0)
        )
        return check_behavior(
            isinstance(result, str), f"result={result!r} copy={(first / 'copy').read_bytes()[:4]!r}"
        )
    if other_mapping:
        assert other_mapping[:4] == b"BBBB"
    result, contents = store_and_sync(mapping), os.pread(remote, 4, 0)
    expected = ("failure", b"BBBB")
    return check_behavior(
        (result, contents) == expected,
        f"store and msync={result}, file={contents!r}; expected={expected}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_expiry, case_name=name))
        for name in ("unlocked_store_commits", "clone_source")
    ],
    ids=str,
)
def test_lost_lock_mapping(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
