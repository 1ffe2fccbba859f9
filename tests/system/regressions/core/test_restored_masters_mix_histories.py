"""After all masters are restored from one backup, running clients and caches must not mix the
two histories.

Steps:
1. Stop three masters, copy their disks and start them. Mount, create /old, and keep a descriptor
   of it.
2. Restore all three disks and reboot the masters. Through a new mount, create /new,
   which gets the inode number of /old.
- stale_cache: the first mount uses a cache. Run `status` and `wait`.
  Expected: one of them fails, or that mount shows /new.
- old_reader: the first mount uses a cache. After the masters have passed its txid, read from the
  descriptor.
  Expected: the read fails or returns the data of /old.
- old_writer: the first mount is strict. After the masters have passed its txid, write to the
  descriptor.
  Expected: /new is unchanged.
- restarted_daemon: the same, with an O_PATH descriptor that is reopened after the first mount's
  daemon has been killed and replaced.
Control: the masters reboot with their current disks.
"""

import functools
import os
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, try_call
from regressions.support.containers import restart_daemon
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

pytestmark = mark_known_bug("1.31", "restarted_daemon")

NAMES = MASTERS[:3]
MODES = ["stale_cache", "old_reader", "old_writer", "restarted_daemon"]
OLD_DATA, NEW_DATA = b"old" * 10000, b"new" * 10000


def check_histories(mode: str, context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, caches=1)
    cluster.wait_until_healthy()
    cluster.stop_processes(*NAMES)
    for name in NAMES:
        cluster.save_disk(name)
    cluster.start_processes(*NAMES)
    for _ in range(10):
        cluster.run_client(
            "quota", "clear", "/"
        )  # Opens a session, so that the two mounts get different session IDs.
    old_mount = cluster.mount_with_options(
        *["--node", "cache-1", "--writable"] * (mode in MODES[:2])
    )
    descriptor = os.open(old_mount / "old", os.O_RDWR | os.O_CREAT)
    for _ in range(200):
        os.pwrite(descriptor, OLD_DATA, 0)
    path_descriptor = os.open(old_mount / "old", os.O_PATH)
    cluster.wait_until_replicated()
    os.listdir(old_mount)

    cluster.stop_processes(*NAMES)
    for name in NAMES:
        cluster.simulate_reboot(name)
        if not context.is_control:
            cluster.restore_disk(name)
    cluster.start_processes(*NAMES)
    new_path = cluster.mount_node() / "new"
    new_path.write_bytes(NEW_DATA)
    if mode == "stale_cache":
        statuses = [
            cluster.wait_until_healthy(10, check=False).status,
            cluster.run_client("wait", old_mount, check=False).status,
        ]
        names = try_call(os.listdir, old_mount)
        return check_behavior(
            any(statuses) or "new" in names, f"exit_statuses={statuses} names={names}"
        )

    for _ in range(600):
        os.utime(new_path)
    time.sleep(5)
    if mode == "old_reader":
        result = try_call(os.pread, descriptor, 9, 0)
        return check_behavior(result != NEW_DATA[:9], f"the descriptor of /old returns {result!r}")
    if mode == "restarted_daemon":
        try:
            restart_daemon(context, old_mount)
        except TimeoutError:
            # The masters rightly refuse a daemon that has learned the old history from the cache.
            if context.is_control:
                raise
        results = [try_call(Path(f"/proc/self/fd/{path_descriptor}").write_bytes, b"written")]
    else:
        results = [try_call(os.pwrite, descriptor, b"written", 0) for _ in range(2)]
    contents = new_path.read_bytes()
    return check_behavior(
        contents == NEW_DATA, f"write_results={results} /new begins with {contents[:12]!r}"
    )


@pytest.mark.parametrize(
    "case", [Case(mode, functools.partial(check_histories, mode)) for mode in MODES], ids=str
)
def test_restored_masters_mix_histories(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
