"""Slaves and caches must keep following the masters after `quorumfs clone` of a directory of log
files.

Steps, with three masters, a slave, a cache and no fault:
1. Create 700 log files of 112 kB. Their lines have 1,000 bytes, and every 55th has 2,000, so
   most data stays inline.
2. Run `quorumfs clone` on their directory, up to five times.

Expected: within 30 s after each clone, the slave and the cache have applied it.
With --control, each file is written in one piece, so that its data is in a chunk.
"""

import os
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, create_directory, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_COUNT = 700
LINE_SIZES = ([1000] * 54 + [2000]) * 2
FILE_SIZE = sum(LINE_SIZES)
READ_NODES = ("slave-1", "cache-1")


def create_files(directory: Path, write_sizes: list[int]) -> None:
    """Writes one file, and copies it by copy_file_range, which is faster and gives the same
    extents."""
    with open(directory / "original", "wb", buffering=0) as file:
        for size in write_sizes:
            file.write(os.urandom(size))
    with open(directory / "original", "rb") as source:
        for index in range(FILE_COUNT):
            with open(directory / f"log-{index}", "wb") as destination:
                assert (
                    os.copy_file_range(source.fileno(), destination.fileno(), FILE_SIZE, 0, 0)
                    == FILE_SIZE
                )


def get_read_node_txid(cluster: Cluster) -> int:
    nodes = cluster.get_nodes()
    return min(nodes[node].get("applied_txid") or 0 for node in READ_NODES)


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1, caches=1)
    create_files(
        create_directory(cluster.mount_node() / "logs"),
        [FILE_SIZE] if context.is_control else LINE_SIZES,
    )
    cluster.wait_until_replicated()
    for index in range(5):
        cluster.run_client("clone", "/logs", f"/clone-{index}")
        txid = cluster.get_nodes()["master-1"]["applied_txid"]
        if not poll_until(lambda: get_read_node_txid(cluster) >= txid, 30):
            print(cluster.run_client("status", check=False).stdout)
            check_behavior(
                False,
                f"30 s after clone {index}, the masters have txid={txid} and the read nodes "
                f"txid={get_read_node_txid(cluster)}",
            )
    return "the slave and the cache applied all clones"


@pytest.mark.parametrize(
    "case", [Case("oversized_transaction_stops_feed", run_scenario, 170)], ids=str
)
def test_oversized_transaction_stops_feed(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
