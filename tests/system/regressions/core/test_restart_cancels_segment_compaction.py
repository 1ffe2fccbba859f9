"""A master must release the space of deleted small chunks, also if it restarts soon after the
deletion.

Steps, with three masters:
1. Four threads append blocks of 3,000 bytes to one file each, which fills one packed segment of
   64 MiB.
2. Delete two of the files. Their chunks share disk blocks with live ones, so only a compaction
   releases them.
3. Once master-3 reports no `unreleased_chunks`, which is at least 5 s before its compaction,
   restart it.
4. Wait up to 60 s.

Expected: master-3's chunks take at most 1.3 times their live size, like those of master-1.
With --control, master-3 is not restarted.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MIB, Cluster, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.node_files import get_allocated_size

pytestmark = mark_known_bug("5.12")

BLOCK_SIZE = 3000
BLOCK_COUNT = 5700
LIVE_SIZE = 2 * BLOCK_COUNT * BLOCK_SIZE


def write_blocks(path: Path) -> None:
    with open(path, "wb", buffering=0) as file:
        for _ in range(BLOCK_COUNT):
            file.write(os.urandom(BLOCK_SIZE))


def count_unreleased_chunks(cluster: Cluster) -> float:
    return float(cluster.get_nodes()["master-3"]["metrics"]["unreleased_chunks"])


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    mount_point = cluster.mount_node()
    paths = [mount_point / f"file-{index}" for index in range(4)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(write_blocks, paths))
    for path in paths[:2]:
        path.unlink()
    poll_until(lambda: count_unreleased_chunks(cluster) > 0, 20)
    poll_until(lambda: count_unreleased_chunks(cluster) == 0, 45)
    if not context.is_control:
        cluster.run_control("stop", "master-3")
        cluster.run_control("start", "master-3")
    is_compacted = poll_until(
        lambda: get_allocated_size(cluster, "master-3") <= 1.3 * LIVE_SIZE, 60
    )
    sizes = {node: get_allocated_size(cluster, node) // MIB for node in ("master-1", "master-3")}
    return check_behavior(is_compacted, f"live_size={LIVE_SIZE // MIB} MiB, allocated MiB: {sizes}")


@pytest.mark.parametrize(
    "case", [Case("restart_cancels_segment_compaction", run_scenario, 175)], ids=str
)
def test_restart_cancels_segment_compaction(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
