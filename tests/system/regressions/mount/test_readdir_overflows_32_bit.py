"""A 32-bit program must be able to list a directory. Needs libc6-i386.

Steps: create 100 files. An i386 program counts the entries with readdir, as built without
_FILE_OFFSET_BITS=64 (readdir), or with readdir64 and one seekdir(telldir()) in the middle
(seekdir). Or it uses readdir in a snapshot, whose inode numbers have 63 bits (snapshot).
Expected: 102 entries and no error.
Control: the directory is on the local filesystem.
"""

from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import start_cluster

pytestmark = mark_known_bug("2.27", "snapshot", is_deterministic=True)

FILE_COUNT = 100


def count_entries(context: Context, *compiler_options: str, in_snapshot: bool = False) -> str:
    program = context.directory / "count_entries"
    run_command(
        "cc",
        "-m32",
        "-nostdlib",
        "-fno-pie",
        "-no-pie",
        "-fno-stack-protector",
        *compiler_options,
        Path(__file__).resolve().with_name("readdir_overflows_32_bit.c"),
        "/lib32/libc.so.6",
        "-o",
        program,
    )
    cluster = start_cluster(context)
    root = context.directory if context.is_control else cluster.mount_node()
    directory = create_directory(root / "assets")
    for index in range(FILE_COUNT):
        (directory / f"file-{index}").touch()
    if in_snapshot and not context.is_control:
        cluster.run_client("snapshot", "create", "first")
        directory = root / ".snapshots/first/assets"
    output = run_command(program, cwd=directory).stdout.strip()
    expected = f"entry_count={FILE_COUNT + 2} errno=0"
    return check_behavior(output == expected, f"{output}, expected {expected}")


@pytest.mark.parametrize(
    "case",
    [
        Case("readdir", count_entries),
        Case("seekdir", lambda context: count_entries(context, "-DUSES_SEEKDIR")),
        Case("snapshot", lambda context: count_entries(context, in_snapshot=True)),
    ],
    ids=str,
)
def test_readdir_overflows_32_bit(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
