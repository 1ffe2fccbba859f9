"""Without a quorum, every system call must fail within two timeouts, however many calls wait at
the fence.

Steps: a file is open on a strict mount, and three of five masters are paused. Two seconds later
THREAD_COUNT threads each read it once:
- sendfile: with sendfile, on root's ordinary mount;
- pid_namespace_read: with pread, on a mount whose daemon has its own PID namespace.
Expected: each call ends within two timeouts of 10 s, plus a margin.
Control: pread on root's ordinary mount.
"""

import concurrent.futures
import os
import time
from typing import Any

import pytest

from regressions.support.containers import mount_in_pid_namespace
from regressions.support.cluster import MASTERS, Cluster, pause_processes, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

THREAD_COUNT, LEASE_EXPIRY_DELAY, MAX_CALL_DURATION, OUTAGE_DURATION = 1000, 2, 25, 60


def read_without_quorum(context: Context, has_pid_namespace: bool) -> str:
    cluster = Cluster(context).start_nodes()
    mount_point = (
        mount_in_pid_namespace(cluster)
        if has_pid_namespace and not context.is_control
        else cluster.mount_node()
    )
    (mount_point / "file").write_bytes(b"contents")
    source, output = os.open(mount_point / "file", os.O_RDONLY), os.open(os.devnull, os.O_WRONLY)
    call: tuple[Any, ...] = (
        (os.pread, source, 100, 0)
        if has_pid_namespace or context.is_control
        else (os.sendfile, output, source, 0, 100)
    )

    def measure_read() -> float:
        start_time = time.monotonic()
        try_call(*call)
        return time.monotonic() - start_time

    with pause_processes(cluster.get_pids(MASTERS[:3])):
        time.sleep(LEASE_EXPIRY_DELAY)
        futures = [start_call(measure_read) for _ in range(THREAD_COUNT)]
        concurrent.futures.wait(futures, OUTAGE_DURATION)
    durations = [future.result(OUTAGE_DURATION) for future in futures]
    late_count = sum(duration > MAX_CALL_DURATION for duration in durations)
    return check_behavior(late_count == 0, f"{late_count=} max_duration={max(durations):.0f} s")


@pytest.mark.parametrize(
    "case",
    [
        Case(
            "sendfile",
            lambda context: read_without_quorum(context, has_pid_namespace=False),
            timeout=150,
        ),
        Case(
            "pid_namespace_read",
            lambda context: read_without_quorum(context, has_pid_namespace=True),
            timeout=150,
        ),
    ],
    ids=str,
)
def test_fence_multiplies_timeout(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
