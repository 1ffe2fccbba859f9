"""read must work again after an outage, also for callers outside the daemon's PID namespace.

Steps: the daemon of a strict mount has its own PID namespace. A process outside opens a log. The
daemon is paused for 3 s, during which another mount appends to the log. From 2 s after the
pause, the process calls pread once per second.
Expected: each pread returns both lines.
Control: the daemon shares the caller's PID namespace.
"""

import os
import time

import pytest

from harness import mark_known_bug
from regressions.support.containers import mount_in_pid_namespace
from regressions.support.cluster import Cluster, find_serving_daemon, pause_processes, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("5.2")

LINE = b"line\n"
PAUSE_DURATION, RECOVERY_DELAY, READ_COUNT = 3, 2, 8


def read_after_outage(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    writer = os.open(cluster.mount_node("master-1") / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(writer, LINE)
    mount_point = (
        cluster.mount_node("master-2") if context.is_control else mount_in_pid_namespace(cluster)
    )
    reader = os.open(mount_point / "log", os.O_RDONLY)
    assert os.pread(reader, 100, 0) == LINE
    with pause_processes([find_serving_daemon(context, mount_point)]):
        os.write(writer, LINE)
        time.sleep(PAUSE_DURATION)
    time.sleep(RECOVERY_DELAY)
    results = []
    for _ in range(READ_COUNT):
        results.append(try_call(os.pread, reader, 100, 0))
        time.sleep(1)
    return check_behavior(
        set(results) == {LINE * 2}, f"results={set(results)} in read_count={READ_COUNT}"
    )


@pytest.mark.parametrize("case", [Case("read_after_outage", read_after_outage)], ids=str)
def test_pid_namespace_denies_read(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
