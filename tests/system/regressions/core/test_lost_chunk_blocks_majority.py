"""One lost chunk must not stop a majority of the masters from serving.

Steps:
1. Write a file of 2 MiB on three masters. Stop them, delete its segment file on each, and start
   them. `status` reports the lost chunks, and writes work, as the runbook says.
2. Kill master-3. Kill master-2 and start it again, without a reboot.
Expected: master-1 and master-2 accept a write within 30 s.
Control: no segment file is deleted.
"""

import os

import pytest

from regressions.support.cluster import MASTERS, MIB, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

NAMES = MASTERS[:3]


def check_bare_majority(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    cluster.write_file("/lost", os.urandom(2 * MIB))
    cluster.wait_until_replicated()
    cluster.stop_processes(*NAMES)
    for name in [] if context.is_control else NAMES:
        for path in (cluster.get_data_directory(name) / "chunks").glob("*.segment"):
            path.unlink()
    cluster.start_processes(*NAMES)
    wait_until(
        lambda: all(node["state"] == "serving" for node in cluster.get_nodes().values()),
        "all masters serve",
    )
    cluster.write_file("/other", b"data")

    cluster.kill_processes("master-2", "master-3")
    cluster.start_processes("master-2")
    is_writable = cluster.poll_until_writable(30)
    return check_behavior(
        is_writable, f"is_writable={is_writable} status={cluster.get_status_summary()[:600]!r}"
    )


@pytest.mark.parametrize("case", [Case("bare_majority", check_bare_majority, timeout=120)], ids=str)
def test_lost_chunk_blocks_majority(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
