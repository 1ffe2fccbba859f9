"""After another host's rename of a directory has returned, `..` must not lead to its old parent.

Steps: /a and /b each hold a file `output`. A process uses /a/work, and another mount moves that
to /b/work. The process then overwrites ../output.
- descriptor: a strict mount, and openat from a descriptor of the directory, 6 s after the
  rename.
- working_directory: a writable lagging mount, after `quorumfs wait`, while other processes
  create files in /a.
- getcwd: as working_directory, but the process only waits until the mount shows a later change.
Expected: /a/output keeps its contents, and getcwd shows /b/work.
Control: the process uses its working directory (descriptor), or nothing else changes /a
(working_directory).
"""

import multiprocessing
import os
import time
from pathlib import Path
from typing import Any

import pytest

from harness import mark_known_bug
from regressions.support.cluster import create_directory, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

pytestmark = mark_known_bug("1.25", "getcwd")

ROUND_COUNT = 40
CREATOR_COUNT = 3


def create_tree(root: Path) -> None:
    create_directory(root / "a/work")
    for name in "ab":
        (create_directory(root / name) / "output").write_text("original")


def overwrite_sibling(directory_descriptor: int | None) -> None:
    os.close(os.open("../output", os.O_WRONLY | os.O_TRUNC, dir_fd=directory_descriptor))


def check_descriptor(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    local, remote = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    create_tree(remote)
    descriptor = None
    if context.is_control:
        os.chdir(local / "a/work")
    else:
        descriptor = os.open(local / "a/work", os.O_RDONLY)
    os.rename(remote / "a/work", remote / "b/work")
    time.sleep(6)
    try_call(overwrite_sibling, descriptor)
    contents = {name: (remote / name / "output").read_text() for name in "ab"}
    return check_behavior(contents["a"] == "original", f"contents={contents}")


def create_files(directory: Path, stop_event: Any) -> None:
    deadline = time.monotonic() + 3
    while not stop_event.is_set() and time.monotonic() < deadline:
        try_call(os.mknod, directory / f"{os.getpid()}-{time.monotonic_ns()}")


def check_working_directory(context: Context, uses_getcwd: bool = False) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, caches=1)
    local, remote = (
        cluster.mount_with_options("--node", "cache-1", "--writable"),
        cluster.mount_node(),
    )
    wrong_count = 0
    for name in map(str, range(ROUND_COUNT)):
        create_tree(remote / name)
        cluster.run_client("wait", local)
        os.chdir(local / name / "a/work")
        stop_event = multiprocessing.Event()
        creators = [
            multiprocessing.Process(target=create_files, args=(local / name / "a", stop_event))
            for _ in range(0 if context.is_control else CREATOR_COUNT)
        ]
        for creator in creators:
            creator.start()
        time.sleep(0.05)
        os.rename(remote / name / "a/work", remote / name / "b/work")
        if uses_getcwd:
            (remote / name / "moved").touch()
            deadline = time.monotonic() + 30
            while not (local / name / "moved").exists():
                assert time.monotonic() < deadline
            wrong_count += os.getcwd() != str(local / name / "b/work")
        else:
            cluster.run_client("wait", local)
            try_call(overwrite_sibling, None)
        stop_event.set()
        for creator in creators:
            creator.join()
        wrong_count += (remote / name / "a/output").read_text() != "original"
    return check_behavior(wrong_count == 0, f"wrong_parent_count={wrong_count}/{ROUND_COUNT}")


@pytest.mark.parametrize(
    "case",
    [
        Case("descriptor", check_descriptor),
        Case("working_directory", check_working_directory, timeout=170),
        Case("getcwd", lambda context: check_working_directory(context, True), timeout=170),
    ],
    ids=str,
)
def test_parent_of_moved_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
