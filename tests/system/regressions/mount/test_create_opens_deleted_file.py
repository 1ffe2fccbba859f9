"""open(O_CREAT) on a writable lagging mount opens a file that no longer has that name.

Steps, with no fault, 20 times for each case:
1. A writable lagging mount stats the file NAME.
2. A strict mount unlinks NAME (case unlink), renames it to NAME.bak (case backup), or renames
   another file over it (case replace). That call returns.
3. The lagging mount runs open(NAME, O_WRONLY | O_CREAT | O_TRUNC), write, fsync and close.

Expected: unless a call of step 3 fails, NAME holds the new bytes, and NAME.bak keeps the old
bytes.
With --control, `quorumfs wait` runs between steps 2 and 3.
"""

import functools
import os
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

ROUND_COUNT = 20


def write_durably(path: Path, contents: bytes) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    try:
        os.write(descriptor, contents)
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def check_create_after_change(change: str, context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    strict_mount, lagging_mount = cluster.mount_node(), cluster.create_mount_point()
    cluster.run_client("mount", "--node", "cache-1", "--writable", lagging_mount)
    failures = []
    for index in range(ROUND_COUNT):
        name = f"file-{index}"
        path, backup_path = strict_mount / name, strict_mount / f"{name}.bak"
        path.write_bytes(b"old")
        (strict_mount / "other").write_bytes(b"other")
        cluster.run_client("wait", lagging_mount)
        (lagging_mount / name).stat()
        if change == "unlink":
            path.unlink()
        elif change == "backup":
            path.rename(backup_path)
        else:
            (strict_mount / "other").rename(path)
        if context.is_control:
            cluster.run_client("wait", lagging_mount)
        if try_call(write_durably, lagging_mount / name, b"new") is not None:
            continue
        actual = try_call(path.read_bytes), try_call(backup_path.read_bytes)
        if actual != (b"new", b"old" if change == "backup" else "ENOENT"):
            failures.append(actual)
    summary = f"{len(failures)} of {ROUND_COUNT} acknowledged files are missing"
    if failures:
        summary += f": NAME={failures[0][0]!r} NAME.bak={failures[0][1]!r}"
    return check_behavior(not failures, summary)


@pytest.mark.parametrize(
    "case",
    [
        Case(change, functools.partial(check_create_after_change, change))
        for change in ("unlink", "backup", "replace")
    ],
    ids=str,
)
def test_create_opens_deleted_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
