"""A writable lagging mount does not restore the lease of a mapping after an earlier outage.

Steps: mount A, a writable lagging mount, maps and reads the files "data" and "other". Its daemon is
paused while mount B writes to "other", which revokes A's leases. A resumes. 5 s later, with no
fault left, A stores "BUSY" over "idle" in "data". B then writes with pwrite and fsync, and A calls
msync.
- same_value: B writes "idle" at offset 0.
- other_bytes: B writes "done" at offset 100, where A has stored nothing.
Expected: the file holds B's write, and msync succeeds.
With --control, the daemon is not paused.
"""

import functools
import mmap
import os
import time

import pytest

from regressions.support.cluster import Cluster, find_serving_daemon, pause_processes, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict

RECOVERY_DELAY = 5
WRITES = {"same_value": (b"idle", 0), "other_bytes": (b"done", 100)}


def check_later_write(context: Context, data: bytes, offset: int) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    remote_root = mount_strict(cluster)
    for name in ("data", "other"):
        (remote_root / name).write_bytes(b"idle".ljust(PAGE_SIZE, b"."))
    local_root = mount_strict(cluster, "--writable", node="cache-1")
    cluster.run_client("wait", local_root)
    daemon_pid = find_serving_daemon(context, local_root)
    mapping, other_mapping = (
        mmap.mmap(os.open(local_root / name, os.O_RDWR), PAGE_SIZE) for name in ("data", "other")
    )
    assert mapping[:4] == other_mapping[:4] == b"idle"
    with pause_processes([] if context.is_control else [daemon_pid]):
        os.pwrite(os.open(remote_root / "other", os.O_WRONLY), b"done", 0)
    time.sleep(RECOVERY_DELAY)
    assert other_mapping[:4] == b"done"

    mapping[:4] = b"BUSY"
    descriptor = os.open(remote_root / "data", os.O_WRONLY)
    os.pwrite(descriptor, data, offset)
    os.fsync(descriptor)
    time.sleep(1)
    msync_error = try_call(mapping.flush)
    written = (remote_root / "data").read_bytes()[offset : offset + 4]
    return check_behavior(
        written == data and msync_error is None, f"{written=} expected={data!r} {msync_error=}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_later_write, data=data, offset=offset))
        for name, (data, offset) in WRITES.items()
    ],
    ids=str,
)
def test_mapping_lease_not_restored(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
