"""A master with a torn copy of a segment file of release 0.1.0 must not count as complete.

Steps:
1. Release 0.1.0 creates a cluster and its first packed segment. Upgrade the cluster.
2. Read the data of that file on master-1, as a sequential copy does first.
3. Write a small file, which goes into the same segment. Wait for the next stamp, which the copy
   reads last.
4. Start master-1 with that copy. Once `status` says Healthy, stop the other masters, and read the
   small file with `cp --offline`.
Expected: the read succeeds.
With --control, the current build creates the cluster, so the file has a stamp at its start too.
"""

import os

import pytest

from harness.release import get_released_binary
from regressions.support.cluster import MIB, wait_until
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = pytest.mark.needs_release

FILE_SIZE, BLOCK_SIZE = 20_000, 4096


def restore_torn_segment(context: Context) -> str:
    binary = BINARY if context.is_control else get_released_binary("0.1.0")
    cluster = OperatedCluster(context, binary=binary).start_nodes("--masters", 3)
    cluster.write_file("/first", os.urandom(FILE_SIZE))
    cluster.run_control("down")
    cluster.binary = BINARY
    cluster.run_control("up")
    cluster.wait_until_healthy(60)
    (path,) = (cluster.get_data_directory("master-1") / "chunks").glob("0000000000000001*")

    def read_last_block() -> bytes:
        with path.open("rb") as file:
            return os.pread(file.fileno(), BLOCK_SIZE, path.stat().st_size - BLOCK_SIZE)

    wait_until(lambda: path.stat().st_size > MIB, "the segment has a stamp")
    old_stamp = read_last_block()
    with path.open("rb") as file:
        old_data = file.read(MIB)
    data = os.urandom(FILE_SIZE)
    cluster.write_file("/second", data)
    wait_until(lambda: read_last_block() != old_stamp, "the segment has a newer stamp")
    cluster.stop_processes("master-1")
    with path.open("r+b") as file:
        file.write(old_data)
    cluster.start_processes("master-1")
    cluster.wait_until_healthy(60)
    cluster.stop_processes("master-2", "master-3")
    result = cluster.read_file("/second", "--offline", "--node", "master-1")
    return check_behavior(result == data, f"after status said Healthy: result={result[:200]!r}")


@pytest.mark.parametrize("case", [Case("torn_legacy_segment", restore_torn_segment, 180)], ids=str)
def test_torn_legacy_segment(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
