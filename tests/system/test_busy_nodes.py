"""A saturated node executes commands and answers queries on other threads."""

import itertools
import json
import os
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any

import pytest

from harness import ClusterFactory, wait_until

# With fewer cores a node keeps all work on its event loop.
MIN_OFFLOAD_CORE_COUNT = 4
UNTHROTTLED_RUN_COUNT = 5
# Longer than the sample interval of a node's load meter.
THROTTLE_INTERVAL = 0.06

pytestmark = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < MIN_OFFLOAD_CORE_COUNT, reason="needs four cores"
)


def throttle_process(pid: int, run: Future[Any]) -> None:
    """Pauses the process for half of the time, until `run` has ended."""
    while not wait([run], timeout=THROTTLE_INTERVAL).done:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(THROTTLE_INTERVAL)
        finally:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize(
    ("node", "mutation_percent", "metric"),
    [
        ("master-1", 50, "offloaded_transactions_total"),
        ("master-1", 2, "batched_queries_total"),
        ("slave-1", 1, "batched_queries_total"),
        ("cache-1", 1, "batched_queries_total"),
    ],
)
def test_other_threads_give_the_same_answers_and_digests(
    start_cluster: ClusterFactory, node: str, mutation_percent: int, metric: str
) -> None:
    cluster = start_cluster(masters=3)
    options = ["--files=2000", "--size-divisor=1000", "--clients=8", "--concurrency=1024"]
    options += [f"--nodes={node}", f"--mutation-percent={mutation_percent}", "--duration=1s"]
    run_indexes = itertools.count()

    def has_used_threads() -> bool:
        with ThreadPoolExecutor(1) as pool:
            run = pool.submit(cluster.run_client_command, "bench", "studio", *options, "--json")
            # A client that waits for a core cannot saturate a node that runs at full speed.
            if next(run_indexes) >= UNTHROTTLED_RUN_COUNT:
                throttle_process(cluster.get_pid(node), run)
        assert json.loads(run.result().stdout)["errors"] == 0
        return cluster.get_statuses()[node].metrics[metric] > 100

    wait_until(has_used_threads, f"{node} to report {metric}")
    cluster.wait_for_equal_digests()
