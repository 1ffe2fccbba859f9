"""The disk space of a deleted file must return within about 30 s, also while another file grows
slowly.

Steps, with three masters and no fault:
1. Write a file of 128 MiB, and delete it.
2. For 75 s, append 64 KiB to another file every 3 s.

Expected: by then, each master's `chunks` directory has released the deleted file's space.
With --control, step 2 only waits.
"""

import os
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, MIB, Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.node_files import get_allocated_size

pytestmark = mark_known_bug("5.12")

FILE_SIZE = 128 * MIB
APPEND_COUNT = 25
APPEND_INTERVAL = 3


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    mount_point = cluster.mount_node()
    (mount_point / "deleted").write_bytes(os.urandom(FILE_SIZE))
    (mount_point / "deleted").unlink()
    with open(mount_point / "log", "ab", buffering=0) as file:
        for _ in range(APPEND_COUNT):
            if not context.is_control:
                file.write(os.urandom(64 << 10))
            time.sleep(APPEND_INTERVAL)
    allocated_size = max(get_allocated_size(cluster, node) for node in MASTERS[:3])
    status_lines = [
        line
        for line in cluster.run_client("status").stdout.splitlines()
        if line.startswith(("Space", "Deleted"))
    ]
    return check_behavior(
        allocated_size < FILE_SIZE / 4, f"allocated_size={allocated_size // MIB} MiB {status_lines}"
    )


@pytest.mark.parametrize(
    "case", [Case("open_segment_keeps_deleted_data", run_scenario, 150)], ids=str
)
def test_open_segment_keeps_deleted_data(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
