"""A master with a damaged first leaf must recover from a slave that its log can bring up to date.

Steps, with one master and one slave:
1. Wait for a checkpoint, which releases the log. Stop the slave, write /file, and stop the master.
2. Flip one bit in the master's first leaf. Start both nodes.
Expected: /file is readable, since the slave's tree and the master's log hold every change.
Control: the operator moves the damaged tree aside.
"""

import os

import pytest

from regressions.support.cluster import create_directory, wait_until
from regressions.support.disks import get_metrics
from regressions.support.node_files import damage_newest_page
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_recovery(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 1, "--client-timeout", "3s", "--checkpoint-interval", "10s", slaves=1
    )
    source_directory = create_directory(context.directory / "source")
    for index in range(200):
        os.symlink(os.urandom(900).hex(), source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    wait_until(lambda: get_metrics(cluster, "master-1")["checkpoint_txid"], "a checkpoint exists")
    cluster.wait_until_replicated()
    cluster.stop_processes("slave-1")
    cluster.write_file("/file", b"data")
    cluster.stop_processes("master-1")
    tree_directory = cluster.get_data_directory("master-1") / "tree"
    damage_newest_page(tree_directory / "pages", b"master-1")  # The leaf of the membership.
    if context.is_control:
        tree_directory.rename(context.directory / "damaged-tree")
    cluster.start_processes("master-1", "slave-1")
    cluster.wait_until_healthy(10, check=False)
    return check_behavior(cluster.read_file("/file") == b"data", cluster.get_status_summary())


@pytest.mark.parametrize("case", [Case("sole_master", check_recovery)], ids=str)
def test_first_leaf_ignores_lagging_slave(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
