"""A majority with intact disks must serve although one of its masters never fetched a file that
is now deleted.

Steps, with three masters and with five. Nothing reboots, and no disk is changed:
1. Stop the last master, and write a file of 32 MiB.
2. Start that master on a slow link, and stop it again once it serves and is still fetching the
   file's data.
3. Delete the file, and wait until the running masters have released its space.
4. Kill a minority of the other masters, and start the last master.
5. Copy a file into the cluster, repeatedly for 40 s.

Expected: a copy succeeds, because a majority runs with its disks.
The control lets the last master finish fetching in step 2.
"""

import functools
import os

import pytest

from regressions.support.cluster import MASTERS, MIB, Cluster, poll_until, run_command, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.nodes import (
    get_node_directory,
    get_status_summary,
    kill_nodes,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)


def get_chunk_bytes(cluster: Cluster, name: str) -> int:
    result = run_command(
        "du", "-sB1", get_node_directory(cluster, name) / "data/chunks", check=False
    )
    return int(result.stdout.split()[0])


def check_returning_majority(master_count: int, context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", master_count)
    *other_masters, last_master = MASTERS[:master_count]
    wait_until_healthy(cluster)
    source_path = context.directory / "source"
    source_path.write_bytes(os.urandom(32 * MIB))
    stop_nodes(cluster, last_master)
    cluster.run_client("cp", source_path, "quorumfs:/build")

    if not context.is_control:
        run_command(
            "tc",
            "qdisc",
            "add",
            "dev",
            "lo",
            "root",
            "tbf",
            "rate",
            "20mbit",
            "burst",
            "256k",
            "limit",
            "1m",
        )
    start_nodes(cluster, last_master)
    wait_until(
        lambda: cluster.get_nodes()[last_master]["state"] == "serving", f"{last_master} serves"
    )
    if context.is_control:
        cluster.wait_until_replicated()
    stop_nodes(cluster, last_master)
    run_command("tc", "qdisc", "del", "dev", "lo", "root", check=False)

    cluster.run_client("rm", "/build")
    wait_until(
        lambda: all(get_chunk_bytes(cluster, name) < MIB for name in other_masters),
        "the space of /build is released",
        timeout=80,
    )
    # Later writes would evict the deleted chunks from the masters' memory. A restart does so
    # at once.
    for name in other_masters:
        stop_nodes(cluster, name)
        start_nodes(cluster, name)
    wait_until(
        lambda: sum(node["state"] == "serving" for node in cluster.get_nodes().values())
        == len(other_masters),
        "the other masters serve",
    )

    kill_nodes(cluster, *other_masters[master_count // 2 :])
    start_nodes(cluster, last_master)
    source_path.write_text("data")
    is_serving = poll_until(
        lambda: cluster.run_client("cp", source_path, "quorumfs:/file", check=False).status == 0, 40
    )
    return check_behavior(
        is_serving, f"is_serving={is_serving} status={get_status_summary(cluster)[:220]!r}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("three_masters", functools.partial(check_returning_majority, 3), timeout=175),
        Case("five_masters", functools.partial(check_returning_majority, 5), timeout=175),
    ],
    ids=str,
)
def test_freed_chunk_blocks_majority(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
