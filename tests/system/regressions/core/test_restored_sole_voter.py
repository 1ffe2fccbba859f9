"""A master whose disk is restored to a copy from when it was the only master must not serve
alone.

Steps:
1. Start a cluster of one master, write /file, and copy the stopped master's data directory.
2. Grow the cluster to five masters with `node add`, overwrite /file, and create a snapshot.
3. Stop master-1, restore the copy, remove its runtime directory (a reboot), and start it.
   - stale_read: the other four masters keep running. Read /file and its snapshot through
     master-1.
   - lost_write: master-1 starts before the other four. Create /later, start them, and read it
     through master-2.
   - restored_config: the same, and node.toml is restored with the disk.

Expected: each read returns the new contents or EIO, and /later is either refused or readable
afterwards. The control takes the copy after the cluster has grown.
"""

import functools
import shutil
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.nodes import (
    add_master,
    get_node_directory,
    get_status_summary,
    simulate_reboot,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)

pytestmark = mark_known_bug("1.3", "restored_config")

READ_COUNT = 20


def write_file(context: Context, cluster: Cluster, node: str, name: str, contents: str) -> bool:
    source_path = context.directory / "source"
    source_path.write_text(contents)
    return (
        cluster.run_client(
            "cp", "--node", node, source_path, f"quorumfs:/{name}", check=False
        ).status
        == 0
    )


def create_cluster_with_restored_master(context: Context, restores_config: bool = False) -> Cluster:
    """Returns a cluster of five masters in which master-1 is restored and stopped."""
    cluster = Cluster(context).start_nodes("--masters", 1, "--client-timeout", "3s")
    data_directory, copy_directory = (
        get_node_directory(cluster, "master-1") / "data",
        context.directory / "copy",
    )

    config_path, config_copy_path = (
        data_directory.with_name("node.toml"),
        context.directory / "config",
    )

    def copy_disk() -> None:
        shutil.copy(config_path, config_copy_path)
        stop_nodes(cluster, "master-1")
        shutil.copytree(data_directory, copy_directory)
        start_nodes(cluster, "master-1")
        wait_until_healthy(cluster)

    assert write_file(context, cluster, "master-1", "file", "old")
    if not context.is_control:
        copy_disk()
    for _ in MASTERS[1:]:
        add_master(cluster)
    wait_until_healthy(cluster)
    if context.is_control:
        copy_disk()
    assert write_file(context, cluster, "master-2", "file", "new")
    cluster.run_client("snapshot", "create", "grown")
    stop_nodes(cluster, "master-1")
    shutil.rmtree(data_directory)
    shutil.copytree(copy_directory, data_directory)
    if restores_config:
        shutil.copy(config_copy_path, config_path)
    simulate_reboot(cluster, "master-1")
    return cluster


def check_stale_read(context: Context) -> str:
    cluster = create_cluster_with_restored_master(context)
    start_nodes(cluster, "master-1")
    time.sleep(3)
    mount_point = cluster.mount_node("master-1")
    results = []
    for _ in range(READ_COUNT):
        time.sleep(0.5)
        results.append(try_call((mount_point / ".snapshots" / "grown" / "file").read_bytes))
        results.append(try_call((mount_point / "file").read_bytes))
        assert write_file(context, cluster, "master-2", "file", "new")
    wrong_results = [result for result in results if result not in (b"new", "EIO", "EINTR")]
    return check_behavior(
        not wrong_results,
        f"wrong_reads={len(wrong_results)}/{len(results)} {set(wrong_results)} "
        f"status={get_status_summary(cluster)[:60]!r}",
    )


def check_lost_write(restores_config: bool, context: Context) -> str:
    cluster = create_cluster_with_restored_master(context, restores_config)
    stop_nodes(cluster, *MASTERS[1:])
    start_nodes(cluster, "master-1")
    time.sleep(1)
    is_acknowledged = write_file(context, cluster, "master-1", "later", "later")
    start_nodes(cluster, *MASTERS[1:])
    time.sleep(5)
    summary = get_status_summary(cluster)
    stop_nodes(cluster, "master-1")
    result = try_call((cluster.mount_node("master-2") / "later").read_bytes)
    return check_behavior(
        not is_acknowledged or result == b"later",
        f"acknowledged_by_1_of_5={is_acknowledged} read={result!r} status={summary[:60]!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("stale_read", check_stale_read, timeout=150),
        Case("lost_write", functools.partial(check_lost_write, False), timeout=150),
        Case("restored_config", functools.partial(check_lost_write, True), timeout=150),
    ],
    ids=str,
)
def test_restored_sole_voter(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
