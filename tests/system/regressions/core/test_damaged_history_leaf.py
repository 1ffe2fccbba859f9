"""A master that cannot read its term starts must not copy its tree from a slave of another history.

Steps, with one or three masters and a slave:
1. Copy the masters' disks. Restart the masters four times, and write /old.
2. Restore the disks, and write /new. The slave keeps the abandoned history.
3. Stop the masters, and flip one bit in the last leaf of master-1, which holds the term starts.
   Start it 2 s before the others.
Expected: three masters serve /new. A sole master serves /new, or does not serve.
Control: the disks are not restored.
"""

import functools
import os
import struct
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MASTERS, create_directory
from regressions.support.node_files import flip_bit
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

FIRST_PAGE_OFFSET, PAGE_SIZE = 32768, 16384
TERM_START_KEY_SPACE = 46


def damage_last_leaf(path: Path) -> None:
    """Flips one bit in the newest leaf whose last key is a term start. See docs/formats/tree.md."""
    contents = path.read_bytes()
    leaves = []
    for offset in range(FIRST_PAGE_OFFSET, len(contents), PAGE_SIZE):
        generation, level, count, prefix_size = struct.unpack_from("<QHHH", contents, offset + 16)
        last_slot_offset = offset + 40 + (prefix_size + 7) // 8 * 8 + 8 * (count - 1)
        key_space = contents[offset + 40 if prefix_size else last_slot_offset + 7]
        if level == 0 and count > 0 and key_space == TERM_START_KEY_SPACE:
            leaves.append((generation, offset))
    flip_bit(path, max(leaves)[1] + PAGE_SIZE - 1)


def check_recovery(master_count: int, context: Context) -> str:
    names = MASTERS[:master_count]
    cluster = OperatedCluster(context).start_nodes("--masters", master_count, slaves=1)
    source_directory = create_directory(context.directory / "source")
    for index in range(100):  # Separates the last leaf from the first.
        os.symlink(os.urandom(900).hex(), source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.wait_until_replicated()
    cluster.stop_processes(*names)
    for name in names:
        cluster.save_disk(name)
    for _ in range(4):
        cluster.start_processes(*names)
        cluster.write_file("/old", b"old")
        cluster.stop_processes(*names)
    cluster.start_processes(*names)
    for _ in range(20):
        cluster.write_file("/old", b"old")
    cluster.wait_until_replicated()

    cluster.stop_processes(*names)
    for name in names:
        cluster.simulate_reboot(name)
        if not context.is_control:
            cluster.restore_disk(name)
    cluster.start_processes(*names)
    cluster.write_file("/new", b"new")
    time.sleep(1)

    cluster.stop_processes(*names)
    damage_last_leaf(cluster.get_data_directory("master-1") / "tree/pages")
    cluster.start_processes("master-1")
    time.sleep(2)
    cluster.start_processes(*names[1:])
    cluster.wait_until_healthy(5, check=False)
    if master_count == 1 and cluster.get_nodes()["master-1"]["state"] != "serving":
        return cluster.get_status_summary()
    contents = cluster.read_file("/new")
    return check_behavior(contents == b"new", f"/new={contents!r} {cluster.get_status_summary()}")


@pytest.mark.parametrize(
    "case",
    [
        Case("sole_master", functools.partial(check_recovery, 1), 120),
        Case("three_masters", functools.partial(check_recovery, 3), 120),
    ],
    ids=str,
)
def test_damaged_history_leaf(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
