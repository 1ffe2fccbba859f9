"""A command whose stderr cannot be written must still exit with 0, 1 or 2.

closed_terminal: start `quorumfs sync` as a disowned job on a terminal, and close the terminal,
as a logout does. The master is paused for 1 s, so that the command is still running. Expected:
the copy completes with status 0.

full_log_disk: run `sync --base` with a missing base, which only warns, and stderr on /dev/full.
Expected: status 0 or 1.

With --control, the terminal stays open, and stderr is /dev/null.
"""

import os
import subprocess
import time
from typing import Any

import pytest

from regressions.support.cluster import Cluster, create_directory, pause_processes
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case


def start_sync(
    context: Context, cluster: Cluster, stderr: Any, *options: str
) -> subprocess.Popen[bytes]:
    source = create_directory(context.directory / "source")
    (source / "file").write_bytes(b"data")
    return subprocess.Popen(
        [BINARY, "sync", *options, source, "quorumfs:/build"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=stderr,
        env=cluster.get_client_environment(),
    )


def check_closed_terminal(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 1)
    controller, terminal = os.openpty()
    with pause_processes(cluster.get_pids(["master-1"])):
        process = start_sync(context, cluster, terminal)
        os.close(terminal)
        time.sleep(0.6)
        if not context.is_control:
            os.close(controller)
        time.sleep(0.4)
    return check_behavior(process.wait(30) == 0, f"exit status={process.returncode}")


def check_full_log_disk(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 1)
    with open(os.devnull if context.is_control else "/dev/full", "wb") as log:
        status = start_sync(context, cluster, log, "--base", "quorumfs:/missing").wait(30)
    return check_behavior(status in (0, 1), f"exit status={status}")


@pytest.mark.parametrize(
    "case",
    [Case("closed_terminal", check_closed_terminal), Case("full_log_disk", check_full_log_disk)],
    ids=str,
)
def test_unwritable_stderr_aborts(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
