"""After all masters are restored, a repeated fetch must not keep a file of the abandoned
history.

Steps:
1. Publish /build/data/file. Stop the masters, copy their disks and start them.
2. Overwrite the file in place, and fetch /build into a workspace with `sync`.
3. Restore all disks and reboot the masters. Make unrelated changes until the old txid is passed.
4. Repeat the fetch, in a new process.
Expected: the workspace has the cluster's contents.
Control: the fetch cache is deleted before step 4.
"""

import os
import shutil

import pytest

from regressions.support.cluster import run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import (
    MASTER_NAMES,
    get_configured_path,
    simulate_reboot,
    start_cluster,
    start_masters,
    stop_masters,
    write_files,
)


def check_fetch(context: Context) -> str:
    cluster, workspace = start_cluster(context), context.directory / "workspace"
    cluster.run_client(
        "sync",
        write_files(context.directory / "out", {"data/file": b"original"}),
        "quorumfs:/build",
    )
    cluster.wait_until_replicated()
    stop_masters(cluster)
    for name in MASTER_NAMES:
        run_command("cp", "-a", get_configured_path(cluster, name), context.directory / name)
    start_masters(cluster)
    mount = cluster.mount_node()
    (mount / "build/data/file").write_bytes(b"abandoned contents")
    run_command("umount", mount)
    cluster.run_client("sync", "--delete", "quorumfs:/build", workspace)

    stop_masters(cluster)
    for name in MASTER_NAMES:
        simulate_reboot(cluster, name)
        shutil.rmtree(get_configured_path(cluster, name))
        (context.directory / name).rename(get_configured_path(cluster, name))
    start_masters(cluster)
    mount = cluster.mount_node()
    write_files(mount, {"unrelated": b""})
    for _ in range(200):
        os.utime(mount / "unrelated")
    if context.is_control:
        shutil.rmtree(context.directory / "user-cache", ignore_errors=True)
    result = cluster.run_client("sync", "--delete", "quorumfs:/build", workspace)
    expected, actual = (mount / "build/data/file").read_bytes(), (
        workspace / "data/file"
    ).read_bytes()
    return check_behavior(
        actual == expected, f"sync {result} cluster={expected!r} workspace={actual!r}"
    )


@pytest.mark.parametrize("case", [Case("restored_masters", check_fetch)], ids=str)
def test_fetch_cache_keeps_abandoned_history(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
