"""`sync --delete` deletes files outside DESTINATION if a directory of it is replaced or moved
during the run.

Steps: start `sync --delete` to a destination whose directory `sdk` has one extra file. While the
command copies another directory (SIGSTOP only fixes the order; with --control, after the command
has ended):
- local_symlink: another sync replaces workspace/sdk by a symbolic link to a directory outside
  the workspace.
- moved_directory: a user moves `sdk` out of the cluster destination, and saves a new file in it.

Expected: the files that were never in DESTINATION stay.
"""

import contextlib
from pathlib import Path
from typing import Any, Callable

import pytest

from regressions.support.copying import (
    pause_when,
    read_files,
    start_cluster,
    write_bulk_files,
    write_files,
)
from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def create_source(context: Context) -> Path:
    source = write_files(context.directory / "41", {"sdk/version.txt": "41"})
    write_bulk_files(source / "bulk")
    return source


def run_sync_with_change(
    context: Context,
    cluster: Cluster,
    operands: list[Any],
    sdk_copy: Path,
    change: Callable[[], object],
) -> int:
    """Calls `change` once the sync has finished `sdk_copy`. Returns the exit status."""
    modify_time = (context.directory / "41/sdk").stat().st_mtime_ns
    process = cluster.start_client("sync", "--delete", *operands)
    if context.is_control:
        process.wait(60)
    with contextlib.nullcontext() if context.is_control else pause_when(
        process, lambda: sdk_copy.stat().st_mtime_ns == modify_time
    ):
        change()
    return process.wait(60)


def check_local_symlink(context: Context) -> str:
    cluster = start_cluster(context)
    expected = {"include/sdk.h": "header", "license.key": "key"}
    outside = write_files(context.directory / "opt-sdk", expected)
    cluster.run_client("sync", create_source(context), "quorumfs:/builds/41")
    (write_files(context.directory / "42", {}) / "sdk").symlink_to(outside)
    cluster.run_client("sync", context.directory / "42", "quorumfs:/builds/42")
    workspace = write_files(context.directory / "workspace", {"sdk/extra.txt": "40"})
    status = run_sync_with_change(
        context,
        cluster,
        ["quorumfs:/builds/41", workspace],
        workspace / "sdk",
        lambda: cluster.run_client(
            "sync",
            "--delete",
            "--exclude",
            "/bulk",
            "quorumfs:/builds/42",
            workspace,
            check=False,
            timeout=10,
        ),
    )
    files = read_files(outside)
    return check_behavior(
        files == expected, f"status={status}, files outside the workspace: {list(files)}"
    )


def check_moved_directory(context: Context) -> str:
    cluster = start_cluster(context)
    source = create_source(context)
    mount = write_files(cluster.mount_node(), {"current/sdk/extra.txt": "40"})

    def move_directory() -> None:
        (mount / "current/sdk").rename(mount / "my-sdk")
        (mount / "my-sdk/new-work.txt").write_text("written after the move")

    status = run_sync_with_change(
        context, cluster, [source, "quorumfs:/current"], mount / "current/sdk", move_directory
    )
    files = read_files(mount / "my-sdk")
    return check_behavior(
        "new-work.txt" in files, f"status={status}, files in /my-sdk: {list(files)}"
    )


@pytest.mark.parametrize(
    "case",
    [Case("local_symlink", check_local_symlink), Case("moved_directory", check_moved_directory)],
    ids=str,
)
def test_prune_outside_destination(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
