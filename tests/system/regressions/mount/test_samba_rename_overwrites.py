"""An SMB rename without ReplaceIfExists must never replace an existing file.

Each of 16 clients repeats `rename draft final` in its own directory, where both files exist, and
expects NT_STATUS_OBJECT_NAME_COLLISION.
restart: the daemon of a --hard mount gets SIGKILL, up to 20 times.
outage: the master is paused for longer than the timeout, up to 20 times. The share refuses a
mount without --hard: see test_samba.py.
outage_without_hard: the same up to 6 times, without --hard and without that check.
With --control, there is no fault.
"""

import os
import signal
import subprocess
import time
from functools import partial

import pytest

from harness import mark_known_bug
from regressions.support.connectors import USER_ID, Samba, mount_cluster, start_cluster
from regressions.support.cluster import (
    create_directory,
    find_serving_daemon,
    pause_processes,
    run_command,
    try_call,
    wait_until,
)
from regressions.support.runner import Case, Context, check_behavior, run_case


def run_scenario(restarts_daemon: bool, context: Context, is_hard: bool = True) -> str:
    cluster = start_cluster(context, 1, timeout=1)
    root = mount_cluster(cluster, "--hard") if is_hard else mount_cluster(cluster)
    directories = [create_directory(root / f"user-{index}") for index in range(16)]
    for directory in directories:
        for name in ("draft", "final"):
            (directory / name).write_text(name)
    run_command("chown", "-R", USER_ID, root)
    samba = Samba(context, root, extra_lines="" if is_hard else "root preexec =")
    pids = cluster.get_pids(["master-1"])
    for directory in directories:
        commands = subprocess.Popen(["yes", "rename draft final"], stdout=subprocess.PIPE)
        subprocess.Popen(
            [*samba.get_client_command(), "-D", directory.name],
            stdin=commands.stdout,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
    time.sleep(2)
    for round_count in range(1, 21 if is_hard else 7):
        if restarts_daemon and not context.is_control:
            # During the restart backoff, only the supervisor runs.
            wait_until(lambda: isinstance(try_call(os.listdir, root), list), "a daemon serves")
            os.kill(find_serving_daemon(context, root), signal.SIGKILL)
        elif not context.is_control:
            with pause_processes(pids):
                time.sleep(2.2)
        time.sleep(1.5)
        replaced = [
            directory.name
            for directory in directories
            if try_call((directory / "final").read_text) == "draft"
        ]
        check_behavior(
            not replaced, f"`final` was replaced in {replaced}, round_count={round_count}"
        )
    return "no file was replaced"


@mark_known_bug("samba_without_hard", "outage_without_hard")
@pytest.mark.parametrize(
    "case",
    [
        Case("restart", partial(run_scenario, True), 200),
        Case("outage", partial(run_scenario, False), 150),
        Case("outage_without_hard", partial(run_scenario, False, is_hard=False)),
    ],
    ids=str,
)
def test_samba_rename_overwrites(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
