"""A thread that gets no CPU within a call must not fail other hosts' writes of its file.

Steps, with two strict mounts whose timeout is 1 s: on the first, a SCHED_IDLE process repeats
lseek(SEEK_END), on a core that it shares with four busy processes of normal priority. The second
mount appends to that file, for at most 10 s.
Expected: every append succeeds.
Control: the process has normal priority too.
"""

import multiprocessing
import os
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import try_call
from regressions.support.connectors import mount_cluster, start_cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("K23")

DURATION = 10
BUSY_PROCESS_COUNT = 4


def occupy_core(core: int, deadline: float) -> None:
    os.sched_setaffinity(0, {core})
    while time.monotonic() < deadline:
        pass


def repeat_seeks(core: int, deadline: float, path: Path, policy: int) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, policy, os.sched_param(0))
    while time.monotonic() < deadline:
        try_call(os.lseek, descriptor, 0, os.SEEK_END)


def check_appends(context: Context) -> str:
    cluster = start_cluster(context, timeout=1)
    reader_path, writer_path = mount_cluster(cluster) / "log", mount_cluster(cluster) / "log"
    writer = os.open(writer_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    # Other tests pin threads to the first and the last core.
    cores = sorted(os.sched_getaffinity(0))
    core, deadline = cores[len(cores) // 2], time.monotonic() + DURATION
    policy = os.SCHED_OTHER if context.is_control else os.SCHED_IDLE
    create_process = multiprocessing.get_context("fork").Process
    create_process(target=repeat_seeks, args=(core, deadline, reader_path, policy)).start()
    for _ in range(BUSY_PROCESS_COUNT):
        create_process(target=occupy_core, args=(core, deadline)).start()
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        result = try_call(os.write, writer, b"x")
        latency = time.monotonic() - start_time
        check_behavior(result == 1, f"append: {result=} {latency=:.2f} s")
    return "every append succeeded"


@pytest.mark.parametrize("case", [Case("seek", check_appends)], ids=str)
def test_starved_thread_blocks_writers(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
