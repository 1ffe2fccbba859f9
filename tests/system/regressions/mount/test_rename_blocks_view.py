"""A rename of an open file must not deadlock with the view of a writable lagging mount.

Steps: another mount appends to a log. On the lagging mount, one process polls the log's size
with lseek(SEEK_END), and another renames the log every 20 ms.
Expected: every rename succeeds within 5 s.
With --control, the size is polled with fstat.
"""

import os
import time

import pytest

from regressions.support.cluster import Cluster, poll_until, start_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount, Worker

LOAD_DURATION = 20
MAX_LATENCY = 5


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1)
    strict, lagging = Mount(cluster), Mount(cluster, "--node", "slave-1", "--writable")
    writer = os.open(strict.path / "log.0", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    cluster.run_client("wait", lagging.path)
    reader = os.open(lagging.path / "log.0", os.O_RDONLY)
    Worker(LOAD_DURATION, os.write, writer, b"line\n")
    if context.is_control:
        Worker(LOAD_DURATION, os.fstat, reader)
    else:
        Worker(LOAD_DURATION, os.lseek, reader, 0, os.SEEK_END)
    deadline, index, max_latency = time.monotonic() + LOAD_DURATION, 0, 0.0
    while (start_time := time.monotonic()) < deadline:
        rename = start_call(
            os.rename, lagging.path / f"log.{index}", lagging.path / f"log.{index + 1}"
        )
        time.sleep(0.02)
        error = rename.result() if poll_until(rename.done, 30) else "blocked"
        index, latency = index + 1, time.monotonic() - start_time
        max_latency = max(max_latency, latency)
        check_behavior(
            not error and latency < MAX_LATENCY,
            f"rename {index}: error={error} latency={latency:.1f} s "
            f"{lagging.log_path.read_text()[-110:]}",
        )
    return f"rename_count={index} max_latency={max_latency:.2f} s"


@pytest.mark.parametrize("case", [Case("rename", run_scenario)], ids=str)
def test_rename_blocks_view(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
