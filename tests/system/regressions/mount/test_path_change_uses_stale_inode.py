"""truncate and rename on a writable lagging mount succeed, but act on the inodes of the stale
view.

Steps, with no fault, 20 times for each case. The lagging mount has looked up each name before.
truncate: a strict mount renames NAME to NAME.1, and another file to NAME. Then the lagging mount
calls truncate(NAME, 0). Expected: NAME is empty, and NAME.1 keeps its contents.
rename: NAME and NAME.1 are hard links, and a strict mount renames another file over NAME.1. Then
the lagging mount calls rename(NAME, NAME.1). Expected: NAME is absent, and NAME.1 has its
contents.

A call that fails is accepted. With --control, `quorumfs wait` runs before the lagging mount's
call.
"""

import functools
import os

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

ROUND_COUNT = 20


def check_change_by_path(operation: str, context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    strict_mount, lagging_mount = cluster.mount_node(), cluster.create_mount_point()
    cluster.run_client("mount", "--node", "cache-1", "--writable", lagging_mount)
    is_rename = operation == "rename"
    expected = ["ENOENT" if is_rename else b"", b"first"]
    failures = []
    for index in range(ROUND_COUNT):
        names = f"file-{index}", f"file-{index}.1"
        paths, lagging_paths = (
            [mount / name for name in names] for mount in (strict_mount, lagging_mount)
        )
        paths[0].write_bytes(b"first")
        (strict_mount / "other").write_bytes(b"second")
        if is_rename:
            os.link(*paths)
        cluster.run_client("wait", lagging_mount)
        for path in lagging_paths:
            path.exists()
        os.getxattr(
            lagging_mount, "quorumfs.newest_txid"
        )  # As `quorumfs wait`, without a process exit.
        if not is_rename:
            os.rename(*paths)
        (strict_mount / "other").rename(paths[1] if is_rename else paths[0])
        if context.is_control:
            cluster.run_client("wait", lagging_mount)
        error = (
            try_call(os.rename, *lagging_paths)
            if is_rename
            else try_call(os.truncate, lagging_paths[0], 0)
        )
        actual = [try_call(path.read_bytes) for path in paths]
        if error is None and actual != expected:
            failures.append(actual)
    return check_behavior(
        not failures,
        f"{len(failures)} of {ROUND_COUNT} calls left [NAME, NAME.1] as "
        f"{failures[:1]}, expected {expected}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(operation, functools.partial(check_change_by_path, operation))
        for operation in ("truncate", "rename")
    ],
    ids=str,
)
def test_path_change_uses_stale_inode(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
