"""The holder of a write lease of fcntl(F_SETLEASE) must be able to read its file.

Steps, on a mount made by root: a process opens a file, takes a write lease, and reads the file.
No other program opens it.
  new_mount: it is the first read of the mount.
  after_pause: an earlier read has succeeded, and the daemon was then paused for 2 s.
Expected: the read succeeds, and the process gets no SIGIO, whose default action would end it.
F_SETLEASE may also fail.
With --control, the process takes no lease.
"""

import fcntl
import os
import signal
import time

import pytest

from regressions.support.cluster import Cluster, pause_processes, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount


def run_scenario(context: Context, pauses_daemon: bool) -> str:
    mount = Mount(Cluster(context).start_nodes("--masters", 3))
    (mount.path / "file").write_bytes(b"data")
    received_signals = []
    signal.signal(signal.SIGIO, lambda number, _: received_signals.append(number))
    descriptor = os.open(mount.path / "file", os.O_RDWR)
    if pauses_daemon:
        assert os.pread(descriptor, 100, 0) == b"data"
        with pause_processes([mount.daemon.pid]):
            time.sleep(2)
        time.sleep(3)
    if not context.is_control:
        try_call(fcntl.fcntl, descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    results = []
    for _ in range(3):
        results.append(try_call(os.pread, descriptor, 100, 0))
        time.sleep(0.5)
    return check_behavior(
        results == [b"data"] * 3 and not received_signals,
        f"reads={results} sigio_count={len(received_signals)}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("new_mount", lambda context: run_scenario(context, False)),
        Case("after_pause", lambda context: run_scenario(context, True)),
    ],
    ids=str,
)
def test_file_lease_fails_read(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
