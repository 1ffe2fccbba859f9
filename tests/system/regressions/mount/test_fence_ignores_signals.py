"""An interrupting signal must end a call that waits for a quorum, also if the fence holds the
call.

Steps: a process opens a file on a strict --hard mount. Three of five masters are paused. Two
seconds later, the process installs a SIGALRM handler, calls alarm(1), and reads the file:
- sendfile: with sendfile, on root's ordinary mount;
- pid_namespace_read: with pread, on a mount whose daemon has its own PID namespace.
Expected: the call ends and the handler runs, about 2 s after the call began.
Control: pread on root's ordinary mount.
"""

import os
import signal
import time

import pytest

from harness import mark_known_bug
from regressions.support.containers import mount_in_pid_namespace, read_with_sendfile
from regressions.support.cluster import MASTERS, Cluster, pause_processes, poll_until, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("5.7", "pid_namespace_read")

LEASE_EXPIRY_DELAY, SIGNAL_TIMEOUT = 2, 25


def interrupt_read(context: Context, has_pid_namespace: bool) -> str:
    cluster = Cluster(context).start_nodes()
    if has_pid_namespace and not context.is_control:
        mount_point = mount_in_pid_namespace(cluster, "--hard")
    else:
        cluster.run_client("mount", "--hard", mount_point := cluster.create_mount_point())
    (mount_point / "file").write_bytes(b"contents")
    descriptor, marker_path = (
        os.open(mount_point / "file", os.O_RDONLY),
        context.directory / "call_has_ended",
    )
    with pause_processes(cluster.get_pids(MASTERS[:3])):
        time.sleep(LEASE_EXPIRY_DELAY)
        if (pid := os.fork()) == 0:
            signal.signal(signal.SIGALRM, lambda *_: marker_path.touch())
            signal.alarm(1)
            if has_pid_namespace or context.is_control:
                try_call(os.pread, descriptor, 100, 0)
            else:
                try_call(read_with_sendfile, descriptor, 100, 0)
            marker_path.touch()
            os._exit(0)
        has_ended = poll_until(marker_path.exists, SIGNAL_TIMEOUT)
        return check_behavior(
            has_ended,
            f"{has_ended=} timeout={SIGNAL_TIMEOUT} s wchan={open(f'/proc/{pid}/wchan').read()}",
        )


@pytest.mark.parametrize(
    "case",
    [
        Case("sendfile", lambda context: interrupt_read(context, has_pid_namespace=False)),
        Case("pid_namespace_read", lambda context: interrupt_read(context, has_pid_namespace=True)),
    ],
    ids=str,
)
def test_fence_ignores_signals(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
