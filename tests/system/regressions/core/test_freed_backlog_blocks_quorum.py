"""Two of three masters with intact disks must serve, although one of them once missed data that
is deleted by now.

Steps:
1. Stop master-3, and write a temporary file of 192 MiB.
2. Start master-3, and stop it again once it has the file's transactions, while it still fetches
   the data.
3. Delete the file, and wait until master-1 has released its space. Restart master-1, which
   empties its memory cache.
4. Stop master-2, and start master-3.

Expected: master-1 and master-3 accept a write within 40 s.
With --control, the file is not deleted.
"""

import os
import time

import pytest

from regressions.support.cluster import MIB, Cluster, poll_until, run_command, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.node_files import get_allocated_size

FILE_SIZE = 192 * MIB
RECOVERY_TIMEOUT = 40


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    mount_point = cluster.mount_node("master-1")
    cluster.run_control("stop", "master-3")
    (mount_point / "temporary").write_bytes(os.urandom(FILE_SIZE))
    txid = cluster.get_nodes()["master-1"]["applied_txid"]
    # A link of 400 Mbit/s, in the case's network namespace, makes the backfill take 4 s.
    run_command(
        "tc",
        "qdisc",
        "add",
        "dev",
        "lo",
        "root",
        "tbf",
        "rate",
        "400mbit",
        "burst",
        "1mb",
        "latency",
        "20ms",
    )
    cluster.run_control("start", "master-3")
    wait_until(
        lambda: (cluster.get_nodes()["master-3"].get("applied_txid") or 0) >= txid,
        f"master-3 has txid={txid}",
    )
    cluster.run_control("stop", "master-3")
    run_command("tc", "qdisc", "del", "dev", "lo", "root")
    assert (
        get_allocated_size(cluster, "master-3") < FILE_SIZE
    ), "the backfill of master-3 has finished"

    if not context.is_control:
        (mount_point / "temporary").unlink()
        poll_until(lambda: get_allocated_size(cluster, "master-1") < MIB, 60)
    run_command("umount", mount_point)
    cluster.run_control("stop", "master-1")
    cluster.run_control("start", "master-1")
    wait_until(lambda: cluster.get_nodes()["master-1"]["state"] == "serving", "master-1 serves")
    time.sleep(2)

    cluster.run_control("stop", "master-2")
    time.sleep(2)
    cluster.run_control("start", "master-3")
    accepts_write = poll_until(
        lambda: not cluster.run_client("cp", __file__, "quorumfs:/new", check=False).status,
        RECOVERY_TIMEOUT,
    )
    print(cluster.run_client("status", check=False).stdout)
    states = {name: node["state"] for name, node in cluster.get_nodes().items()}
    return check_behavior(accepts_write, f"accepts_write={accepts_write} states={states}")


@pytest.mark.parametrize("case", [Case("freed_backlog_blocks_quorum", run_scenario, 170)], ids=str)
def test_freed_backlog_blocks_quorum(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
