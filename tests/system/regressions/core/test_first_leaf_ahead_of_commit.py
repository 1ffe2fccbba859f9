"""Two masters of three must recover from a damaged first leaf on the one whose tree is ahead.

Steps, repeated up to ROUND_COUNT times while master-3 is stopped:
1. Stop master-1 and master-2 with SIGTERM, during a load.
2. If one tree has a higher txid, flip one bit in its first leaf. Start both.
Expected: they serve, since the other master has an intact tree and every entry.
Control: the bit is in the manifests, which costs the whole tree.
"""

import os
import struct
import threading
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MASTERS, create_directory, poll_until, try_call
from regressions.support.node_files import find_offsets, flip_bit
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:2]
PAGE_SIZE = 16384
ROUND_COUNT = 15


def find_first_leaf(path: Path) -> tuple[int, int]:
    """Returns the txid of the newest `Volume` record, and the offset of the membership in its leaf.
    See docs/formats/tree.md."""
    contents = path.read_bytes()
    leaves = []
    for offset in find_offsets(path, b"master-1"):
        page = contents[offset // PAGE_SIZE * PAGE_SIZE :][:PAGE_SIZE]
        (cell_offset,) = struct.unpack_from("<H", page, 40)
        txid = 0
        for index, byte in enumerate(page[cell_offset + 3 :]):
            txid |= (byte & 127) << 7 * index
            if byte < 128:
                break
        leaves.append((txid, offset))
    return max(leaves)


def create_directories(parent: Path) -> None:
    while True:
        try_call(os.mkdir, parent / os.urandom(8).hex())


def check_recovery(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--client-timeout", "60s", "--checkpoint-interval", "200ms"
    )
    cluster.stop_processes("master-3")
    mount_point = cluster.mount_node()
    for index in range(4):
        parent = create_directory(mount_point / str(index))
        threading.Thread(target=create_directories, args=(parent,), daemon=True).start()
    directories = [cluster.get_data_directory(name) / "tree" for name in NAMES]

    def is_serving() -> bool:
        nodes = cluster.get_nodes()
        return all(nodes[name]["state"] == "serving" for name in NAMES)

    damage_count = 0
    for round_index in range(ROUND_COUNT):
        time.sleep(0.4)
        cluster.stop_processes(*NAMES)
        leaves = [find_first_leaf(directory / "pages") for directory in directories]
        txids = [txid for txid, _ in leaves]
        if txids[0] != txids[1]:
            damage_count += 1
            index = txids.index(max(txids))
            if context.is_control:
                for path in directories[index].glob("manifest.?"):
                    if path.stat().st_size:
                        flip_bit(path, 8)
            else:
                flip_bit(directories[index] / "pages", leaves[index][1])
        cluster.start_processes(*NAMES)
        check_behavior(
            poll_until(is_serving, 15),
            f"round_index={round_index} txids={txids} {cluster.get_status_summary()}",
        )
    return f"damage_count={damage_count}"


@pytest.mark.parametrize("case", [Case("bare_majority", check_recovery, 200)], ids=str)
def test_first_leaf_ahead_of_commit(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
