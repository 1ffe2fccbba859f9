"""One flipped bit and one lost disk must not destroy the changes that a third master has missed.

Steps, with three masters:
1. Stop master-3. Create 6,000 symbolic links, which master-1 and master-2 acknowledge.
2. Flip one bit in one leaf of master-2's tree, write a small file, and scrub master-2 on a slow
   link.
3. While master-2 copies the tree, master-1 loses its disk. Start it with an empty one, and start
   master-3.
4. Read a small file of step 2 from the cluster or, failing that, with --offline from each
   master.
Expected: it is readable in at least one of these ways, since master-2 held it in an intact leaf.
Control: master-1 loses its disk after the copy has finished.
"""

import os
import shutil
import time

import pytest

from regressions.support.cluster import MASTERS, create_directory, run_command, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker

NAMES = MASTERS[:3]
TARGETS = [os.urandom(1900).hex() for _ in range(6000)]  # More than the log holds.


def check_lost_source(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, "--client-timeout", "5s")
    cluster.wait_until_healthy()
    cluster.stop_processes("master-3")
    source_directory = create_directory(context.directory / "source")
    for index, target in enumerate(TARGETS):
        os.symlink(target, source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.stop_processes("master-2")
    flip_bit_in_marker(
        cluster.get_data_directory("master-2") / "tree/pages", TARGETS[3000][:64].encode()
    )
    cluster.start_processes("master-2")
    cluster.write_file("/file", b"data")

    run_command(
        "tc",
        "qdisc",
        "add",
        "dev",
        "lo",
        "root",
        "tbf",
        "rate",
        "100mbit",
        "burst",
        "256k",
        "limit",
        "1m",
    )
    scrub = cluster.start_client("scrub", "--node", "master-2")
    wait_until(lambda: "damaged" in cluster.read_log("master-2"), "master-2 has found the damage")
    if context.is_control:
        scrub.wait(60)
    time.sleep(0.5)
    cluster.kill_processes("master-1")
    run_command("tc", "qdisc", "del", "dev", "lo", "root")
    shutil.rmtree(cluster.get_data_directory("master-1"))
    cluster.start_processes("master-1", "master-3")
    cluster.wait_until_healthy(20, check=False)
    cluster.stop_processes("master-2")
    cluster.start_processes("master-2")

    option_lists: list[list[str]] = [[], *(["--offline", "--node", name] for name in NAMES)]
    is_readable = any(cluster.read_file("/file", *options) == b"data" for options in option_lists)
    txids = [node.get("applied_txid") for node in cluster.get_nodes().values()]
    tree_files = sorted(os.listdir(cluster.get_data_directory("master-2") / "tree"))
    return check_behavior(
        is_readable, f"is_readable={is_readable} txids={txids} tree_files_of_master_2={tree_files}"
    )


@pytest.mark.parametrize("case", [Case("lost_source", check_lost_source, timeout=150)], ids=str)
def test_source_lost_after_discard(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
