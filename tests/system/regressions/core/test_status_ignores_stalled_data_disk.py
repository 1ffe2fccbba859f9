"""`status` must name a master whose data disk has stalled, and must not count it as a spare.

Steps:
1. Start three masters. master-3 has a separate `log_directory`.
2. Stall all I/O of master-3's data disk. For 40 s, append 4,000 bytes to a file ten times a
   second.
3. Run `status --wait`. If it succeeds, stop master-2, as a rolling restart does, and write
   500,000 bytes.

Expected: `status --wait` fails, or the write succeeds.
The control stalls the log disk instead.
"""

import math
import os
import time

import pytest

from regressions.support.disks import FaultyDisks, separate_log_directory
from regressions.support.nodes import (
    get_node_directory,
    get_status_summary,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_status(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    stop_nodes(cluster, "master-3")
    log_directory = separate_log_directory(cluster, "master-3")
    directory = (
        log_directory if context.is_control else get_node_directory(cluster, "master-3") / "data"
    )
    disks = FaultyDisks(context, [directory])
    start_nodes(cluster, "master-3")
    wait_until_healthy(cluster)
    mount_point = cluster.mount_node()

    disks.set_fault(directory, delay=math.inf)
    with open(mount_point / "small", "wb", buffering=0) as file:
        for _ in range(400):
            file.write(os.urandom(4000))
            time.sleep(0.1)
    summary = get_status_summary(cluster)
    if wait_until_healthy(cluster, 2, check=False).status:
        return summary
    stop_nodes(cluster, "master-2")
    result = try_call((mount_point / "large").write_bytes, os.urandom(500_000))
    return check_behavior(
        result == 500_000, f"write={result} after one stop, although status said: {summary}"
    )


@pytest.mark.parametrize(
    "case", [Case("status_ignores_stalled_data_disk", check_status, timeout=120)], ids=str
)
def test_status_ignores_stalled_data_disk(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
