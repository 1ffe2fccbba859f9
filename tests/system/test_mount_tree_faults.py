"""Walks and edits of cached and leased trees are recorded while daemons and nodes fail."""

import concurrent.futures
import contextlib
import os
import time
from collections.abc import Iterator

import pytest

from harness import Cluster, ClusterFactory, pause_daemon, wait_until
from harness.network import RoutedCluster, get_client_host
from harness.release import use_release
from harness.tree_load import WORKLOAD, TreeLoad, run_tree_load
from mount_support import sum_metrics

pytestmark = [pytest.mark.slow, pytest.mark.needs_root]

# The preferred nodes of a strict, a read-only lagging and a writable lagging mount.
VICTIMS = ("master-3", "slave-1", "cache-1")
SHORT_PAUSE = 0.4  # Less than a lease.
LONG_PAUSE = 1.5


def wait_for_unseen_edits(load: TreeLoad) -> None:
    time.sleep(LONG_PAUSE)
    load.wait_for_progress(f"{WORKLOAD}-master-1")


@contextlib.contextmanager
def pause_victims(load: TreeLoad) -> Iterator[None]:
    with contextlib.ExitStack() as pauses:
        for node in VICTIMS:
            pauses.enter_context(pause_daemon(load.mounts[node]))
        yield


def test_trees_are_right_while_readers_wait_for_a_core(cluster: Cluster, round_count: int) -> None:
    with run_tree_load(cluster) as load:
        with load.starve_readers(*VICTIMS):
            for _ in range(round_count):
                load.wait_for_progress()
    assert sum_metrics(cluster, "subscription_updates_total") > 0


def test_trees_are_right_while_daemons_pause_and_restart(
    cluster: Cluster, round_count: int
) -> None:
    with run_tree_load(cluster, allows_errors=True) as load:
        for _ in range(round_count):
            with pause_victims(load):
                time.sleep(SHORT_PAUSE)
            time.sleep(SHORT_PAUSE)
            with pause_victims(load):
                wait_for_unseen_edits(load)
            load.wait_for_progress()
            for node in VICTIMS:
                load.mounts[node].kill_daemon()
            time.sleep(SHORT_PAUSE)


def test_trees_are_right_while_nodes_fail_and_mounts_are_cut_off(
    routed_cluster: RoutedCluster, round_count: int
) -> None:
    cluster = routed_cluster
    with run_tree_load(cluster, allows_errors=True) as load:
        for _ in range(round_count):
            cluster.isolate_nodes(*VICTIMS)
            wait_for_unseen_edits(load)
            cluster.isolate_nodes(*map(get_client_host, VICTIMS))
            wait_for_unseen_edits(load)
            victims = cluster.rank_masters()[0], "slave-1", "cache-1"
            cluster.kill_nodes(*victims)
            cluster.heal_network()
            load.wait_for_progress()
            cluster.recover_nodes(*victims)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="nodes use threads from four cores")
def test_trees_are_right_while_busy_masters_fail(cluster: Cluster, round_count: int) -> None:
    options = ["--files=2000", "--size-divisor=1000", "--clients=8", "--concurrency=1024"]
    options += ["--nodes=master-1,master-3", "--mutation-percent=25", "--duration=2s"]
    metrics = "offloaded_transactions_total", "batched_queries_total"

    def has_used_threads() -> bool:
        sequencer = cluster.wait_for_sequencer()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            bench = executor.submit(cluster.run_client_command, "bench", "studio", *options)
            time.sleep(LONG_PAUSE)
            cluster.kill_nodes(sequencer)
            bench.result()
        cluster.recover_nodes(sequencer)
        return all(sum_metrics(cluster, name) > 100 for name in metrics)

    with run_tree_load(cluster):
        for _ in range(round_count):
            wait_until(has_used_threads, f"the masters report {metrics}")


@pytest.mark.needs_release
def test_trees_are_right_while_an_upgrade_is_finalized(start_cluster: ClusterFactory) -> None:
    """Leases from before the finalization must be recalled by the edits after it."""
    with use_release("0.1.0"):
        cluster = start_cluster()
        cluster.stop_all_nodes()
    cluster.start_all_nodes()
    # `rm` and `sync` fail until the finalization.
    with run_tree_load(cluster, allows_errors=True) as load:
        cluster.run_client_command("upgrade", "finalize")
        load.finalization_time = time.time()
