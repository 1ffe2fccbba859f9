"""A read-only credential must not be able to keep deleted data on the masters' disks.

Steps: write a file. Run `watch --once` with a read-only credential, and delete the file. The pin
lasts for a minute, and a client that stays may renew it for days.
Expected: the volume releases the file's space within RELEASE_TIMEOUT seconds.
With --control, `watch` does not run.
"""

import os

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MIB, poll_until, run_command
from regressions.support.node_files import get_allocated_size
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("K46")

FILE_SIZE, RELEASE_TIMEOUT = 16 * MIB, 30


def delete_pinned_file(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 1)
    cluster.write_file("/file", os.urandom(FILE_SIZE))
    run_command(
        BINARY, "credential", "issue", "reader", "--role", "read-only", "--dir", cluster.directory
    )
    if not context.is_control:
        config_path = cluster.directory / "clients/reader/client.toml"
        cluster.run_client("watch", "/", "--once", "--retention=1min", config_path=config_path)
    cluster.run_client("rm", "/file")
    is_released = poll_until(
        lambda: get_allocated_size(cluster, "master-1") < FILE_SIZE / 4, RELEASE_TIMEOUT
    )
    return check_behavior(is_released, f"allocated_size={get_allocated_size(cluster, 'master-1')}")


@pytest.mark.parametrize("case", [Case("delete_pinned_file", delete_pinned_file)], ids=str)
def test_reader_pins_deleted_data(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
