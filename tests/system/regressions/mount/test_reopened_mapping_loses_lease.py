"""A writable lagging mount releases the lease of a mapped file that was reopened within 250 ms.

Steps: a file holds "idle". Mount A, a writable lagging mount, maps it, reads it, and closes it. It
opens and maps the file again at once, stores "BUSY" at offset 0 and "KEEP" at KEPT_OFFSET, and
waits 1 s. No fault is injected. Mount B then writes with pwrite and fsync, and A calls msync.
- same_value: B writes "idle" at offset 0.
- overwritten: B writes "done" at offset 0.
- other_bytes: B writes "done" at offset 100, where A has stored nothing.
Expected: the file holds B's write and A's other stores, and msync succeeds.
With --control, A waits 1 s between the close and the second open.
"""

import functools
import mmap
import os
import time

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict

FILE_SIZE = 4 * PAGE_SIZE
KEPT_OFFSET = 3 * PAGE_SIZE
RELEASE_DELAY = 1
WRITES = {"same_value": (b"idle", 0), "overwritten": (b"done", 0), "other_bytes": (b"done", 100)}


def check_later_write(context: Context, data: bytes, offset: int) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    remote_path = mount_strict(cluster) / "data"
    remote_path.write_bytes(b"idle".ljust(FILE_SIZE, b"."))
    local_path = mount_strict(cluster, "--writable", node="cache-1") / "data"
    cluster.run_client("wait", local_path.parent)
    with open(local_path, "r+b") as file, mmap.mmap(file.fileno(), FILE_SIZE) as mapping:
        assert mapping[:4] == b"idle"
    time.sleep(RELEASE_DELAY if context.is_control else 0.02)

    mapping = mmap.mmap(os.open(local_path, os.O_RDWR), FILE_SIZE)
    mapping[:4] = b"BUSY"
    mapping[KEPT_OFFSET : KEPT_OFFSET + 4] = b"KEEP"
    time.sleep(RELEASE_DELAY)
    descriptor = os.open(remote_path, os.O_WRONLY)
    os.pwrite(descriptor, data, offset)
    os.fsync(descriptor)
    time.sleep(1)
    msync_error = try_call(mapping.flush)
    contents = remote_path.read_bytes()
    written = contents[offset : offset + 4]
    stored = contents[KEPT_OFFSET : KEPT_OFFSET + 4]
    return check_behavior(
        written == data and stored == b"KEEP" and msync_error is None,
        f"{written=} expected={data!r} {stored=} {msync_error=}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_later_write, data=data, offset=offset))
        for name, (data, offset) in WRITES.items()
    ],
    ids=str,
)
def test_reopened_mapping_loses_lease(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
