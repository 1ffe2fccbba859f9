"""`cp` and `sync` must not give a file the contents of a deleted file that had its inode number.

The source has an ext4 filesystem of its own, so that no other process takes the freed inode number.

Steps: source files have a second link in a store outside the source. After the command has
copied `old`, that file is deleted, and `new` is created in a directory that the command has not
listed yet. SIGSTOP only fixes that order.
Expected: the copy of `new` has the contents of `new`, or the command fails.
Control: the store keeps its link to `old`, so the inode number is not reused.
"""

import os
from pathlib import Path

import pytest

from regressions.support.cluster import (
    create_directory,
    create_directory_chain,
    pause_processes,
    run_command,
    wait_until,
)
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import start_cluster

DEPTH = 1500  # Each level takes one commit, so the command lists the last one late.
MAX_CREATE_COUNT = 20_000


def mount_source_disk(context: Context) -> Path:
    image_path = context.directory / "source.img"
    mount_point = create_directory(context.directory / "disk")
    run_command("mkfs.ext4", "-q", "-N", 2 * MAX_CREATE_COUNT, image_path, "256M")
    run_command("mount", "-o", "loop", image_path, mount_point)
    return mount_point


def create_store_file(store: Path, inode_number: int | None) -> Path:
    """Creates files until one has `inode_number`, or one file if that is None."""
    for index in range(MAX_CREATE_COUNT):
        path = store / f"new-{index}"
        path.write_text("contents of new")
        if inode_number in (None, path.stat().st_ino):
            return path
    raise RuntimeError(f"the filesystem did not reuse inode_number={inode_number}")


def copy_changing_tree(context: Context, command: str) -> str:
    cluster = start_cluster(context)
    destination = cluster.mount_node() / "copy"
    disk = mount_source_disk(context)
    source, store = (create_directory(disk / name) for name in ("source", "store"))
    create_directory_chain(source, "d", DEPTH)
    new_path = Path(*["d"] * DEPTH, "new")
    (store / "old").write_text("old")
    os.link(store / "old", source / "old")
    inode_number = (store / "old").stat().st_ino
    process = cluster.start_client(command, source, "quorumfs:/copy")
    wait_until((destination / "old").exists, "`old` is copied")
    with pause_processes([process.pid]):
        assert not (
            destination / new_path.parent
        ).exists(), "the command has reached the last directory"
        (source / "old").unlink()
        if not context.is_control:
            (store / "old").unlink()
        os.link(
            create_store_file(store, None if context.is_control else inode_number),
            source / new_path,
        )
    if process.wait(60) != 0:
        return "the command failed"
    contents = (destination / new_path).read_text()
    return check_behavior(
        contents == "contents of new", f"status=0, and the copy of `new` holds {contents!r}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("cp", lambda context: copy_changing_tree(context, "cp")),
        Case("sync", lambda context: copy_changing_tree(context, "sync")),
    ],
    ids=str,
)
def test_reused_inode_gets_other_contents(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
