"""getcwd stays wrong on a strict mount after a chdir during moves of nested directories.

Steps: in each round, WORKER_COUNT processes on each of two mounts make random renames or exchanges
among the paths of a tree's first two levels. They call chdir between those calls.
After all calls have returned, and `quorumfs.newest_txid` was read, each process calls getcwd. A
wrong result is read again after 6 s. There is no fault.
Expected: a path under which the other mount finds that directory.
With --control, they call chdir only at the start of a round, while no move runs.
"""

import functools
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, Callable

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

pytestmark = mark_known_bug("chdir_during_moves")

DURATION = 20
WORKER_COUNT = 4
PATHS = [*"abc" * 3, *(f"{parent}/{child}" for parent in "abc" for child in "abc")]
SPARSE_PATHS = ["a", "b", "a/a", "a/c", "b/b"]  # RENAME_NOREPLACE needs absent names.
AT_FDCWD, RENAME_NOREPLACE, RENAME_EXCHANGE = -100, 1, 2
Worker = tuple[ProcessPoolExecutor, Path, Path]  # With its own mount, and the other one.


def enter_directory(root: Path, _: Path) -> None:
    try_call(os.chdir, root / random.choice(PATHS))


def move_directories(flags: int, changes_directory: bool, root: Path, other_root: Path) -> None:
    for _ in range(random.choice([1, 2, 4])):
        if changes_directory and random.random() < 0.3:
            enter_directory(root, other_root)
        source, target = (bytes(root / random.choice(PATHS)) for _ in range(2))
        LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, flags)


def find_wrong_path(root: Path, other_root: Path) -> str | None:
    os.getxattr(root, "quorumfs.newest_txid")
    path = str(try_call(os.getcwd))
    status = try_call(os.stat, other_root / path.removeprefix(f"{root}").lstrip("/"))
    is_correct = not isinstance(status, str) and status.st_ino == os.stat(".").st_ino
    return None if is_correct else path.removeprefix(f"{root}")


def run_on_workers(workers: list[Worker], function: Callable[[Path, Path], Any]) -> list[Any]:
    calls = [pool.submit(function, root, other_root) for pool, root, other_root in workers]
    return [result for call in calls if (result := call.result()) is not None]


def check_moves(context: Context, flags: int) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    roots = [mount_strict(cluster), mount_strict(cluster, node="master-2")]
    for path in PATHS if flags == RENAME_EXCHANGE else SPARSE_PATHS:
        (roots[0] / path).mkdir(exist_ok=True)
    workers = [
        (ProcessPoolExecutor(1), roots[index], roots[1 - index]) for index in [0, 1] * WORKER_COUNT
    ]
    for pool, root, _ in workers:
        pool.submit(os.chdir, root / "a").result()
    deadline, round_count = time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        round_count += 1
        if context.is_control:
            run_on_workers(workers, enter_directory)
        run_on_workers(workers, functools.partial(move_directories, flags, not context.is_control))
        if run_on_workers(workers, find_wrong_path):
            time.sleep(6)
            wrong_paths = run_on_workers(workers, find_wrong_path)
            check_behavior(not wrong_paths, f"round={round_count}: after 6 s, {wrong_paths=}")
    return f"{round_count=}"


@pytest.mark.parametrize(
    "case",
    [
        Case("rename", functools.partial(check_moves, flags=RENAME_NOREPLACE)),
        Case("exchange", functools.partial(check_moves, flags=RENAME_EXCHANGE)),
    ],
    ids=str,
)
def test_chdir_during_moves(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
