"""A lock wait that fails with EINTR can leave the lock held, which blocks other hosts until the
file is closed.

Steps: mount B holds a lock. A process on mount A waits for it, while another thread of it reads
a mapping of the file. B unlocks. Once B sees that the lock is taken, it sends the waiter a
signal whose handler does not restart calls.
Expected: if the wait fails with EINTR, the lock is free for B within 5 s.
With --control, the mapping is not read.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
import threading
import time

import pytest

from regressions.support.cluster import MIB, poll_until, start_call, try_call
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster

FILE_SIZE, ROUND_COUNT = 64 * MIB, 60


def check_interrupted_waits(context: Context) -> str:
    cluster = start_cluster(context)
    first, second = mount_strict(cluster), mount_strict(cluster, node="master-2")
    waiter, holder = (
        os.open(mount_point / "data", os.O_RDWR | os.O_CREAT) for mount_point in (first, second)
    )
    os.ftruncate(waiter, FILE_SIZE)
    mapping = mmap.mmap(waiter, FILE_SIZE)
    signal.signal(signal.SIGALRM, lambda *_: None)
    waiting_thread = threading.get_ident()

    def unlock_and_signal(delay: float) -> None:
        time.sleep(0.02)
        if not context.is_control:
            sum(mapping[::PAGE_SIZE])
        fcntl.flock(holder, fcntl.LOCK_UN)
        time.sleep(delay)
        signal.pthread_kill(waiting_thread, signal.SIGALRM)

    interrupted_count = 0
    for round_index in range(ROUND_COUNT):
        fcntl.flock(holder, fcntl.LOCK_EX)
        signal_sent = start_call(unlock_and_signal, 0.002 * (round_index % 20))
        is_interrupted = LIBC.flock(waiter, fcntl.LOCK_EX) != 0
        assert not is_interrupted or ctypes.get_errno() == errno.EINTR
        signal_sent.result()
        if not is_interrupted:
            fcntl.flock(waiter, fcntl.LOCK_UN)
            continue
        interrupted_count += 1
        check_behavior(
            poll_until(
                lambda: not try_call(fcntl.flock, holder, fcntl.LOCK_EX | fcntl.LOCK_NB), timeout=5
            ),
            f"round={round_index}: flock failed with EINTR, but still holds the lock 5 s later",
        )
    return f"{interrupted_count} of {ROUND_COUNT} waits were interrupted, and none left a lock"


@pytest.mark.parametrize(
    "case", [Case("interrupted_lock_held", check_interrupted_waits, timeout=150)], ids=str
)
def test_interrupted_lock_held(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
