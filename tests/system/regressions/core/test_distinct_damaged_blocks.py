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

import os
import re
from pathlib import Path

import pytest

from regressions.support.node_files import flip_bit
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


def flip_markers(path: Path, marker: bytes) -> int:
    offsets = [match.start() for match in re.finditer(re.escape(marker), path.read_bytes())]
    for offset in offsets:
        flip_bit(path, offset)
    return len(offsets)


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
        # A write that the client has repeated leaves a second chunk, which no file uses.
        marker = contents[block_index * BLOCK_SIZE :][:32]
        paths = (get_node_directory(cluster, name) / "data/chunks").glob("*.segment")
        assert sum(flip_markers(path, marker) for path in paths) > 0, name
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
