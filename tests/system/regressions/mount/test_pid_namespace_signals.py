"""A --hard mount must treat callers outside the daemon's PID namespace like other callers.

Steps: the daemon of a strict --hard mount has its own PID namespace, and three of five masters
are paused.
- child_exit: a process with a SIGCHLD handler (SA_RESTART) calls write, and a child of it exits
  meanwhile.
- stop_and_continue: a process without a handler calls write, and gets SIGSTOP and SIGCONT.
- unmount: umount(8) runs.
Expected: the write waits for the quorum and succeeds. umount succeeds without a quorum. Control:
the daemon shares the caller's PID namespace.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.containers import mount_in_pid_namespace
from regressions.support.cluster import MASTERS, Cluster, pause_processes, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("5.8")

OUTAGE_DURATION, UNMOUNT_TIMEOUT = 5, 30


def create_hard_mount(context: Context) -> tuple[Path, list[int]]:
    """Returns the mount point, and the process IDs of a majority of the masters."""
    cluster = Cluster(context).start_nodes()
    if context.is_control:
        cluster.run_client("mount", "--hard", mount_point := cluster.create_mount_point())
    else:
        mount_point = mount_in_pid_namespace(cluster, "--hard")
    return mount_point, cluster.get_pids(MASTERS[:3])


def write_during_outage(context: Context, has_child: bool) -> str:
    mount_point, majority_pids = create_hard_mount(context)
    descriptor, result_path = (
        os.open(mount_point / "log", os.O_WRONLY | os.O_CREAT),
        context.directory / "result",
    )
    with pause_processes(majority_pids):
        if (pid := os.fork()) == 0:
            if has_child:
                signal.signal(signal.SIGCHLD, lambda *_: None)
                signal.siginterrupt(signal.SIGCHLD, False)
                subprocess.Popen(["sleep", "1"])
            result_path.write_text(str(try_call(os.write, descriptor, b"line")))
            os._exit(0)
        for signal_number in [] if has_child else [signal.SIGSTOP, signal.SIGCONT]:
            time.sleep(0.5)
            os.kill(pid, signal_number)
        time.sleep(OUTAGE_DURATION)
    os.waitpid(pid, 0)
    return check_behavior(
        result_path.read_text() == "4", f"write returned {result_path.read_text()}"
    )


def unmount_during_outage(context: Context) -> str:
    mount_point, majority_pids = create_hard_mount(context)
    with pause_processes(majority_pids):
        time.sleep(2)
        result = run_command("umount", mount_point, timeout=UNMOUNT_TIMEOUT, check=False)
    return check_behavior(result.status == 0, f"umount: {result} timeout={UNMOUNT_TIMEOUT} s")


@pytest.mark.parametrize(
    "case",
    [
        Case("child_exit", lambda context: write_during_outage(context, has_child=True)),
        Case("stop_and_continue", lambda context: write_during_outage(context, has_child=False)),
        Case("unmount", unmount_during_outage),
    ],
    ids=str,
)
def test_pid_namespace_signals(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
