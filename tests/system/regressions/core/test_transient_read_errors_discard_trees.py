"""Two seconds of read errors, which damage nothing on any disk, must not destroy the volume.

Steps:
1. Start three masters, and copy 30,000 symbolic links, a tree larger than `page_cache_size`.
2. all_masters: fail all reads of the three disks for 2 s, while `cp` reads the links.
   one_lost_disk: erase master-3 first, and start it while the other two disks fail their reads
   for 2 s.
3. Start every master that has exited, and read the links. If that fails, restart all masters and
   read again.
4. Repeat steps 2 and 3 up to eight times, because the masters' repairs race with each other.

Expected: all links are readable.
The control leaves the disk of master-1 working.
"""

import functools
import os
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.disks import READ, FaultyDisks, erase_directory
from regressions.support.nodes import (
    find_pid,
    get_node_directory,
    get_status_summary,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import MASTERS, MIB, Cluster, create_directory, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]
ROUND_COUNT = 8


def check_links(loses_disk: bool, context: Context) -> str:
    input_directory, output_directory = create_directory(Path("/dev/shm/input")), Path(
        "/dev/shm/output"
    )
    targets = {f"link-{index}": os.urandom(500).hex() for index in range(30_000)}
    for name, target in targets.items():
        (input_directory / name).symlink_to(target)
    cluster = Cluster(context).start_nodes("--masters", len(NAMES), "--page-cache-size", "1MiB")

    def count_readable_links() -> int:
        wait_until_healthy(cluster, 15, check=False)
        shutil.rmtree(output_directory, ignore_errors=True)
        cluster.run_client("cp", "quorumfs:/links", output_directory, check=False)
        return sum(
            try_call(os.readlink, output_directory / name) == target
            for name, target in targets.items()
        )

    stop_nodes(cluster, *NAMES)
    directories = [get_node_directory(cluster, name) / "data" for name in NAMES]
    disks = FaultyDisks(context, directories, size=1024 * MIB)
    start_nodes(cluster, *NAMES)
    wait_until_healthy(cluster)
    cluster.run_client("cp", input_directory, "quorumfs:/links")
    failing_directories = directories[int(context.is_control) : 2 if loses_disk else 3]

    for round_index in range(ROUND_COUNT):
        time.sleep(2)
        if loses_disk:
            stop_nodes(cluster, "master-3")
            erase_directory(directories[2])
        disks.call_images(failing_directories, "set_fault", failing_opcodes=(READ,))
        if loses_disk:
            start_nodes(cluster, "master-3")
        else:
            cluster.start_client("cp", "quorumfs:/links", f"/dev/shm/round-{round_index}")
        time.sleep(2)
        disks.call_images(failing_directories, "set_fault")
        start_nodes(cluster, *[name for name in NAMES if not find_pid(cluster, name)])
        if (readable_count := count_readable_links()) < len(targets):
            stop_nodes(cluster, *NAMES)
            start_nodes(cluster, *NAMES)
            readable_count = count_readable_links()
            break
    txids = [node.get("applied_txid") for node in cluster.get_nodes().values()]
    return check_behavior(
        readable_count == len(targets),
        f"round_index={round_index} readable_count={readable_count} "
        f"txids={txids} {get_status_summary(cluster)}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("all_masters", functools.partial(check_links, False), timeout=220),
        Case("one_lost_disk", functools.partial(check_links, True), timeout=220),
    ],
    ids=str,
)
def test_transient_read_errors_discard_trees(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
