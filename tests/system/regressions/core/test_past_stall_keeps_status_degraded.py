"""`status --wait` must succeed once a stall of a disk has ended, also on an idle cluster.

Steps:
1. Start three masters. Stall master-3's disk for 5 s, and create one snapshot meanwhile.
2. End the stall, and run `status --wait 40s`.

Expected: the cluster is healthy.
The control does not stall the disk.
"""

import math
import time

import pytest

from regressions.support.disks import FaultyDisks
from regressions.support.nodes import (
    get_node_directory,
    get_status_summary,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_status(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    stop_nodes(cluster, "master-3")
    data_directory = get_node_directory(cluster, "master-3") / "data"
    disks = FaultyDisks(context, [data_directory])
    start_nodes(cluster, "master-3")
    wait_until_healthy(cluster)

    disks.set_fault(data_directory, delay=0 if context.is_control else math.inf)
    cluster.run_client("snapshot", "create", "during-stall")
    time.sleep(5)
    disks.set_fault(data_directory)
    return check_behavior(
        wait_until_healthy(cluster, 40, check=False).status == 0, get_status_summary(cluster)
    )


@pytest.mark.parametrize("case", [Case("past_stall_keeps_status_degraded", check_status)], ids=str)
def test_past_stall_keeps_status_degraded(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
