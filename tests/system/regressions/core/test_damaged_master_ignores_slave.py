"""A master whose tree does not open must copy it from a current slave.

Steps, with one master and one slave:
1. Write a file, and more data than the log holds. Stop the master, while the slave keeps running.
2. Flip one bit in the master's leaf that holds the membership, or in its manifests.
3. Start the master.
Expected: the file is readable. Control: the bit is in the leaf of another file.
"""

import functools
import os

import pytest

from regressions.support.cluster import create_directory
from regressions.support.node_files import flip_bit
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_recovery(damages_manifest: bool, context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 1, "--client-timeout", "3s", slaves=1, log_size="4MiB"
    )
    targets = [os.urandom(900).hex() for _ in range(3000)]
    source_directory = create_directory(context.directory / "source")
    for index, target in enumerate(targets):
        os.symlink(target, source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.write_file("/file", b"data")
    cluster.wait_until_replicated()
    cluster.stop_processes("master-1")
    tree_directory = cluster.get_data_directory("master-1") / "tree"
    if context.is_control:
        flip_bit_in_marker(tree_directory / "pages", targets[1500][:64].encode())
    elif damages_manifest:
        for path in tree_directory.glob("manifest.*"):  # Only one of them is in use.
            flip_bit(path, 8)
    else:
        flip_bit_in_marker(tree_directory / "pages", b"master-1")
    cluster.start_processes("master-1")
    cluster.wait_until_healthy(10, check=False)
    cluster.run_client("scrub", "--node", "master-1", check=False, timeout=5)
    contents = cluster.read_file("/file")
    txids = [node.get("applied_txid") for node in cluster.get_nodes().values()]
    return check_behavior(
        contents == b"data",
        f"txids={txids} {cluster.get_status_summary()} "
        f"{cluster.read_log('master-1').splitlines()[-2:]}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("first_leaf", functools.partial(check_recovery, False), 120),
        Case("manifest", functools.partial(check_recovery, True), 120),
    ],
    ids=str,
)
def test_damaged_master_ignores_slave(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
