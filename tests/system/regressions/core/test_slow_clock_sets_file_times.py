"""One slow clock must change no file time.

Steps: of three masters, restart master-2 with a clock that is 8 s slow, and stop master-3. After
12 s without a change, create a file.
Expected: its modification time is within 2 s of the true time.
after_restart: the other two are stopped for those 12 s, so neither has seen the clocks agree.
Control: master-3 keeps running.
"""

import functools
import os
import shutil
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

pytestmark = mark_known_bug("2.31", "after_restart")

CLOCK_ERROR_SECONDS = 8


def check_file_time(restarts_masters: bool, context: Context) -> str:
    library_path = context.directory / "slow_clock.so"
    run_command(
        shutil.which("cc") or "clang-19",
        "-shared",
        "-fPIC",
        f"-DCLOCK_ERROR_SECONDS={CLOCK_ERROR_SECONDS}",
        "-o",
        library_path,
        Path(__file__).with_name("slow_clock_sets_file_times.c"),
    )
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    cluster.stop_processes("master-2")
    environment = {**os.environ, "LD_PRELOAD": str(library_path)}
    cluster.run_control("start", "master-2", env=environment)
    cluster.wait_until_replicated()
    if not context.is_control:
        cluster.stop_processes("master-3")
    if restarts_masters:
        cluster.stop_processes("master-1", "master-2")
    time.sleep(CLOCK_ERROR_SECONDS + 4)
    if restarts_masters:
        cluster.run_control("start", "master-2", env=environment)
        cluster.start_processes("master-1")
    path = cluster.mount_node() / "file"
    start_time = time.time()
    path.touch()
    error = start_time - path.stat().st_mtime
    return check_behavior(error < 2, f"modification_time_error_seconds={error:.1f}")


@pytest.mark.parametrize(
    "case",
    [
        Case("file_time", functools.partial(check_file_time, False)),
        Case("after_restart", functools.partial(check_file_time, True)),
    ],
    ids=str,
)
def test_slow_clock_sets_file_times(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
