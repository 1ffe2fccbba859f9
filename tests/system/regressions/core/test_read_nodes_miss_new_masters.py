"""Running slaves and caches must learn a new membership by themselves.

1. Start three masters, a slave and a cache.
2. Replace the masters one at a time: `node add`, `node remove`, and stop the removed one.
3. Write a file.

Expected: both read nodes apply that write within 12 s. The control waits 6 s after each step.
"""

import time

import pytest

from regressions.support.cluster import Cluster, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case

READ_NODES = ["slave-1", "cache-1"]


def replace_masters(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1, caches=1)
    for old_name in ("master-1", "master-2", "master-3"):
        cluster.run_client("node", "add", cluster.run_control("add", "master").stdout.strip())
        cluster.run_client("node", "remove", old_name)
        cluster.run_control("stop", old_name)
        time.sleep(6 if context.is_control else 0)
    (source := context.directory / "file").write_text("contents")
    cluster.run_client("cp", source, "quorumfs:/file")
    txid = cluster.get_nodes()["master-6"]["applied_txid"]
    is_current = poll_until(
        lambda: all(cluster.get_nodes()[name]["applied_txid"] >= txid for name in READ_NODES), 12
    )
    nodes = cluster.get_nodes()
    states = [(name, nodes[name]["state"], nodes[name]["applied_txid"]) for name in READ_NODES]
    return check_behavior(is_current, f"master_txid={txid} read_nodes={states}")


@pytest.mark.parametrize("case", [Case("replace_masters", replace_masters)], ids=str)
def test_read_nodes_miss_new_masters(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
