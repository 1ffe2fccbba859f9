"""A damaged leaf of the last slave must cost only the files whose records it holds.

Steps:
1. Create one directory of 3,000 symbolic links. Stop all nodes, flip one bit in each of three of
   the slave's leaves with their inodes, and start only the slave.
2. Recover the directory with `cp --offline`.
Expected: at least 90% of the links are recovered, and cp fails if any is missing. Control: no bit
is flipped.
"""

import os

import pytest

from regressions.support.cluster import MASTERS, create_directory, try_call
from regressions.support.node_files import list_in_copy_order
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker

TARGETS = [f"target-{index:05d}-" + "x" * 200 for index in range(3000)]


def check_recovery(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, slaves=1)
    source_directory = create_directory(context.directory / "source")
    for index, target in enumerate(TARGETS):
        os.symlink(target, source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.wait_until_replicated()
    cluster.stop_processes("slave-1", *MASTERS[:3])
    markers = [TARGETS[int(name)] for name in list_in_copy_order(source_directory)[750::750]]
    for marker in [] if context.is_control else markers:
        flip_bit_in_marker(cluster.get_data_directory("slave-1") / "tree/pages", marker.encode())
    cluster.start_processes("slave-1")

    copy_path = context.directory / "recovered"
    arguments = ["--offline", "--node", "slave-1", "quorumfs:/links", copy_path]
    result = cluster.run_client("cp", *arguments, check=False, timeout=100)
    count = sum(
        try_call(os.readlink, copy_path / str(index)) == target
        for index, target in enumerate(TARGETS)
    )
    return check_behavior(
        count >= 0.9 * len(TARGETS) and (result.status == 0) == (count == len(TARGETS)),
        f"recovered={count}/{len(TARGETS)} status={result.status} stderr={result.stderr[:300]!r}",
    )


@pytest.mark.parametrize("case", [Case("sibling_inodes", check_recovery, timeout=150)], ids=str)
def test_offline_copy_of_damaged_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
