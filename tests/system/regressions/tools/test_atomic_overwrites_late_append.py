"""`sync --atomic` exits with 0, and discards an acknowledged append to an excluded file.

Steps: /project/logs is excluded. While publishes repeat, a program starts each of its files anew
(write a temporary file, rename it), and later appends one line to it. There is no fault and no
signal.

Expected: if the publish exits with 0, each file has its header and its line.
With --control, the publishes omit --atomic.

It still fails if the command replaces the file between the `open` and the `write` of an append.
"""

import os
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import start_call, try_call
from regressions.support.copying import start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

MAX_DURATION = 15
FILE_COUNT = 2000


def replace_file(path: Path, text: str) -> None:
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(text)
    temporary_path.rename(path)


def append_text(path: Path, text: str) -> int:
    """Returns the inode number of the file that received `text`."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    try:
        os.write(descriptor, text.encode())
        return os.fstat(descriptor).st_ino
    finally:
        os.close(descriptor)


def check_appends(context: Context) -> str:
    cluster = start_cluster(context)
    logs = cluster.mount_node() / "project/logs"
    source = write_files(context.directory / "out", {"game.exe": "game"})
    options = [] if context.is_control else ["--atomic"]
    arguments = ["sync", *options, "--delete", "--exclude", "logs/", source, "quorumfs:/project"]
    write_bulk_files(context.directory / "logs", FILE_COUNT)
    cluster.run_client("sync", context.directory / "logs", "quorumfs:/project/logs")
    deadline, round_count, index = time.monotonic() + MAX_DURATION, 0, 0
    while time.monotonic() < deadline:
        round_count += 1
        publish = start_call(lambda: cluster.run_client(*arguments, check=False))
        appended: list[tuple[Path, int, int]] = []
        previous = None
        while not publish.done():
            index += 1
            path = logs / f"{index % FILE_COUNT:05}"
            is_replaced = try_call(replace_file, path, f"header-{index} ") is None
            if previous:
                inode = try_call(append_text, previous[0], f"line-{previous[1]}")
                if isinstance(inode, int):
                    appended.append((*previous, inode))
            previous = (path, index) if is_replaced else None
        result = publish.result()
        if result.status != 0:
            continue
        for path, number, inode in appended:
            text = try_call(path.read_text)
            check_behavior(
                text == f"header-{number} line-{number}",
                f"round={round_count}, sync: {result}, {path.name} holds {text!r}, "
                f"appended_inode={inode}, final_inode={path.stat().st_ino}",
            )
    return f"no lost append in {round_count} rounds"


@mark_known_bug("atomic_replaces_open_file")
@pytest.mark.parametrize("case", [Case("late_append", check_appends)], ids=str)
def test_atomic_overwrites_late_append(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
