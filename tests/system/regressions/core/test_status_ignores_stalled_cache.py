"""`status` says Healthy while a cache's disk has been stalled for 20 s under load.

Steps: delay all I/O of the disk of cache-1. Keep publishing files and fetching them through it.

Expected: `status` names the node as stalled after 10 s.
With --control, the node is slave-1.
"""

import json
import os
import time

import pytest

from regressions.support.copying import start_cluster
from regressions.support.disks import FaultyDisks, get_metrics
from regressions.support.runner import Case, Context, check_behavior, run_case

STALL_DURATION = 20


def check_status(context: Context) -> str:
    name = "slave-1" if context.is_control else "cache-1"
    cluster = start_cluster(context, slaves=1, caches=1)
    mount, data_directory = cluster.mount_node(), cluster.get_data_directory(name)
    cluster.run_control("stop", name)
    disks = FaultyDisks(context, [data_directory], size=1 << 30)
    cluster.run_control("start", name)

    def publish_and_fetch(index: int) -> None:
        (mount / str(index)).write_bytes(os.urandom(1 << 20))
        time.sleep(0.2)
        start_time = time.monotonic()
        result = cluster.run_client(
            "cp", "--node", name, f"quorumfs:/{index}", context.directory / "copy", check=False
        )
        if result.status != 0 or time.monotonic() - start_time > 1:
            print(f"fetch: {result}, seconds={time.monotonic() - start_time:.1f}")

    cluster.wait_until_replicated()
    publish_and_fetch(0)
    time.sleep(2)
    disks.set_fault(data_directory, delay=1000)
    deadline, index = time.monotonic() + STALL_DURATION, 0
    while time.monotonic() < deadline:
        publish_and_fetch(index := index + 1)
    status = json.loads(cluster.run_client("status", "--json", check=False).stdout)
    seconds = get_metrics(cluster, name)["disk_stall_seconds"]
    disks.set_fault(data_directory)
    return check_behavior(
        any(f"{name} has a stalled disk" in problem for problem in status["problems"]),
        f"{status['summary']} problems={status['problems']}, disk_stall_seconds={seconds:.1f}",
    )


@pytest.mark.parametrize("case", [Case("stalled_cache", check_status)], ids=str)
def test_status_ignores_stalled_cache(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
