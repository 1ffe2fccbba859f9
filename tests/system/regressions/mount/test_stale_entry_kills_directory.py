"""rmdir on a writable lagging mount makes another, live directory look empty on that mount.

Steps, with no fault, 10 times:
1. The directory NAME holds one file. A process on a writable lagging mount has NAME open.
2. A strict mount renames NAME to NAME.old, and creates an empty directory NAME. Both calls
   return.
3. The lagging mount runs rmdir(NAME), which removes the empty directory.
4. After `quorumfs wait`, the lagging mount lists NAME.old and creates a file in it.

Expected: the listing has the file, and the create succeeds.
With --control, `quorumfs wait` also runs between steps 2 and 3.
"""

import os
import time

import pytest

from regressions.support.cluster import Cluster, create_directory, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

ROUND_COUNT = 10


def check_renamed_directory(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    strict_mount, lagging_mount = cluster.mount_node(), cluster.create_mount_point()
    cluster.run_client("mount", "--node", "cache-1", "--writable", lagging_mount)
    names = [f"build-{index}" for index in range(ROUND_COUNT)]
    for name in names:
        (create_directory(strict_mount / name) / "file").touch()
        cluster.run_client("wait", lagging_mount)
        os.open(lagging_mount / name, os.O_RDONLY | os.O_DIRECTORY)
        os.getxattr(
            lagging_mount, "quorumfs.newest_txid"
        )  # As `quorumfs wait`, without a process exit.
        (strict_mount / name).rename(strict_mount / f"{name}.old")
        (strict_mount / name).mkdir()
        if context.is_control:
            cluster.run_client("wait", lagging_mount)
        try_call((lagging_mount / name).rmdir)
    time.sleep(5)
    cluster.run_client("wait", lagging_mount)
    failures = []
    for name in names:
        assert os.listdir(strict_mount / f"{name}.old") == ["file"]
        directory = lagging_mount / f"{name}.old"
        listing, create_error = try_call(os.listdir, directory), try_call((directory / "new").touch)
        if listing != ["file"] or create_error:
            failures.append(f"listing={listing} create={create_error}")
    return check_behavior(
        not failures, f"{len(failures)} of {ROUND_COUNT} live directories are wrong: {failures[:1]}"
    )


@pytest.mark.parametrize(
    "case", [Case("stale_entry_kills_directory", check_renamed_directory)], ids=str
)
def test_stale_entry_kills_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
