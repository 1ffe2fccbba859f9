"""`scrub` must finish on a node with a full disk, and report the chunks that the node lacks.

Steps:
1. Start three masters and a slave. The slave has a disk of 64 MiB.
2. small_disk: Copy 90 MiB into the cluster. The slave stops storing file data at its reserve.
   damaged_chunk: Copy 8 MiB, damage one chunk of the slave, and fill its disk with another file.
3. Scrub the slave.
4. damaged_chunk: Remove that file, and scrub the slave again.

Expected: the first scrub verifies the chunks that the slave holds and fails with the count of the
others, and the second passes. With --control, the disk does not fill.
"""

import os
import re

import pytest

from regressions.support.cluster import MIB, Cluster, create_directory, poll_until, wait_until
from regressions.support.disks import get_metrics, move_to_tmpfs
from regressions.support.node_files import find_offsets, flip_bit, get_data_directory
from regressions.support.runner import Case, Context, check_behavior, run_case

SLAVE = "slave-1"
TIMEOUT = 60
MARKER = b"the chunk to damage"


def start_cluster(context: Context, disk_size: int, file_count: int) -> Cluster:
    """Each file is one chunk, and the first contains MARKER."""
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1)
    cluster.run_control("down")
    move_to_tmpfs(get_data_directory(cluster, SLAVE), disk_size)
    cluster.run_control("up")
    source_directory = create_directory(context.directory / "source")
    for index in range(file_count):
        prefix = MARKER if index == 0 else b""
        (source_directory / str(index)).write_bytes(prefix + os.urandom(MIB - len(prefix)))
    cluster.run_client("cp", source_directory, "quorumfs:/files")
    return cluster


def scrub_slave(cluster: Cluster, chunk_count: int) -> tuple[int, int]:
    """Returns the counts of verified and missing chunks, once their sum is `chunk_count`."""
    counts = [0, 0]

    def try_scrub() -> bool:
        result = cluster.run_client("scrub", "--node", SLAVE, check=False, timeout=TIMEOUT)
        verified = re.search(r"(\d+) chunks \(.*\) checked", result.stdout)
        missing = re.search(r"too full to fetch (\d+) missing or damaged chunks", result.stdout)
        check_behavior(verified is not None, f"scrub did not finish: {result}")
        counts[:] = [int(match[1]) if match else 0 for match in (verified, missing)]
        # The slave may not have applied the last transaction yet.
        return sum(counts) == chunk_count and (result.status == 0) == (missing is None)

    check_behavior(poll_until(try_scrub, TIMEOUT), f"counts={counts} chunk_count={chunk_count}")
    return counts[0], counts[1]


def check_small_disk(context: Context) -> str:
    cluster = start_cluster(context, (256 if context.is_control else 64) * MIB, file_count=90)
    verified_count, missing_count = scrub_slave(cluster, chunk_count=90)
    return check_behavior(
        verified_count > 0 and (missing_count == 0 if context.is_control else verified_count < 64),
        f"verified_count={verified_count} missing_count={missing_count}",
    )


def check_damaged_chunk(context: Context) -> str:
    cluster = start_cluster(context, 64 * MIB, file_count=8)
    scrub_slave(cluster, chunk_count=8)
    directory = get_data_directory(cluster, SLAVE)
    filler_path = directory / "filler"
    filler_path.write_bytes(b"")
    if not context.is_control:
        # Leaves less than the reserve, but enough for a checkpoint.
        space = os.statvfs(directory)
        filler_path.write_bytes(bytes(space.f_bavail * space.f_frsize - MIB))
        wait_until(
            lambda: get_metrics(cluster, SLAVE).get("disk_available_bytes", 2 * MIB) < 2 * MIB,
            "the slave has measured its disk",
        )
    for path in (directory / "chunks").glob("*.segment"):
        for offset in find_offsets(path, MARKER):
            flip_bit(path, offset)
    counts = scrub_slave(cluster, chunk_count=8)
    check_behavior(counts == ((8, 0) if context.is_control else (7, 1)), f"counts={counts}")
    filler_path.unlink()
    counts = scrub_slave(cluster, chunk_count=8)
    return check_behavior(counts == (8, 0), f"counts={counts} after the removal of {filler_path}")


CASES = [Case("small_disk", check_small_disk), Case("damaged_chunk", check_damaged_chunk)]


@pytest.mark.parametrize("case", CASES, ids=str)
def test_scrub_waits_for_full_disk(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
