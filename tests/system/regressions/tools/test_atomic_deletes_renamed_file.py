"""`sync --atomic` deletes an extra file that has another name for a part of the run, and exits
with 0.

Steps: the destination has `a/settings.ini`, which the source lacks, and many other extra files.
1. Start `sync --atomic`, without --delete.
2. While it copies, rename the file (or its directory) to NAME.off.
3. While it links the extra files into the staged tree, rename it back.

Expected: the file stays. Nobody has deleted it.
With --control, both renames run in step 2.

The case `job_queue` pauses nothing: a worker moves 20 files from `queue` to `running` and back,
while the command runs 100 times (with --control, without --atomic).
"""

import functools
import os
import random
import threading
import time
from pathlib import Path

import pytest

from regressions.support.cluster import start_call, try_call
from regressions.support.copying import (
    pause_when,
    read_files,
    start_cluster,
    write_bulk_files,
    write_files,
)
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_COUNT = 15_000


def has_staged_path(parent: Path, relative_path: str) -> bool:
    names = (name for name in os.listdir(parent) if name.startswith(".quorumfs-staging-"))
    return any((parent / name / relative_path).exists() for name in names)


def check_renamed_entry(is_local: bool, renamed_path: str, context: Context) -> str:
    cluster = start_cluster(context)
    source = context.directory / "source"
    write_bulk_files(source / "build", FILE_COUNT // 5)
    parent = context.directory / "parent"
    write_files(parent / "project", {"a/settings.ini": "settings"})
    write_bulk_files(parent / "project/logs", FILE_COUNT)
    if is_local:
        cluster.run_client("sync", source, "quorumfs:/source")
        operands = ["quorumfs:/source", str(parent / "project")]
    else:
        cluster.run_client("sync", parent, "quorumfs:/parent")
        parent = cluster.mount_node() / "parent"
        operands = [str(source), "quorumfs:/parent/project"]
    path, temporary_path = (parent / "project" / (renamed_path + end) for end in ("", ".off"))

    output_path = context.directory / "output"
    process = cluster.start_client("sync", "--atomic", *operands, output_path=output_path)
    with pause_when(process, lambda: has_staged_path(parent, "build")):
        assert not has_staged_path(parent, "a"), "the command has finished its copy"
        path.rename(temporary_path)
        if context.is_control:
            temporary_path.rename(path)
    if not context.is_control:
        staged_path = "a/settings.ini".replace(renamed_path, renamed_path + ".off")
        with pause_when(process, lambda: has_staged_path(parent, staged_path)):
            assert not (parent / "project/build").exists(), "the command has published"
            temporary_path.rename(path)
    status = process.wait(60)
    names = sorted(os.listdir(parent / "project"))
    files = read_files(parent / "project/a")
    return check_behavior(
        files == {"settings.ini": "settings"},
        f"status={status}, project={names}, a={files}, output={output_path.read_text()!r}",
    )


def check_job_queue(context: Context) -> str:
    cluster = start_cluster(context)
    source = write_files(context.directory / "source", {"game.exe": "game"})
    jobs = [f"job-{index}" for index in range(20)]
    project = write_files(cluster.mount_node() / "project", {f"queue/{job}": job for job in jobs})
    (project / "running").mkdir()
    stop_event = threading.Event()

    def move_jobs() -> None:
        while not stop_event.is_set():
            job = random.choice(jobs)
            for old_parent, new_parent in ("queue", "running"), ("running", "queue"):
                try_call(os.rename, project / old_parent / job, project / new_parent / job)
                time.sleep(0.003)

    worker = start_call(move_jobs)
    options = [] if context.is_control else ["--atomic"]
    statuses = {
        cluster.run_client("sync", *options, source, "quorumfs:/project", check=False).status
        for _ in range(100)
    }
    stop_event.set()
    worker.result(30)
    lost_count = len(set(jobs) - set(read_files(project).values()))
    return check_behavior(lost_count == 0, f"statuses={statuses}, lost_count={lost_count} of 20")


@pytest.mark.parametrize(
    "case",
    [
        Case("job_queue", check_job_queue),
        Case("cluster_file", functools.partial(check_renamed_entry, False, "a/settings.ini")),
        Case("cluster_directory", functools.partial(check_renamed_entry, False, "a")),
        Case("local_file", functools.partial(check_renamed_entry, True, "a/settings.ini")),
    ],
    ids=str,
)
def test_atomic_deletes_renamed_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
