"""A damaged chunk in a segment of release 0.1.0 must not stop a majority at a second restart.

Steps: release 0.1.0 writes a small file. After the upgrade, a second file goes into the same
segment. master-3 stops. The first file's chunk is damaged on master-1 and master-2. master-1
restarts and serves. After its next stamp, it restarts again.
Expected: the cluster accepts writes.
Control: the current build creates the cluster.
"""

import os
import time

import pytest

from harness.release import get_released_binary
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = pytest.mark.needs_release

STAMP_DELAY = 5
WRITE_TIMEOUT = 40


def restart_master_twice(context: Context) -> str:
    binary = BINARY if context.is_control else get_released_binary("0.1.0")
    cluster = OperatedCluster(context, binary=binary).start_nodes(
        "--masters", 3, "--client-timeout", "3s"
    )
    marker = os.urandom(32)
    cluster.write_file("/first", os.urandom(10_000) + marker + os.urandom(10_000))
    cluster.run_control("down")
    cluster.binary = BINARY
    cluster.run_control("up")
    cluster.wait_until_healthy(60)
    cluster.write_file("/second", os.urandom(20_000))
    time.sleep(STAMP_DELAY)
    cluster.stop_processes("master-3")
    cluster.stop_processes("master-1")
    for name in ["master-1", "master-2"]:
        (path,) = (cluster.get_data_directory(name) / "chunks").glob("0000000000000001*")
        flip_bit_in_marker(path, marker)
    cluster.start_processes("master-1")
    assert cluster.poll_until_writable(WRITE_TIMEOUT), "no write succeeds after the first restart"
    time.sleep(STAMP_DELAY)
    cluster.stop_processes("master-1")
    cluster.start_processes("master-1")
    return check_behavior(cluster.poll_until_writable(WRITE_TIMEOUT), cluster.get_status_summary())


@pytest.mark.parametrize("case", [Case("second_restart", restart_master_twice, 200)], ids=str)
def test_legacy_chunk_second_restart(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
