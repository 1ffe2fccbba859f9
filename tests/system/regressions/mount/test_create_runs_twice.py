"""An exclusive create must run at most once, also if its mount loses its session.

Steps: threads on mount A create files with O_EXCL, each in its own directory. A's daemon is paused
until its session has expired. Mount B removes all files meanwhile.
Expected: no file that B has removed exists again.
With --control, the daemon is resumed before its session expires.
"""

import contextlib
import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, create_directory, find_serving_daemon
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

THREAD_COUNT = 32
PAUSE_DURATION = 20  # Longer than the session timeout.


def create_files(directory: Path, stopped: threading.Event) -> None:
    for index in itertools.takewhile(lambda _: not stopped.is_set(), itertools.count()):
        with contextlib.suppress(OSError):
            os.close(os.open(directory / str(index), os.O_WRONLY | os.O_CREAT | os.O_EXCL))


def check_creates(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    first, second = mount_strict(cluster), mount_strict(cluster)
    directories = [create_directory(first / str(index)) for index in range(THREAD_COUNT)]
    daemon_pid = find_serving_daemon(context, first)
    stopped = threading.Event()
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        for directory in directories:
            pool.submit(create_files, directory, stopped)
        time.sleep(0.2)
        os.kill(daemon_pid, signal.SIGSTOP)
        stopped.set()
        try:
            resume_time = time.monotonic() + (2 if context.is_control else PAUSE_DURATION)
            removed_paths = set(second.glob("*/*"))
            for path in removed_paths:
                path.unlink()
            time.sleep(max(resume_time - time.monotonic(), 0))
        finally:
            os.kill(daemon_pid, signal.SIGCONT)
    repeated_paths = removed_paths & set(second.glob("*/*"))
    return check_behavior(
        not repeated_paths, f"removed={len(removed_paths)} created_again={len(repeated_paths)}"
    )


@pytest.mark.parametrize("case", [Case("expired_session", check_creates)], ids=str)
def test_create_runs_twice(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
