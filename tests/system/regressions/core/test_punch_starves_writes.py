"""A hole punch in a large file must not block the writes of a small file.

1. Create a file of 1.5 million extents by copy_file_range, and then a file with 1,100 writes of
   1 byte in 512 KiB.
2. Punch a hole over the large file.
3. Overwrite the small file twice, each time with one write.

Expected: both writes succeed within 3 s. The control omits step 2.
"""

import os
import time

import pytest

from regressions.support.cluster import Cluster, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

from regressions.support.node_files import repeat_contents

LARGE_SIZE, SMALL_SIZE = 1_500_000 * 4096, 512 * 1024


def overwrite_during_punch(context: Context) -> str:
    mount = Cluster(context).start_nodes("--masters", 3).mount_node()
    with open(mount / "large", "wb", buffering=0) as file:
        for _ in range(64):
            file.write(os.urandom(4096))
    repeat_contents(mount / "large", LARGE_SIZE)
    descriptor = os.open(mount / "small", os.O_WRONLY | os.O_CREAT)
    for index in range(1100):
        os.pwrite(descriptor, b"x", index * 400)
    if not context.is_control:
        run_command(
            "fallocate", "--punch-hole", "--offset", 0, "--length", LARGE_SIZE, mount / "large"
        )
    start_time = time.monotonic()
    results = [try_call(os.pwrite, descriptor, os.urandom(SMALL_SIZE), 0) for _ in range(2)]
    latency = time.monotonic() - start_time
    return check_behavior(
        results == [SMALL_SIZE] * 2 and latency < 3, f"results={results} latency={latency:.1f} s"
    )


@pytest.mark.parametrize(
    "case", [Case("overwrite_during_punch", overwrite_during_punch, timeout=200)], ids=str
)
def test_punch_starves_writes(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
