"""A call on a path that exists at every instant must not fail with ESTALE on a strict mount.

Steps, with no fault: one mount keeps exchanging the directories a/current and b/current
(RENAME_EXCHANGE), both of which hold `file`. On a second strict mount, threads keep reading both
files, and another renames a file between a and b.
Expected: no call fails. The control omits the exchanges.
"""

import collections
import os
import time
from typing import Any, Callable

import pytest

from regressions.support.cluster import Cluster, start_call, try_call
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case

AT_FDCWD, RENAME_EXCHANGE = -100, 2
LOAD_DURATION, READER_COUNT, EXCHANGE_INTERVAL = 20, 4, 0.005


def check_no_call_fails(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    mover, reader = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    for parent in "ab":
        (mover / parent / "current").mkdir(parents=True)
        (mover / parent / "current/file").write_bytes(b"data")
    (mover / "a/token").touch()
    deadline = time.monotonic() + LOAD_DURATION

    def exchange_directories() -> None:
        if not context.is_control:
            paths = [bytes(mover / parent / "current") for parent in "ab"]
            assert LIBC.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE) == 0
        time.sleep(EXCHANGE_INTERVAL)

    def move_token() -> None:
        os.rename(reader / "a/token", reader / "b/token")
        os.rename(reader / "b/token", reader / "a/token")

    def read_files() -> None:
        for parent in "ab":
            (reader / parent / "current/file").read_bytes()

    def count_results(function: Callable[..., Any]) -> collections.Counter[str]:
        counts: collections.Counter[str] = collections.Counter()
        while time.monotonic() < deadline:
            counts[f"{function.__name__}:{try_call(function) or 'success'}"] += 1
        return counts

    calls = [
        start_call(count_results, function)
        for function in [exchange_directories, move_token, *[read_files] * READER_COUNT]
    ]
    counts: collections.Counter[str] = sum((call.result() for call in calls), collections.Counter())
    return check_behavior(all(key.endswith(":success") for key in counts), f"counts={dict(counts)}")


@pytest.mark.parametrize("case", [Case("estale", check_no_call_fails)], ids=str)
def test_estale_during_directory_moves(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
