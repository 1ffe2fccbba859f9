"""Truncating large files must not make the truncation of another, small file fail.

Steps, with three masters and no fault:
1. Create four files of 750,000 extents each (3 GB of 4 KiB writes, built by copy_file_range),
   and then a small file.
2. Truncate the four files to size 0. These calls return at once.
3. From another mount, rewrite the small file 70 times: open(O_TRUNC), and 66 writes of 4 KiB.

Expected: every call succeeds, and none takes more than 5 s.
With --control, step 2 unlinks the files instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.node_files import repeat_contents

BLOCK_SIZE = 4096
EXTENT_COUNT = 750_000
MAX_LATENCY = 5


def write_blocks(descriptor: int) -> None:
    for _ in range(66):
        os.write(descriptor, os.urandom(BLOCK_SIZE))
    os.close(descriptor)


def create_large_file(path: Path) -> None:
    write_blocks(os.open(path, os.O_WRONLY | os.O_CREAT))
    repeat_contents(path, EXTENT_COUNT * BLOCK_SIZE)


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    first_mount, second_mount = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    large_paths = [first_mount / f"large-{index}" for index in range(4)]
    with ThreadPoolExecutor() as executor:
        list(executor.map(create_large_file, large_paths))
    (second_mount / "small").touch()
    for path in large_paths:
        os.unlink(path) if context.is_control else os.truncate(path, 0)
    max_latency = 0.0
    for rewrite_index in range(70):
        start_time = time.monotonic()
        result = try_call(os.open, second_mount / "small", os.O_WRONLY | os.O_TRUNC)
        max_latency = max(max_latency, time.monotonic() - start_time)
        check_behavior(
            isinstance(result, int) and max_latency < MAX_LATENCY,
            f"open(O_TRUNC) of rewrite {rewrite_index} returned {result} after {max_latency:.1f} s",
        )
        write_blocks(result)
    return f"70 rewrites succeeded, max_latency={max_latency:.2f} s"


@pytest.mark.parametrize(
    "case", [Case("truncation_starves_other_files", run_scenario, 240)], ids=str
)
def test_truncation_starves_other_files(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
