"""One stalled disk must not delay the reads of a lagging mount for as long as it stalls.

Steps:
1. Start three masters, one cache and, except in the case `master`, one slave.
   Copy 20,000 small files, a tree larger than `page_cache_size`.
2. Mount the cache (or the slave, in `mounted_slave`), and stall all I/O of the disk of the
   cache's upstream.
3. For 30 s, four threads read random files.

Expected: no read fails, and none that starts after the first 10 s takes over 0.5 s.
The control pauses that node's process instead.
"""

import functools
import math
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from regressions.support.disks import FaultyDisks, get_metrics
from regressions.support.nodes import (
    get_node_directory,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import (
    Cluster,
    create_directory,
    pause_processes,
    try_call,
    wait_until,
)
from regressions.support.runner import Case, Context, check_behavior, run_case

CONTENTS = os.urandom(1500)


def check_reads(upstream: str, upstream_id: int, mounted_node: str, context: Context) -> str:
    paths = [f"tree/directory-{index // 10}/file-{index:0200}" for index in range(20_000)]
    for path in paths:
        create_directory(Path("/dev/shm", path).parent)
        Path("/dev/shm", path).write_bytes(CONTENTS)
    cluster = Cluster(context).start_nodes(
        "--masters",
        3,
        "--page-cache-size",
        "4MiB",
        caches=1,
        slaves=int(upstream == "slave-1"),
        log_size="256MiB",
    )
    stop_nodes(cluster, upstream)
    data_directory = get_node_directory(cluster, upstream) / "data"
    disks = FaultyDisks(context, [data_directory])
    start_nodes(cluster, upstream)
    wait_until_healthy(cluster)
    cluster.run_client("cp", "/dev/shm/tree", "quorumfs:/tree")
    cluster.wait_until_replicated()
    mount_point = cluster.mount_node(mounted_node)
    (mount_point / paths[0]).read_bytes()

    def has_upstream() -> bool:
        return get_metrics(cluster, "cache-1")["upstream_node_id"] == upstream_id

    wait_until(has_upstream, f"cache-1 follows upstream={upstream}", 45)
    time.sleep(6)
    calls: list[Any] = []

    def read_files(_: int) -> None:
        while (call_time := time.monotonic()) < start_time + 30:
            result = try_call((mount_point / random.choice(paths)).read_bytes)
            calls.append((call_time - start_time, time.monotonic() - call_time, result))
            time.sleep(0.02)

    with pause_processes(cluster.get_pids([upstream] if context.is_control else [])):
        disks.set_fault(data_directory, delay=0 if context.is_control else math.inf)
        start_time = time.monotonic()
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(read_files, range(4)))
    errors = [result for *_, result in calls if result != CONTENTS]
    latencies = sorted(latency for call_time, latency, _ in calls if call_time > 10)
    slow_count = sum(latency > 0.5 for latency in latencies)
    return check_behavior(
        not errors and slow_count == 0,
        f"errors={errors[:3]}; after 10 s: read_count={len(latencies)} slow_count={slow_count} "
        f"mean_latency={sum(latencies) / len(latencies):.3f} max_latency={latencies[-1]:.2f} "
        f"has_same_upstream={has_upstream()} "
        f"tree_bytes={get_metrics(cluster, 'master-2')['tree_bytes']}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("master", functools.partial(check_reads, "master-1", 1, "cache-1"), timeout=150),
        Case("slave", functools.partial(check_reads, "slave-1", 4, "cache-1"), timeout=150),
        Case("mounted_slave", functools.partial(check_reads, "slave-1", 4, "slave-1"), timeout=150),
    ],
    ids=str,
)
def test_stalled_disk_delays_lagging_reads(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
