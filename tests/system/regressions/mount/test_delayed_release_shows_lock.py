"""No call may see the lock of a closed file while another file's mapping is written back.

Steps, with no fault, for at most 15 s:
1. One process repeatedly stores to every second page of a 64 MiB mapping, and calls msync.
2. Another process on that mount repeatedly opens a file, sets an open file description lock, closes
   the file, and looks for the lock with F_GETLK.
- same_mount: it looks at once, on the same mount.
- other_mount: it looks on another mount, for 0.2 s, since close does not wait for the release.

Expected: the lock is gone.
With --control, step 1 stores to only 16 pages.
"""

import mmap
import multiprocessing
import os
import time
from functools import partial
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import poll_until
from regressions.support.locks import has_range_lock, set_read_lock
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster

pytestmark = mark_known_bug("delayed_release_shows_lock", "other_mount")

DURATION = 15
FILE_SIZE = 64 << 20


def write_back_pages(path: Path, end_offset: int) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_SIZE)
    mapping = mmap.mmap(descriptor, FILE_SIZE)
    while True:
        for offset in range(0, end_offset, 2 * PAGE_SIZE):
            mapping[offset] ^= 1
        mapping.flush()


def check_closed_lock(uses_other_mount: bool, context: Context) -> str:
    cluster = start_cluster(context)
    local = mount_strict(cluster)
    observer_root = mount_strict(cluster, node="master-2") if uses_other_mount else local
    end_offset = 32 * PAGE_SIZE if context.is_control else FILE_SIZE
    multiprocessing.get_context("fork").Process(
        target=write_back_pages, args=(local / "database", end_offset)
    ).start()
    observer = os.open(observer_root / "lock", os.O_RDONLY | os.O_CREAT)
    timeout = 0.2 if uses_other_mount else 0
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline:
        holder = os.open(local / "lock", os.O_RDONLY)
        set_read_lock(holder)
        os.close(holder)
        check_behavior(
            poll_until(lambda: not has_range_lock(observer), timeout),
            f"F_GETLK shows the lock of a closed file after {timeout=} s",
        )
        time.sleep(0.05)
    return "no lock outlived its close"


@pytest.mark.parametrize(
    "case",
    [
        Case("same_mount", partial(check_closed_lock, False)),
        Case("other_mount", partial(check_closed_lock, True)),
    ],
    ids=str,
)
def test_delayed_release_shows_lock(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
