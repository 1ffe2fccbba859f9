"""Reopening an O_PATH descriptor must check the mode of a FIFO.

Steps: root creates a FIFO with mode 0600 and writes to it. uid 1000 opens it with O_PATH, and
reopens that descriptor through /proc/self/fd for reading.
Expected: EACCES.
Control: the mount has `-o default_permissions`.
"""

import multiprocessing
import os
from pathlib import Path

import pytest

from regressions.support.cluster import try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster


def read_as_user(path: Path) -> bytes:
    os.setgroups([])
    os.setgid(1000)
    os.setuid(1000)
    descriptor = os.open(path, os.O_PATH)
    return os.read(os.open(f"/proc/self/fd/{descriptor}", os.O_RDONLY | os.O_NONBLOCK), 100)


def check_fifo_mode(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    path = cluster.mount_with_options(*["-o", "default_permissions"] * context.is_control) / "fifo"
    os.mkfifo(path, 0o600)
    os.write(os.open(path, os.O_RDWR), b"private")
    with multiprocessing.Pool(1) as pool:
        result = pool.apply(try_call, [read_as_user, path])
    return check_behavior(result == "EACCES", f"result={result!r}")


@pytest.mark.parametrize("case", [Case("fifo_mode", check_fifo_mode)], ids=str)
def test_fifo_mode_not_checked(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
