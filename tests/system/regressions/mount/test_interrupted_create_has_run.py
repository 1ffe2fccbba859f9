"""An open(O_CREAT | O_EXCL) that fails with EINTR must not have created its file.

Steps: processes on two strict mounts create unique names in shared
directories, and receive a handled SIGALRM twice a second. Three masters are paused for 3 s, a
few times.
Expected: a create may fail with EIO, but no name exists whose create failed with EINTR. The
control pauses no master.
"""

import ctypes
import errno
import itertools
import os
import signal
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MASTERS, Cluster, pause_processes
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case, send_signal

DIRECTORY_COUNT, PAUSE_COUNT, PAUSE_DURATION = 6, 6, 3


def start_creator(mount: Path, name_prefix: str, record_path: Path) -> int:
    """Starts a process that appends each name whose create fails with EINTR to `record_path`."""
    if pid := os.fork():
        return pid
    record = os.open(record_path, os.O_WRONLY | os.O_APPEND)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.5, 0.5)
    indexes = itertools.count()
    while True:
        name = f"{name_prefix}-{next(indexes)}"
        # os.open would repeat the call after EINTR, and fail with EEXIST.
        if (
            descriptor := LIBC.open(
                bytes(mount / name), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644
            )
        ) >= 0:
            LIBC.close(descriptor)
        elif ctypes.get_errno() == errno.EINTR:
            os.write(record, f"{name}\n".encode())


def check_interrupted_creates(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    mounts = [cluster.create_mount_point() for _ in range(2)]
    for mount in mounts:
        cluster.run_client("mount", "--", mount)
    (record_path := context.directory / "interrupted").touch()
    master_pids, creator_pids = cluster.get_pids(MASTERS[:3]), []
    for index in range(DIRECTORY_COUNT):
        (mounts[0] / f"directory-{index}").mkdir()
        creator_pids += [
            start_creator(mount, f"directory-{index}/{mount.name}", record_path) for mount in mounts
        ]
    for _ in range(PAUSE_COUNT):
        time.sleep(1)
        with pause_processes([] if context.is_control else master_pids):
            time.sleep(PAUSE_DURATION)
    send_signal(creator_pids, signal.SIGKILL)
    names = record_path.read_text().split()
    created_count = sum((mounts[0] / name).exists() for name in names)
    return check_behavior(
        created_count == 0,
        f"{created_count} of {len(names)} creates that failed with EINTR have run",
    )


@pytest.mark.parametrize("case", [Case("interrupted_create", check_interrupted_creates)], ids=str)
def test_interrupted_create_has_run(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
