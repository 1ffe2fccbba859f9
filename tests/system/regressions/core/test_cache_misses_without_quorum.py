"""Without a quorum, a running master refuses a cache's fills if no client has queried it before.

Steps:
1. Start 5 masters and 1 cache, and copy a tree into the volume.
2. Mount through the cache, and read one file.
3. Restart master-4 and master-5 one at a time, and wait until both serve and hold all data.
4. Kill master-1, master-2 and master-3. The cache, master-4 and master-5 keep running.
5. Read three files that the cache does not hold yet.

Expected: the lagging mount keeps reading, since two current masters with complete data still
run.
With --control, one small file is read through each of master-4 and master-5 before step 4.
"""

import random
import signal
import time

import pytest

from regressions.support.cluster import MASTERS, Cluster, create_directory, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal


def check_reads_without_quorum(context: Context) -> str:
    cluster = Cluster(context).start_nodes(caches=1)
    source_directory = context.directory / "source"
    for directory_index in range(20):
        directory = create_directory(source_directory / str(directory_index))
        for file_index in range(100):
            (directory / str(file_index)).write_bytes(
                random.randbytes(100 if file_index else 300_000)
            )
    cluster.run_client("cp", source_directory, "quorumfs:/tree")
    mount_point = cluster.mount_node("cache-1")
    cluster.run_client("wait", mount_point)
    (mount_point / "tree/0/0").read_bytes()
    # Steps 1 and 2 may have sent a query to any master. The restart makes the initial state
    # deterministic.
    for name in MASTERS[3:]:
        cluster.run_control("stop", name)
        cluster.run_control("start", name)
        cluster.wait_until_replicated()
    if context.is_control:
        for name in MASTERS[3:]:
            cluster.run_client("cp", "--node", name, "quorumfs:/tree/0/1", context.directory / name)
    cluster.wait_until_replicated()
    send_signal(cluster.get_pids(MASTERS[:3]), signal.SIGKILL)
    time.sleep(3)
    results = []
    for path in ("5/0", "10/0", "19/0"):
        actual = try_call((mount_point / "tree" / path).read_bytes)
        is_correct = actual == (source_directory / path).read_bytes()
        results.append(
            "correct" if is_correct else actual if isinstance(actual, str) else "wrong bytes"
        )
    return check_behavior(
        set(results) == {"correct"}, f"reads through the cache without a quorum: {results}"
    )


@pytest.mark.parametrize(
    "case", [Case("cache_misses_without_quorum", check_reads_without_quorum, timeout=150)], ids=str
)
def test_cache_misses_without_quorum(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
