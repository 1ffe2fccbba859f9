"""A node returns after the log has dropped the changes that it missed. `-rP` shows the costs."""

import os
import shutil

import pytest

from harness import Cluster, ClusterFactory, run_command
from harness.bench import run_background_bench
from harness.disk import erase_disk
from harness.load import run_checked_load
from harness.polling import wait_until
from harness.resync import (
    ABSENT_MASTER,
    DISTRIBUTIONS,
    NumberedTree,
    ResyncCost,
    measure_return,
    overwrite_log,
    stop_converged_node,
)
from mount_support import open_descriptor

LOG_SIZE = 4 * 2**20
FILE_COUNT = 250_000
CHANGE_COUNT = 40_000
BLOCK_SIZE = 2**16
TOTALS_JOURNAL_SIZE = (
    9 * 512
)  # The deltas of one round of src/fs/operations/totals.cc, and the fresh ones.


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    # With a fixed capacity, a cluster without clients commits nothing.
    return start_cluster(log_size=LOG_SIZE, checkpoint_interval="1s", capacity="2GiB")


def miss_changes(tree: NumberedTree, change_count: int, distribution: str) -> None:
    stop_converged_node(tree.cluster)
    tree.change_files(change_count, distribution)
    overwrite_log(tree.cluster, LOG_SIZE)


def settle_directory_totals(cluster: Cluster) -> None:
    """Otherwise the missed transactions would also write the totals of earlier changes."""
    mount = cluster.mount_node()
    with open_descriptor(mount.path / "file") as descriptor:
        for size in range(TOTALS_JOURNAL_SIZE):
            os.ftruncate(descriptor, size)
    mount.unmount()


def return_by_diff(cluster: Cluster, description: str) -> ResyncCost:
    cost = measure_return(cluster)
    print(f"{description}: {cost}")
    assert cost.resyncs > 0
    return cost


@pytest.mark.slow
@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.needs_root
def test_return_scenario(cluster: Cluster, distribution: str) -> None:
    """A master misses 40,000 changes to 250,000 files: without load, with load, and its disk."""
    tree = NumberedTree(cluster)
    tree.grow_to(FILE_COUNT)
    miss_changes(tree, CHANGE_COUNT, distribution)
    cost = return_by_diff(cluster, f"{distribution}, no load")
    assert CHANGE_COUNT // 2 < cost.records < 3 * CHANGE_COUNT

    peak_load = "studio", "--size-divisor=10000", "--files=1000", "--duration=4s", "--keep-files"
    with run_checked_load(cluster):
        miss_changes(tree, CHANGE_COUNT, distribution)
        with run_background_bench(cluster, *peak_load):
            return_by_diff(cluster, f"{distribution}, under load")
        cluster.kill_nodes(ABSENT_MASTER)
        erase_disk(cluster, ABSENT_MASTER)
        with run_background_bench(cluster, *peak_load):
            full_cost = return_by_diff(cluster, "empty disk, under load")
    assert cost.bytes < full_cost.bytes / 2


@pytest.mark.slow
@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
@pytest.mark.needs_root
def test_tenfold_tree_at_most_doubles_the_cost(
    cluster: Cluster, distribution: str, is_full_size: bool
) -> None:
    """The small tree needs more leaves than the changes touch, or they would share leaves."""
    small_file_count = FILE_COUNT if is_full_size else 50_000
    tree = NumberedTree(cluster)
    costs = []
    for file_count in (small_file_count, 10 * small_file_count):
        tree.grow_to(file_count)
        settle_directory_totals(cluster)
        miss_changes(tree, 400, distribution)
        costs.append(return_by_diff(cluster, f"400 changes, {distribution}, {file_count} files"))
        cluster.wait_for_equal_digests()
    small, large = costs
    assert large.pages <= 2 * small.pages
    assert large.records <= 2 * small.records
    assert large.bytes <= 2 * small.bytes


def test_node_that_missed_nothing_compares_one_root(cluster: Cluster) -> None:
    NumberedTree(cluster).grow_to(10_000)
    for name in ("slave-1", ABSENT_MASTER):
        stop_converged_node(cluster, name)
        cost = measure_return(cluster, name)
        assert (cost.resyncs, cost.pages, cost.bytes) == (0, 0, 0)
    cluster.wait_for_equal_digests()


@pytest.mark.needs_root
def test_returning_master_learns_truncations_and_deleted_ranges(cluster: Cluster) -> None:
    root = cluster.mount_node("master-1").path
    first_block, last_block = os.urandom(BLOCK_SIZE), os.urandom(BLOCK_SIZE)
    NumberedTree(cluster).grow_to(2000)
    with open_descriptor(root / "file") as descriptor:
        for block in (first_block, os.urandom(BLOCK_SIZE)):
            os.write(descriptor, block)
        cluster.run_client_command("snapshot", "create", "before")
        stop_converged_node(cluster)
        os.ftruncate(descriptor, BLOCK_SIZE)
        os.pwrite(descriptor, last_block, 2 * BLOCK_SIZE)
    for index in range(3, 15):
        shutil.rmtree(root / f"group-0/directory-{index}")
        if index == 8:
            cluster.run_client_command("snapshot", "create", "during")
    overwrite_log(cluster, LOG_SIZE)
    return_by_diff(cluster, "truncation and deleted range")

    cluster.wait_for_equal_digests()
    returned = cluster.mount_node(ABSENT_MASTER).path
    assert (returned / "file").read_bytes() == first_block + bytes(BLOCK_SIZE) + last_block
    for view, directory_count in ((".snapshots/before", 20), (".snapshots/during", 14), (".", 8)):
        assert len(os.listdir(returned / view / "group-0")) == directory_count
        run_command("diff", "-r", root / view, returned / view)
    cluster.run_client_command("scrub")


@pytest.mark.parametrize("name", [ABSENT_MASTER, "slave-1"])
def test_clean_shutdown_takes_a_checkpoint(start_cluster: ClusterFactory, name: str) -> None:
    cluster = start_cluster(caches=0, checkpoint_interval="1h")
    cluster.run_client_command("snapshot", "create", "last")
    cluster.wait_for_equal_digests()
    applied_txid = cluster.get_statuses()[name].applied_txid
    cluster.stop_all_nodes()
    cluster.start_node(name)  # Alone, it can neither commit nor resync.
    metrics = wait_until(lambda: cluster.get_statuses()[name].metrics, f"{name} answers")
    assert metrics["checkpoint_txid"] >= applied_txid
