"""`sync --atomic` brings back the old name of a file that was written and then renamed or deleted
during the run, and exits with 0.

Steps: the destination has `a/app.log`, which the source lacks, and many other extra files.
1. Start `sync --atomic`, without --delete.
2. While it links the extra files into the staged tree, append to the log, and then rename it to
   `app.log.1` (rotate) or unlink it (delete).
3. After the command, append "new" to `app.log`, which creates it.

Expected: `app.log` holds only "new", and `app.log.1` only the earlier records.
With --control, step 2 does not append.
"""

import functools
import os
from pathlib import Path

import pytest

from regressions.support.copying import (
    pause_when,
    read_files,
    start_cluster,
    write_bulk_files,
    write_files,
)
from regressions.support.runner import Case, Context, check_behavior, run_case


def has_staged_path(parent: Path, relative_path: str) -> bool:
    names = (name for name in os.listdir(parent) if name.startswith(".quorumfs-staging-"))
    return any((parent / name / relative_path).exists() for name in names)


def append_text(path: Path, text: str) -> None:
    with path.open("a") as file:
        file.write(text)


def check_removed_name(is_rotated: bool, context: Context) -> str:
    cluster = start_cluster(context)
    source = write_files(context.directory / "source", {"game.exe": "game"})
    project = write_files(context.directory / "project", {"a/app.log": "first,"})
    write_bulk_files(project / "logs", 15_000)
    cluster.run_client("sync", project, "quorumfs:/project")
    mount = cluster.mount_node()
    log_path = mount / "project/a/app.log"

    process = cluster.start_client("sync", "--atomic", source, "quorumfs:/project")
    with pause_when(process, lambda: has_staged_path(mount, "a/app.log")):
        assert not (mount / "project/game.exe").exists(), "the command has published"
        if not context.is_control:
            append_text(log_path, "second,")
        expected_files = {"app.log": "new"}
        if is_rotated:
            expected_files["app.log.1"] = log_path.read_text()
            log_path.rename(log_path.with_name("app.log.1"))
        else:
            log_path.unlink()
    status = process.wait(60)
    append_text(log_path, "new")
    files = read_files(log_path.parent)
    return check_behavior(files == expected_files, f"status={status}, files={files}")


@pytest.mark.parametrize(
    "case",
    [
        Case("rotate", functools.partial(check_removed_name, True)),
        Case("delete", functools.partial(check_removed_name, False)),
    ],
    ids=str,
)
def test_atomic_restores_modified_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
