"""Two masters with a flipped bit in different inner pages must repair each other.

Steps, with three masters:
1. Write 6,000 small files. Stop the masters.
2. Flip one bit in an inner page of master-1, and in an inner page of master-2 that covers other
   records. The disk of master-3 is lost.
3. Start master-1 and master-2. Through master-2, chmod a file below the damaged page of master-1.
4. Start master-3 with an empty disk, as the runbook says.
Expected: the volume serves again, since each record has an intact copy. Control: no chmod.
"""

import os
import shutil
import struct
from pathlib import Path

import pytest

from regressions.support.cluster import MASTERS, create_directory, try_call
from regressions.support.node_files import find_offsets, flip_bit, list_in_copy_order
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]
PAGE_SIZE = 4096
FIRST_PAGE_OFFSET = 32768


def make_contents(file_index: int) -> bytes:
    return f"marker-{file_index:05}-".encode().ljust(500, b"x")


def damage_parent_page(path: Path, marker: bytes) -> None:
    """Flips a bit in each version of the parent of the leaf that holds `marker`."""
    contents = path.read_bytes()
    leaf_offsets = {offset - offset % PAGE_SIZE for offset in find_offsets(path, marker)}
    pointers = [struct.unpack_from("16s", contents, offset + 8)[0] for offset in leaf_offsets]
    parent_offsets = [
        offset
        for offset in range(FIRST_PAGE_OFFSET, len(contents), PAGE_SIZE)
        if contents[offset + 24] == 1
        and any(contents.count(pointer, offset + 40, offset + PAGE_SIZE) for pointer in pointers)
    ]
    assert parent_offsets, f"no parent page was found: path={path}"
    for offset in parent_offsets:
        flip_bit(path, offset + PAGE_SIZE - 1)


def check_recovery(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--tree-page-size", "4KiB", "--client-timeout", "3s", log_size="4MiB"
    )
    for directory_index in range(3):
        source_directory = create_directory(context.directory / f"source-{directory_index}")
        for index in range(2000 * directory_index, 2000 * (directory_index + 1)):
            (source_directory / str(index)).write_bytes(make_contents(index))
        cluster.run_client("cp", source_directory, f"quorumfs:/{directory_index}")
    filler_directory = create_directory(context.directory / "filler")
    for index in range(200):  # Exceeds log_size, so an empty master needs a copy of the tree.
        (filler_directory / str(index)).write_bytes(os.urandom(32000))
    cluster.run_client("cp", filler_directory, "quorumfs:/filler")
    cluster.wait_until_replicated()
    cluster.stop_processes(*NAMES)
    # Files at the ends of adjacent directories could be below the same inner page.
    file_names = [list_in_copy_order(context.directory / f"source-{each}")[1000] for each in (0, 1)]
    for name, file_name in zip(NAMES, file_names):
        path = cluster.get_data_directory(name) / "tree/pages"
        damage_parent_page(path, make_contents(int(file_name)))
    shutil.rmtree(cluster.get_data_directory("master-3"))
    cluster.start_processes("master-1", "master-2")
    assert cluster.poll_until_writable(20)
    mount_point = cluster.mount_node("master-2")
    damaged_file = mount_point / "0" / file_names[0]
    result = None if context.is_control else try_call(os.chmod, damaged_file, 0o600)
    cluster.start_processes("master-3")
    cluster.wait_until_healthy(12, check=False)
    is_writable = cluster.poll_until_writable(3)
    contents = cluster.read_file("/2/5000")
    txids = [node.get("applied_txid") for node in cluster.get_nodes().values()]
    return check_behavior(
        is_writable and contents == make_contents(5000),
        f"chmod={result} is_writable={is_writable} txids={txids} {cluster.get_status_summary()} "
        f"{cluster.read_log('master-1').splitlines()[-1]}",
    )


@pytest.mark.parametrize("case", [Case("inner_pages", check_recovery, 150)], ids=str)
def test_distinct_damaged_inner_pages(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
