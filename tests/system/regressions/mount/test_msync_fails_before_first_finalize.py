"""On a volume of 0.1.0 that is not finalized, the death of one master fails msync with EIO.

Steps: create three masters with 0.1.0, and restart them with the new version. A process stores to
a shared mapping and calls msync, in a loop. Kill and restart one master at a time.

Expected: no msync fails.
With --control, the upgrade is finalized.
"""

import itertools
import mmap
import os
import threading
import time

import pytest

from harness.release import get_released_binary
from regressions.support.cluster import MASTERS, try_call
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = pytest.mark.needs_release

MAX_DURATION = 15


def check_msync(context: Context) -> str:
    cluster = OperatedCluster(context, binary=get_released_binary("0.1.0"))
    cluster.start_nodes("--masters", 3).run_control("down")
    cluster.binary = BINARY
    cluster.run_control("up")
    if context.is_control:
        cluster.run_client("upgrade", "finalize")
    path = cluster.mount_node() / "file"
    path.write_bytes(bytes(4096))
    stop_event = threading.Event()

    def restart_masters() -> None:
        for name in itertools.cycle(MASTERS[:3]):
            if stop_event.wait(0.3):
                return
            cluster.kill_processes(name)
            cluster.start_processes(name)
            cluster.wait_until_healthy()

    threading.Thread(target=restart_masters, daemon=True).start()
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 4096)
    deadline, store_count = time.monotonic() + MAX_DURATION, 0
    while time.monotonic() < deadline:
        store_count += 1
        mapping[:8] = store_count.to_bytes(8, "little")
        error = try_call(mapping.flush)
        check_behavior(error is None, f"msync: error={error} store_count={store_count}")
        time.sleep(0.001)
    stop_event.set()
    return f"no error: store_count={store_count}"


@pytest.mark.parametrize("case", [Case("master_killed", check_msync)], ids=str)
def test_msync_fails_before_first_finalize(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
