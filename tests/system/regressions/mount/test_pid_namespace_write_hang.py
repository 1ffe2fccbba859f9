"""Writes must not hang on a strict mount whose daemon has its own PID namespace.

Steps, with no fault: the daemon starts under `unshare --pid`, with the host's /proc. For
LOAD_DURATION, threads outside that namespace append to a log, read it and truncate it, and
another mount appends to it too.
Expected: every call returns within HANG_TIMEOUT, and none fails. In the control the daemon
shares the callers' namespace.
"""

import concurrent.futures
import os
import subprocess
import time
from pathlib import Path
from typing import Any, Callable

import pytest

from regressions.support.cluster import Cluster, start_call, wait_until
from regressions.support.runner import BINARY, Case, Context, check_behavior, list_mounts, run_case

LOAD_DURATION, HANG_TIMEOUT = 20, 30


def repeat_call(
    path: Path, flags: int, function: Callable[..., Any], interval: float, deadline: float
) -> None:
    descriptor = os.open(path, flags)
    while time.monotonic() < deadline:
        function(descriptor)
        time.sleep(interval)
    os.close(descriptor)


def check_calls_return(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    other, contained = cluster.mount_node("master-2"), cluster.create_mount_point()
    prefix = [] if context.is_control else ["unshare", "--pid", "--kill-child"]
    subprocess.Popen(
        [*prefix, BINARY, "mount", "--foreground", "--weak-coherence", contained],
        env=cluster.get_client_environment(),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    wait_until(
        lambda: any(mount[1] == str(contained) for mount in list_mounts()),
        f"{contained} is mounted",
    )
    (other / "log").touch()

    def append_line(descriptor: int) -> None:
        os.write(descriptor, b"one line of the log\n")

    jobs = {
        "append": (contained, os.O_WRONLY | os.O_APPEND, append_line, 0.001),
        "read": (contained, os.O_RDONLY, lambda descriptor: os.pread(descriptor, 100, 0), 0.001),
        "other_append": (other, os.O_WRONLY | os.O_APPEND, append_line, 0.001),
        "other_truncate": (
            other,
            os.O_WRONLY,
            lambda descriptor: os.ftruncate(descriptor, 0),
            0.01,
        ),
    }
    deadline = time.monotonic() + LOAD_DURATION
    calls = {
        name: start_call(repeat_call, mount / "log", *arguments, deadline)
        for name, (mount, *arguments) in jobs.items()
    }
    concurrent.futures.wait(calls.values(), LOAD_DURATION + HANG_TIMEOUT)
    results = {name: call.result() if call.done() else "blocked" for name, call in calls.items()}
    return check_behavior(not any(results.values()), f"errors={results}")


@pytest.mark.parametrize("case", [Case("pid_namespace", check_calls_return, timeout=120)], ids=str)
def test_pid_namespace_write_hang(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
