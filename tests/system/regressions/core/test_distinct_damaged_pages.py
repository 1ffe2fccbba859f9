"""Nodes whose flipped bits are in different tree pages must repair each other.

Steps:
1. Write 3,000 small files, and enough other data that the log no longer holds them. Stop the
   cluster.
2. Flip one bit in each of six pages of each node. No record is damaged on two nodes. In the case
   `replaced_disk`, master-1 gets an empty data directory instead. (One page for each node fails
   in about half of the runs.)
3. Start the cluster. In the case `scrub`, run `quorumfs scrub`.
4. Read all files and create one, retrying for 40 s.

Expected: all files have their contents, and the volume accepts writes.
With --control, the last node gets no flipped bit.
"""

import functools
import os
import shutil
from pathlib import Path

import pytest

from regressions.support.cluster import MASTERS, Cluster, poll_until, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.node_files import find_offsets, flip_bit, get_data_directory

FILE_COUNT = 3000
RECOVERY_TIMEOUT = 40


def make_contents(file_index: int) -> bytes:
    return f"marker-{file_index:05}-".encode().ljust(500, b"x")


def list_damaged_file_indexes(node_index: int) -> range:
    """Returns indexes that are at least 80 records, or two pages, from those of any other node."""
    return range(40 + 80 * node_index, FILE_COUNT, 500)


def populate_volume(cluster: Cluster) -> None:
    mount_point = cluster.mount_node()
    for file_index in range(FILE_COUNT):
        (mount_point / f"file-{file_index}").write_bytes(make_contents(file_index))
    for _ in range(200):  # Exceeds log_size=4MiB.
        (mount_point / "filler").write_bytes(os.urandom(32000))
    run_command("umount", mount_point)
    cluster.wait_until_replicated()


def verify_volume(cluster: Cluster, output_directory: Path) -> bool:
    shutil.rmtree(output_directory, ignore_errors=True)
    if cluster.run_client("cp", "quorumfs:/", output_directory, check=False, timeout=30).status:
        return False
    return (
        all(
            (output_directory / f"file-{index}").read_bytes() == make_contents(index)
            for index in range(FILE_COUNT)
        )
        and not cluster.run_client(
            "cp", output_directory / "file-0", "quorumfs:/new", check=False
        ).status
    )


def run_scenario(context: Context, master_count: int, slave_count: int, replaces_disk: bool) -> str:
    cluster = Cluster(context).start_nodes(
        "--masters", master_count, slaves=slave_count, log_size="4MiB"
    )
    populate_volume(cluster)
    cluster.run_control("down")
    nodes = MASTERS[:master_count] + [f"slave-{index + 1}" for index in range(slave_count)]
    for node_index, node in enumerate(nodes[:-1] if context.is_control else nodes):
        if replaces_disk and node_index == 0:
            shutil.rmtree(get_data_directory(cluster, node))
            continue
        path = get_data_directory(cluster, node) / "tree" / "pages"
        for file_index in list_damaged_file_indexes(node_index):
            offsets = find_offsets(path, make_contents(file_index))
            assert offsets, f"the record is missing: path={path} file_index={file_index}"
            for offset in offsets:  # Only one of these is in a live page.
                flip_bit(path, offset)
    cluster.run_control("up", check=not replaces_disk, timeout=15)
    if not replaces_disk:
        cluster.run_client("scrub", check=False, timeout=15)
    has_recovered = poll_until(
        lambda: verify_volume(cluster, context.directory / "copy"), RECOVERY_TIMEOUT
    )
    states = [
        f"{node['state']}@{node.get('applied_txid')}" for node in cluster.get_nodes().values()
    ]
    return check_behavior(
        has_recovered, f"has_recovered={has_recovered} state@txid: {' '.join(states)}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(
            "scrub",
            functools.partial(run_scenario, master_count=5, slave_count=1, replaces_disk=False),
            170,
        ),
        Case(
            "replaced_disk",
            functools.partial(run_scenario, master_count=3, slave_count=0, replaces_disk=True),
            170,
        ),
    ],
    ids=str,
)
def test_distinct_damaged_pages(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
