"""Processes that only wait for one lock must not overload the masters. A file may have 8,192
locks and waiters.

Steps: 3,500 threads on two mounts wait in flock for one file. A third mount creates and writes
unrelated files. Then the holder unlocks, and each waiter unlocks as soon as it has the lock.
Expected: the third mount's median latency is under 100 ms, and the lock moves on at least every
100 ms. Control: 300 threads wait.
"""

import fcntl
import os
import resource
import statistics
import threading
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import start_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import create_mounts

pytestmark = mark_known_bug("5.10")

SETTLING_TIME, HANDOVER_DURATION, MAX_LATENCY, PROBE_COUNT = 8, 5, 0.1, 9


def lock_and_unlock(descriptor: int) -> None:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def measure_write(path: Path) -> float:
    start_time = time.monotonic()
    path.write_bytes(b"probe")
    return time.monotonic() - start_time


def wait_for_one_lock(context: Context) -> str:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    threading.stack_size(256 * 1024)
    *waiter_mounts, probe_mount = create_mounts(context, 3)
    holder = os.open(waiter_mounts[0] / "lock", os.O_RDWR | os.O_CREAT)
    fcntl.flock(holder, fcntl.LOCK_EX)
    descriptors = [
        os.open(waiter_mounts[index % 2] / "lock", os.O_RDWR)
        for index in range(300 if context.is_control else 3500)
    ]
    calls = [start_call(lock_and_unlock, descriptor) for descriptor in descriptors]
    time.sleep(SETTLING_TIME)
    latency = statistics.median(
        measure_write(probe_mount / f"probe-{index}") for index in range(PROBE_COUNT)
    )
    fcntl.flock(holder, fcntl.LOCK_UN)
    time.sleep(HANDOVER_DURATION)
    handover_count = sum(call.done() and call.result() is None for call in calls)
    return check_behavior(
        latency < MAX_LATENCY and handover_count >= HANDOVER_DURATION / MAX_LATENCY,
        f"median_latency={latency * 1000:.0f} ms handover_count={handover_count} in "
        f"{HANDOVER_DURATION} s",
    )


@pytest.mark.parametrize("case", [Case("wait_for_one_lock", wait_for_one_lock)], ids=str)
def test_lock_waiters_overload_masters(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
