"""A plain read that waits out a short outage must succeed, also if the daemon cannot identify
the system call.

Steps: a log is open on a strict mount whose daemon is in the host's PID namespace. The daemon is
paused for 3 s, during which another mount appends to the log and a process calls read(2) on it.
- abi_32_bit: the process is a 32-bit program, and the mount is root's ordinary one.
- no_ptrace: the process is `head` of uid 1001, and the daemon lacks CAP_SYS_PTRACE (`--pid=host
  --cap-add SYS_ADMIN`).
Expected: the read succeeds once the daemon resumes.
Control: `head` of uid 1001, on root's ordinary mount.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import (
    Cluster,
    find_serving_daemon,
    get_user_prefix,
    pause_processes,
    run_command,
)
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("5.2", "no_ptrace")

ROUND_COUNT, CALL_TIMEOUT = 3, 30


def read_during_pause(context: Context, is_32_bit: bool) -> str:
    cluster = Cluster(context).start_nodes()
    writer = os.open(
        cluster.mount_node("master-2") / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644
    )
    daemon_prefix, command = [], [*get_user_prefix(1001, 1001), "head", "-c", 1]
    if is_32_bit and not context.is_control:
        command = [context.directory / "read_32_bit"]
        run_command(
            "cc",
            "-m32",
            "-static",
            "-nostdlib",
            "-fno-pie",
            Path(__file__).with_name("fence_denies_plain_read.c"),
            "-o",
            *command,
        )
    elif not context.is_control:
        daemon_prefix = ["setpriv", "--bounding-set", "-sys_ptrace"]
    run_command(
        *daemon_prefix,
        BINARY,
        "mount",
        mount_point := cluster.create_mount_point(),
        env=cluster.get_client_environment(),
    )
    reader, results = os.open(mount_point / "log", os.O_RDONLY), []
    for _ in range(ROUND_COUNT):
        # The shell stops itself, because it needs the daemon to set up stdin.
        process = subprocess.Popen(
            ["sh", "-c", 'kill -STOP $$; exec "$@"', "sh", *map(str, command)],
            stdin=reader,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        with pause_processes([find_serving_daemon(context, mount_point)]):
            os.write(writer, b"line\n")
            process.send_signal(signal.SIGCONT)
            time.sleep(2)
        assert process.stderr
        results.append((process.wait(CALL_TIMEOUT), process.stderr.read().decode().strip()))
        time.sleep(2)
    return check_behavior(all(status == 0 for status, _ in results), f"{results=}")


@pytest.mark.parametrize(
    "case",
    [
        Case("abi_32_bit", lambda context: read_during_pause(context, is_32_bit=True)),
        Case("no_ptrace", lambda context: read_during_pause(context, is_32_bit=False)),
    ],
    ids=str,
)
def test_fence_denies_plain_read(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
