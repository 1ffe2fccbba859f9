"""F_GETLK on a lagging mount shows an unlock, but the next read misses the write before that
unlock.

Steps, with no fault, 20 times:
1. A strict mount holds an exclusive fcntl lock on a file with "old". A lagging mount reads the
   file.
2. The strict mount writes "new" and then releases the lock.
3. The lagging mount repeats F_GETLK until it reports F_UNLCK, and then reads the file.

Expected: the read returns "new", because a client that sees a change sees all earlier changes.
With --control, step 3 takes a shared lock instead of testing for one.
"""

import fcntl
import os
import struct

import pytest

from regressions.support.cluster import Cluster, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case

ROUND_COUNT = 20
FLOCK_FORMAT = "hhqqi4x"


def is_unlocked(descriptor: int) -> bool:
    request = struct.pack(FLOCK_FORMAT, fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
    return bool(
        struct.unpack(FLOCK_FORMAT, fcntl.fcntl(descriptor, fcntl.F_GETLK, request))[0]
        == fcntl.F_UNLCK
    )


def check_read_after_lock_test(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    strict_mount, lagging_mount = cluster.mount_node(), cluster.mount_node("cache-1")
    stale_count = 0
    for index in range(ROUND_COUNT):
        path = strict_mount / f"file-{index}"
        path.write_bytes(b"old")
        cluster.run_client("wait", lagging_mount)
        with open(path, "r+b") as writer, open(lagging_mount / path.name, "rb") as reader:
            fcntl.lockf(writer, fcntl.LOCK_EX)
            assert os.pread(reader.fileno(), 3, 0) == b"old"
            cluster.run_client("wait", lagging_mount)
            assert not is_unlocked(reader.fileno())
            os.pwrite(writer.fileno(), b"new", 0)
            fcntl.lockf(writer, fcntl.LOCK_UN)
            if context.is_control:
                fcntl.lockf(reader, fcntl.LOCK_SH)
            else:
                wait_until(lambda: is_unlocked(reader.fileno()), "F_GETLK reports F_UNLCK")
            stale_count += os.pread(reader.fileno(), 3, 0) != b"new"
    return check_behavior(
        stale_count == 0, f"{stale_count} of {ROUND_COUNT} reads after the unlock returned b'old'"
    )


@pytest.mark.parametrize(
    "case", [Case("lock_test_passes_view", check_read_after_lock_test)], ids=str
)
def test_lock_test_passes_view(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
