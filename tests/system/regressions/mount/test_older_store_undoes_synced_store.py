"""An older store to a shared mapping undoes another host's later store, whose msync succeeds.

Steps: a file holds "idle", and two strict mounts map it. A stores "BUSY". 0.3 s later,
- mixed: B stores "done" and calls msync. A does nothing more;
- lost: B stores "done", A calls msync, and then B does.
No call overlaps another, and there is no fault.
Expected: the file holds "done", as on a local filesystem, or B's msync fails.
With --control, A calls msync before B's store.
"""

import functools
import mmap
import os
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

pytestmark = mark_known_bug("older_store_undoes_synced_store")


def check_stores(context: Context, syncs_older_store: bool) -> str:
    cluster = start_cluster(context)
    paths = [mount_strict(cluster, node=node) / "data" for node in ("master-1", "master-2")]
    paths[0].write_bytes(b"idle")
    first = mmap.mmap(os.open(paths[0], os.O_RDWR), 4)
    first[:] = b"BUSY"
    if context.is_control:
        first.flush()
    time.sleep(0.3)
    second = mmap.mmap(os.open(paths[1], os.O_RDWR), 4)
    second[:] = b"done"
    if syncs_older_store:
        first.flush()
    error = try_call(second.flush)
    time.sleep(0.5)
    contents = paths[1].read_bytes()
    return check_behavior(error or contents == b"done", f"{contents=} msync_error={error}")


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_stores, syncs_older_store=name == "lost"))
        for name in ("mixed", "lost")
    ],
    ids=str,
)
def test_older_store_undoes_synced_store(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
