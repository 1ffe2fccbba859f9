"""A chunk must survive one flipped bit in a different block of each copy.

Steps:
1. Start three masters, and copy a file of 1,000,000 bytes, which is one chunk of 16 checksummed
   blocks.
2. Stop the masters. Flip one bit in block 1 on master-1, block 2 on master-2 and block 3 on
   master-3.
3. Start them, run `scrub`, and read the file.

Expected: the scrub repairs the copies and the file is readable, since each block has two intact
copies. The control leaves the copy of master-3 intact.
"""

import mmap
import os

import pytest

from regressions.support.nodes import (
    get_node_directory,
    get_status_summary,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import MASTERS, Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]
BLOCK_SIZE = 65_536


def check_repair(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", len(NAMES))
    input_path, output_path, contents = (
        context.directory / "input",
        context.directory / "output",
        os.urandom(1_000_000),
    )
    input_path.write_bytes(contents)
    cluster.run_client("cp", input_path, "quorumfs:/file")
    cluster.run_client("scrub")
    stop_nodes(cluster, *NAMES)

    for block_index, name in enumerate(NAMES[:2] if context.is_control else NAMES, start=1):
        [path] = (get_node_directory(cluster, name) / "data/chunks").glob("*.segment")
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as segment:
            segment[segment.find(contents[block_index * BLOCK_SIZE :][:32])] ^= 1
            segment.flush()
    start_nodes(cluster, *NAMES)
    wait_until_healthy(cluster, 10, check=False)

    scrub_result = cluster.run_client("scrub", check=False)
    copy_result = cluster.run_client("cp", "quorumfs:/file", output_path, check=False)
    return check_behavior(
        copy_result.status == 0 and output_path.read_bytes() == contents,
        f"scrub {scrub_result}; cp {copy_result}; {get_status_summary(cluster)}",
    )


@pytest.mark.parametrize("case", [Case("distinct_damaged_blocks", check_repair)], ids=str)
def test_distinct_damaged_blocks(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
