"""After all masters are restored, no read node may serve the abandoned history unnoticed.

Steps, with three masters and one read node:
1. Copy the masters' disks, and write /old 200 times through a mount of the read node.
2. Restore the disks, and write /new, which gets the inode number of /old.
- slave, cache: the sequencer changed once more before the restore.
  Expected: `status --wait` fails, or the mount fails or shows /new, 8 s later.
- restarted_cache: the sequencer changes once more after the restore, and then the cache starts.
  Expected: the descriptor of /old does not return the data of /new.
Control: the masters reboot with their current disks.
"""

import functools
import os
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, try_call
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("abandoned_history_still_served")

NAMES = MASTERS[:3]
MODES = ["slave", "cache", "restarted_cache"]


def restart_masters(cluster: OperatedCluster) -> None:
    cluster.stop_processes(*NAMES)
    cluster.start_processes(*NAMES)
    cluster.write_file("/probe", b"probe")


def check_histories(mode: str, context: Context) -> str:
    node = "slave-1" if mode == "slave" else "cache-1"
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, slaves=int(mode == "slave"), caches=int(mode != "slave")
    )
    cluster.wait_until_healthy()
    cluster.stop_processes(*NAMES)
    for name in NAMES:
        cluster.save_disk(name)
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy()
    for _ in range(10):  # Opens sessions, so that the two mounts get different session IDs.
        cluster.run_client("quota", "clear", "/")
    old_mount = cluster.mount_with_options("--node", node, "--writable")
    descriptor = os.open(old_mount / "old", os.O_RDWR | os.O_CREAT)
    for _ in range(200):
        os.pwrite(descriptor, b"old" * 10000, 0)
    if mode != "restarted_cache":
        restart_masters(cluster)
    cluster.wait_until_replicated()
    os.listdir(old_mount)

    cluster.stop_processes(*NAMES, *[node] * (mode == "restarted_cache"))
    for name in NAMES:
        cluster.simulate_reboot(name)
        if not context.is_control:
            cluster.restore_disk(name)
    cluster.start_processes(*NAMES)
    new_path = cluster.mount_node() / "new"
    new_path.write_bytes(b"new" * 10000)

    if mode == "restarted_cache":
        for _ in range(400):
            os.utime(new_path)
        restart_masters(cluster)
        cluster.start_processes(node)
        time.sleep(5)
        result = try_call(os.pread, descriptor, 9, 0)
        return check_behavior(result != b"newnewnew", f"the descriptor of /old returns {result!r}")
    time.sleep(8)
    status = cluster.wait_until_healthy(3, check=False).status
    names = try_call(os.listdir, old_mount)
    return check_behavior(
        status != 0 or "new" in names or isinstance(names, str),
        f"names={names} {cluster.get_status_summary()}",
    )


@pytest.mark.parametrize(
    "case", [Case(mode, functools.partial(check_histories, mode)) for mode in MODES], ids=str
)
def test_abandoned_history_still_served(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
