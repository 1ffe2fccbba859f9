"""A flipped bit in a log entry that a checkpoint already holds must not end the cluster.

Steps:
1. Start three masters, write two small files, and stop all masters with SIGTERM, which
   checkpoints their trees.
2. two_entries: flip one bit in master-1's log entry of the first file, and one in master-2's of
   the second. entry_and_lost_disk: flip the bit on master-1 only, and erase the disk of
   master-2.
3. Start all masters, and read the files.

Expected: the files are readable within 30 s. The trees hold every entry, and master-3 has an
intact log. The control does not flip the bit on master-1.
"""

import functools
import os
import time
from pathlib import Path

import pytest

from regressions.support.disks import erase_directory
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


def flip_bit(path: Path, marker: bytes) -> None:
    offset = path.read_bytes().index(marker)
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([marker[0] ^ 1]), offset)
        os.fsync(file.fileno())


def check_restart(erases_disk: bool, context: Context) -> str:
    # With the default interval, the same applies to the entries of the last 5 s before the stop.
    cluster = Cluster(context).start_nodes("--masters", len(NAMES), "--checkpoint-interval", "1min")
    contents = {name: os.urandom(64) for name in ("first", "second")}
    for name, data in contents.items():
        (context.directory / name).write_bytes(data)
        cluster.run_client("cp", context.directory / name, f"quorumfs:/{name}")
    time.sleep(1)
    cluster.wait_until_replicated()
    stop_nodes(cluster, *NAMES)

    data_directories = [get_node_directory(cluster, name) / "data" for name in NAMES]
    if not context.is_control:
        flip_bit(data_directories[0] / "log/entries", contents["first"])
    if erases_disk:
        erase_directory(data_directories[1])
    else:
        flip_bit(data_directories[1] / "log/entries", contents["second"])
    start_nodes(cluster, *NAMES)

    wait_until_healthy(cluster, check=False)
    output_directory = context.directory / "output"
    result = cluster.run_client("cp", "quorumfs:/", output_directory, check=False)
    txids = [node.get("applied_txid") for node in cluster.get_nodes().values()]
    return check_behavior(
        result.status == 0
        and all((output_directory / name).read_bytes() == data for name, data in contents.items()),
        f"cp status={result.status} txids={txids} {get_status_summary(cluster)[:240]}; "
        f"trust-disk {cluster.run_client('node', 'trust-disk', 'master-1', check=False)}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("two_entries", functools.partial(check_restart, False)),
        Case("entry_and_lost_disk", functools.partial(check_restart, True)),
    ],
    ids=str,
)
def test_damaged_checkpointed_entries(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
