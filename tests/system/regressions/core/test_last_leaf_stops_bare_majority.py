"""A damaged leaf of the chunk table must not stop a bare majority whose other master is behind.

Steps, with three masters:
1. Stop master-2, and write a small file. Stop master-3 and master-1.
2. Flip one bit in the last leaf of master-1, which holds the chunk table. Start master-1 and
   master-2.
Expected: the cluster serves the file, since master-2's tree and master-1's log hold every change.
Control: the first leaf is damaged too, which makes a resync fail.
"""

import os

import pytest

from regressions.support.cluster import create_directory, poll_until, wait_until
from regressions.support.node_files import damage_newest_page
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_recovery(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--client-timeout", "3s", "--checkpoint-interval", "1h"
    )
    links_directory = create_directory(context.directory / "links")
    for index in range(200):
        os.symlink(os.urandom(900).hex(), links_directory / str(index))
    cluster.run_client("cp", links_directory, "quorumfs:/links")
    cluster.wait_until_replicated()
    cluster.stop_processes("master-2")
    # The entries of the newest directory are adjacent to the chunk table.
    name, data = os.urandom(16).hex(), os.urandom(2000)
    (create_directory(context.directory / "new") / name).write_bytes(data)
    cluster.run_client("cp", context.directory / "new", "quorumfs:/new")
    txid = cluster.get_nodes()["master-3"]["applied_txid"]
    wait_until(lambda: cluster.get_nodes()["master-1"]["applied_txid"] >= txid, "master-1 applies")
    cluster.stop_processes("master-3")
    cluster.stop_processes("master-1")
    path = cluster.get_data_directory("master-1") / "tree/pages"
    damage_newest_page(path, name.encode())
    if context.is_control:
        damage_newest_page(path, b"master-1")
    cluster.start_processes("master-1", "master-2")
    is_readable = poll_until(lambda: cluster.read_file(f"/new/{name}") == data, 60)
    return check_behavior(is_readable, cluster.get_status_summary())


@pytest.mark.parametrize("case", [Case("bare_majority", check_recovery, 150)], ids=str)
def test_last_leaf_stops_bare_majority(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
