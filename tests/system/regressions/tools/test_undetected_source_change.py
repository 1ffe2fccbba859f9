"""`sync` exits with 0 although its local source changed during the run, and loses or truncates a
file.

Steps: start a sync of a local tree. During the run (SIGSTOP only fixes the order; with
--control, before the run):
- atomic_move, delete_move: move hero.psd from a directory that the walk has not reached to one
  that it has finished.
- empty_file: write to files that were empty when their directory was listed, and are not copied
  yet.

Expected: the destination still has hero.psd under one of its paths, and the command reports a
file that changed after the listing or copies its new contents.
"""

import contextlib
import functools
import os
import time
from pathlib import Path

import pytest

from regressions.support.copying import pause_when, read_files, start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

DEEP_DIRECTORY = "/".join(["d"] * 300)  # The walk takes one round trip for each level.
EMPTY_FILE_COUNT = 8000  # One listing queues all of them.
MAX_IN_FLIGHT_COUNT = 512


def has_finished_directory(builds: Path, pattern: str, modify_time: int) -> bool:
    with contextlib.suppress(OSError):
        return any(path.stat().st_mtime_ns == modify_time for path in builds.glob(pattern))
    return False


def check_move(options: list[str], context: Context) -> str:
    cluster = start_cluster(context)
    builds = cluster.mount_node() / "builds"
    source = write_files(context.directory / "source", {f"{DEEP_DIRECTORY}/hero.psd": "hero"})
    cluster.run_client("sync", source, "quorumfs:/builds/current")
    (source / "approved").mkdir()
    os.utime(source / "approved", ns=(10**18, 10**18))
    move_file = functools.partial(
        (source / DEEP_DIRECTORY / "hero.psd").rename, source / "approved/hero.psd"
    )
    if context.is_control:
        move_file()
    process = cluster.start_client("sync", *options, source, "quorumfs:/builds/current")
    if not context.is_control:
        with pause_when(process, lambda: has_finished_directory(builds, "*/approved", 10**18)):
            move_file()
    status = process.wait(60)
    paths = [path[-20:] for path in read_files(builds / "current")]
    return check_behavior(paths, f"status={status}, destination_files={paths}")


def check_empty_file(context: Context) -> str:
    cluster = start_cluster(context)
    builds = write_files(cluster.mount_node() / "builds", {})
    names = [f"{index}.obj" for index in range(EMPTY_FILE_COUNT)]
    source = write_files(
        context.directory / "source", dict.fromkeys(names, "code" if context.is_control else "")
    )
    marker_name = os.listdir(source)[EMPTY_FILE_COUNT // 8]
    process = cluster.start_client("sync", "--atomic", source, "quorumfs:/builds/42")
    if not context.is_control:
        with pause_when(process, lambda: any(builds.glob(f"*/{marker_name}"))):
            time.sleep(0.5)  # The requests in flight commit.
            names = sorted(set(names) - {path.name for path in builds.glob("*/*")})
            write_files(source, dict.fromkeys(names, "code"))
    status = process.wait(60)
    empty_count = (
        sum((builds / "42" / name).stat().st_size == 0 for name in names) if status == 0 else 0
    )
    return check_behavior(
        empty_count <= MAX_IN_FLIGHT_COUNT,
        f"status={status}, {empty_count} of {len(names)} files written before their copy are empty",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("atomic_move", functools.partial(check_move, ["--atomic", "--delete"])),
        Case("delete_move", functools.partial(check_move, ["--delete"])),
        Case("empty_file", check_empty_file),
    ],
    ids=str,
)
def test_undetected_source_change(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
