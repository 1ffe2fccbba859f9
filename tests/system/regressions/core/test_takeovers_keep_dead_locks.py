"""The lock of a dead mount must be released although the sequencer keeps changing.

Steps: a mount takes a flock, and both of its processes are killed, as when its machine dies. A
second mount waits for the lock. Every 10 s the current sequencer is paused for 1 s, and a write
then shows that the cluster serves.
Expected: the waiter gets the lock within 45 s, three times the session timeout.
Control: a master that is not the sequencer is paused instead.
"""

import fcntl
import os
import signal
import time

import pytest

from regressions.support.cluster import (
    list_mount_processes,
    pause_processes,
    poll_until,
    start_call,
)
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal
from regressions.support.small_cluster import start_cluster

LOCK_TIMEOUT, PAUSE_INTERVAL, PAUSE_DURATION = 45, 10, 1


def wait_for_dead_lock(context: Context) -> str:
    cluster = start_cluster(context)
    holder_mount, waiter_mount = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    fcntl.flock(os.open(holder_mount / "lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    holder_pids = list_mount_processes(context, holder_mount)
    send_signal(holder_pids, signal.SIGSTOP)
    send_signal(holder_pids, signal.SIGKILL)
    start_time, pause_count = time.monotonic(), 0
    call = start_call(fcntl.flock, os.open(waiter_mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
    while (
        not poll_until(call.done, PAUSE_INTERVAL - PAUSE_DURATION)
        and time.monotonic() - start_time < LOCK_TIMEOUT
    ):
        pid = next(
            node["pid"]
            for node in cluster.get_nodes().values()
            if node["is_sequencer"] != context.is_control
        )
        with pause_processes([pid]):
            time.sleep(PAUSE_DURATION)
        pause_count += 1
        (waiter_mount / "probe").write_text("probe")
    return check_behavior(
        call.done() and call.result() is None,
        f"has_lock={call.done()} after {time.monotonic() - start_time:.0f} s and {pause_count} "
        "pauses",
    )


@pytest.mark.parametrize("case", [Case("wait_for_dead_lock", wait_for_dead_lock)], ids=str)
def test_takeovers_keep_dead_locks(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
