"""getcwd and ".." stay wrong after another host has reverted a rename of this host.

Steps: a process on mount A has the working directory /queue/job. In each round, A renames
/queue/job to /active/job, while mount B retries the opposite rename until it succeeds. After both
calls have returned, and `quorumfs.newest_txid` was read, the process calls getcwd and reads
../name. A wrong result is read again after 6 s. A's rename shares its core with a busy loop.
Expected: /queue/job, and the contents of /queue/name.
With --control, B starts only after A's rename has returned.
"""

import functools
import os
import subprocess
import time
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, create_directory, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

DURATION = 20


def get_busy_core() -> int:
    return min(os.sched_getaffinity(0))


def retry_rename(source: Path, destination: Path) -> None:
    while try_call(os.rename, source, destination) == "ENOENT":
        pass


def rename_with_late_reply(source: Path, destination: Path) -> None:
    """A batch thread does not preempt the busy loop, so the kernel applies its reply late."""

    def rename_on_busy_core() -> None:
        os.sched_setaffinity(0, [get_busy_core()])
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.rename(source, destination)

    assert start_call(rename_on_busy_core).result() is None


def read_position(root: Path) -> tuple[str, str]:
    os.getxattr(root, "quorumfs.newest_txid")
    return try_call(os.getcwd).removeprefix(str(root)), try_call(Path("../name").read_text)


def check_reverted_rename(context: Context, is_lagging: bool) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    first = (
        mount_strict(cluster, "--writable", node="cache-1") if is_lagging else mount_strict(cluster)
    )
    second = mount_strict(cluster, node="master-2")
    for name in ("queue", "active"):
        (create_directory(first / name) / "name").write_text(name)
    os.chdir(create_directory(first / "queue/job"))
    subprocess.Popen(["taskset", "-c", str(get_busy_core()), "sh", "-c", "while :; do :; done"])
    expected = ("/queue/job", "queue")
    deadline, round_count = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        round_count += 1
        if context.is_control:
            os.rename(first / "queue/job", first / "active/job")
        reversal = start_call(retry_rename, second / "active/job", second / "queue/job")
        if not context.is_control:
            rename_with_late_reply(first / "queue/job", first / "active/job")
        reversal.result()
        if read_position(first) != expected:
            time.sleep(6)
            position = read_position(first)
            check_behavior(
                position == expected,
                f"round={round_count}: (getcwd, ../name)={position} after 6 s, expected {expected};"
                f" queue={sorted(os.listdir(second / 'queue'))}",
            )
    return f"round_count={round_count}"


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_reverted_rename, is_lagging=name == "lagging"))
        for name in ("strict", "lagging")
    ],
    ids=str,
)
def test_reverted_rename_keeps_old_path(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
