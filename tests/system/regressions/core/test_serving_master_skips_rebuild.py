"""A master must rebuild a damaged leaf from a lagging slave and its log, even if it can serve.

Steps, with one master and one slave:
1. Stop the slave, create some symbolic links, and stop the master.
2. Flip one bit in a leaf that holds one of their targets. Start both nodes.
Expected: the links are readable, since the slave's tree and the master's log hold every change.
Control: the first leaf is damaged too, which stops the master.
"""

import os

import pytest

from regressions.support.cluster import create_directory, poll_until
from regressions.support.node_files import damage_newest_page
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

LINK_COUNT = 200


def check_rebuild(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 1, "--client-timeout", "3s", "--checkpoint-interval", "1h", slaves=1
    )
    cluster.wait_until_replicated()
    cluster.stop_processes("slave-1")
    source_directory = create_directory(context.directory / "source")
    targets = [os.urandom(400).hex() for _ in range(LINK_COUNT)]
    for index, target in enumerate(targets):
        os.symlink(target, source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.stop_processes("master-1")
    path = cluster.get_data_directory("master-1") / "tree/pages"
    contents = path.read_bytes()
    targets.sort(key=lambda target: contents.find(target[:32].encode()))
    damage_newest_page(path, targets[LINK_COUNT // 2][:32].encode())
    if context.is_control:
        damage_newest_page(path, b"master-1")
    cluster.start_processes("master-1", "slave-1")

    def copy_links() -> bool:
        output_directory = context.directory / "output"
        result = cluster.run_client("sync", "quorumfs:/links", output_directory, check=False)
        return result.status == 0

    return check_behavior(poll_until(copy_links, 60), cluster.get_status_summary())


@pytest.mark.parametrize("case", [Case("sole_master", check_rebuild, 150)], ids=str)
def test_serving_master_skips_rebuild(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
