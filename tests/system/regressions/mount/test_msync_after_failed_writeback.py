"""msync must not report success for stores whose write-back has failed.

Steps: a process stores to a shared mapping on a strict mount. Three of five masters are down
until one write-back has timed out (10 s), and are started again.
In `repeated_store`, the process's own msync fails in the outage. It repeats the store and the
msync afterwards. In `other_close`, another, read-only descriptor of the file is closed in the
outage. The first msync comes afterwards.
Expected: the last msync fails, or another mount reads the stored bytes. The control stops no
master.
"""

import mmap
import os
import signal
import time

import pytest

from regressions.support.cluster import MASTERS, Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal

OLD, NEW = b"old contents", b"NEW-CONTENTS"


def check_last_msync(context: Context, repeats_store: bool) -> str:
    cluster = Cluster(context).start_nodes()
    mapper, other = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    stopped_masters = [] if context.is_control else MASTERS[2:]
    pids = cluster.get_pids(stopped_masters)
    (mapper / "file").write_bytes(OLD)
    reader = os.open(mapper / "file", os.O_RDONLY)
    writer = os.open(mapper / "file", os.O_RDWR)
    mapping = mmap.mmap(writer, 0)
    mapping[:] = NEW

    # A subprocess would close its copies of the descriptors, which writes the page back.
    send_signal(pids, signal.SIGKILL)
    time.sleep(0.3)
    outage_result = try_call(mapping.flush) if repeats_store else try_call(os.close, reader)
    for name in stopped_masters:
        cluster.run_control("start", name)
    cluster.wait_until_replicated()
    time.sleep(3)

    if repeats_store:
        mapping[:] = NEW
    if error_name := try_call(mapping.flush) or try_call(os.fsync, writer):
        return f"the loss was reported as {error_name}"
    mapping.close()
    os.close(writer)
    contents = (other / "file").read_bytes()
    return check_behavior(
        contents == NEW,
        f"outage_result={outage_result}; then msync, fsync and close succeeded "
        f"for {NEW!r}, and the file holds {contents!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("repeated_store", lambda context: check_last_msync(context, repeats_store=True)),
        Case("other_close", lambda context: check_last_msync(context, repeats_store=False)),
    ],
    ids=str,
)
def test_msync_after_failed_writeback(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
