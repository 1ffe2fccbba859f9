"""A mount's own writes must not end its session.

1. On a mount with a 2 Mbit/s link, take an flock, and write to a file that is open and unlinked.
2. 200 threads of that mount write blocks of 60 KiB to other files. There is no fault.
3. Another mount tries to take the lock for 30 s.

Expected: the lock stays held. The control has 10 threads, which also saturate the link.
"""

import fcntl
import os
import threading
import time

import pytest

from regressions.support.links import THREE_MASTERS, limit_link
from regressions.support.routed_cluster import RoutedCluster
from regressions.support.cluster import poll_until, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case


def hold_lock_during_writes(context: Context) -> str:
    cluster = RoutedCluster(context, masters=THREE_MASTERS).start_cluster()
    holder, other = cluster.mount_node("holder", "master-1"), cluster.mount_node(
        "other", "master-2"
    )
    fcntl.flock(os.open(holder / "lock", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
    other_descriptor = os.open(other / "lock", os.O_WRONLY)
    unlinked_descriptor = os.open(holder / "unlinked", os.O_RDWR | os.O_CREAT)
    os.unlink(holder / "unlinked")
    os.write(unlinked_descriptor, b"contents")
    thread_count = 10 if context.is_control else 200
    descriptors = [
        os.open(holder / str(index), os.O_WRONLY | os.O_CREAT) for index in range(thread_count)
    ]
    limit_link(cluster, "holder", "2mbit")
    stop_event = threading.Event()

    def write_blocks(descriptor: int) -> None:
        while not stop_event.wait(0.01):
            try_call(os.pwrite, descriptor, os.urandom(60 * 1024), 0)

    for descriptor in descriptors:
        start_call(write_blocks, descriptor)
    start_time = time.monotonic()
    is_lock_lost = poll_until(
        lambda: not try_call(fcntl.flock, other_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB), 30
    )
    duration = time.monotonic() - start_time
    time.sleep(7 if is_lock_lost else 0)
    stop_event.set()
    limit_link(cluster, "holder", "10gbit")
    time.sleep(2)
    expiry_count = sum(cluster.read_log(name).count("expiring a session") for name in THREE_MASTERS)
    contents = try_call(os.pread, unlinked_descriptor, 8, 0)
    return check_behavior(
        not is_lock_lost and contents == b"contents",
        f"is_lock_lost={is_lock_lost} after {duration:.0f} s, unlinked_file={contents!r} "
        f"logged_expiry_count={expiry_count}",
    )


@pytest.mark.parametrize(
    "case", [Case("hold_lock_during_writes", hold_lock_during_writes)], ids=str
)
def test_own_writes_expire_session(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
