"""One flipped bit in a different tree page of each running master must not destroy the whole
volume.

Steps:
1. Copy 3,000 symbolic links into the cluster, and wait for a checkpoint.
2. Stop the masters, flip one bit of a different link's target in each one's tree/pages, and
   start them.
   - five_masters: all five get a flipped bit, so each page has four intact copies.
   - one_disk_lost: of three masters, two get a flipped bit, and the third loses its disk, which
     is replaced in step 4.
3. Run `scrub` (five_masters), or only read the links with `cp` (one_disk_lost).
4. Restart all masters, and read the links again.

Expected: the last read returns every link, because each page has an intact copy on a running
master. The control leaves the tree of master-1 intact.
"""

import functools
import os
import shutil
import time

import pytest

from regressions.support.cluster import MASTERS, Cluster, create_directory
from regressions.support.node_files import list_in_copy_order, select_distant_markers
from regressions.support.operated_cluster import flip_bit_in_marker
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.nodes import (
    get_node_directory,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)

LINK_COUNT = 3000


def make_target(index: int) -> str:
    return f"target-of-{index:05d}-" + "x" * 100


def check_damaged_trees(master_count: int, lost_count: int, context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", master_count, "--checkpoint-interval", "1s")
    masters, running_masters = MASTERS[:master_count], MASTERS[: master_count - lost_count]
    source_directory = create_directory(context.directory / "source")
    expected_targets = {f"link-{index:05d}": make_target(index) for index in range(LINK_COUNT)}
    for name, target in expected_targets.items():
        os.symlink(target, source_directory / name)
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    time.sleep(4)

    stop_nodes(cluster, *masters)
    paths = [get_node_directory(cluster, name) / "data/tree/pages" for name in masters]
    all_markers = [expected_targets[name].encode() for name in list_in_copy_order(source_directory)]
    markers = select_distant_markers(paths, all_markers, master_count)
    for index, name in enumerate(masters):
        if name not in running_masters:
            shutil.rmtree(get_node_directory(cluster, name) / "data")
        elif index > 0 or not context.is_control:
            flip_bit_in_marker(paths[index], markers[index])
    start_nodes(cluster, *running_masters)
    time.sleep(1)
    command = ["cp", "quorumfs:/links", context.directory / "first"] if lost_count else ["scrub"]
    first_result = cluster.run_client(*command, check=False, timeout=20)

    stop_nodes(cluster, *running_masters)
    start_nodes(cluster, *masters)
    wait_until_healthy(cluster, 20, check=False)
    output_directory = context.directory / "second"
    result = cluster.run_client("cp", "quorumfs:/links", output_directory, check=False)
    targets = (
        {}
        if result.status
        else {path.name: os.readlink(path) for path in output_directory.iterdir()}
    )
    txids = [node.get("applied_txid") for node in cluster.get_nodes().values()]
    return check_behavior(
        targets == expected_targets,
        f"{command[0]}_status={first_result.status} "
        f"readable_links={len(targets)}/{LINK_COUNT} txids={txids}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("five_masters", functools.partial(check_damaged_trees, 5, 0), timeout=150),
        Case("one_disk_lost", functools.partial(check_damaged_trees, 3, 1), timeout=150),
    ],
    ids=str,
)
def test_damaged_trees_discarded(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
