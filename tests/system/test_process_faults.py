"""Processes are killed and paused under recorded load."""

import os
import signal
import time

import pytest

from harness import Cluster, ClusterFactory, wait_until
from harness.disk import erase_runtime_directories
from harness.load import run_checked_load

pytestmark = pytest.mark.slow

STALL_DURATION = 2


def test_stall_scenario(cluster: Cluster) -> None:
    """Each master in turn stalls for at least 2 s, and every client commits without it."""
    with run_checked_load(cluster) as load:
        for name in cluster.rank_masters():
            cluster.pause_node(name)
            time.sleep(STALL_DURATION)
            load.wait_for_progress()
            cluster.resume_node(name)


def test_sequencer_is_killed_repeatedly(cluster: Cluster) -> None:
    with run_checked_load(cluster) as load:
        for victim_count in (1, 2, 1, 2):
            victims = cluster.rank_masters()[:victim_count]
            cluster.kill_nodes(*victims)
            load.wait_for_progress()
            cluster.recover_nodes(*victims)


def test_rack_with_two_masters_reboots(cluster: Cluster) -> None:
    rack = [node.name for node in cluster.get_statuses().values() if node.rack == "rack-1"]
    assert rack == ["master-1", "master-4", "slave-1", "cache-1"]
    with run_checked_load(cluster) as load:
        cluster.kill_nodes(*rack)
        erase_runtime_directories(cluster, *rack)
        load.wait_for_progress()
        cluster.recover_nodes(*rack)


def test_read_nodes_are_paused_and_killed(cluster: Cluster) -> None:
    with run_checked_load(cluster) as load:
        for name in ("slave-1", "cache-1"):
            cluster.pause_node(name)
            time.sleep(STALL_DURATION)
            load.wait_for_progress()
            cluster.resume_node(name)
            load.wait_for_progress()
            cluster.kill_nodes(name)
            load.wait_for_progress()
            cluster.recover_nodes(name)


def test_mount_daemons_are_paused_beyond_their_leases(cluster: Cluster) -> None:
    with run_checked_load(cluster) as load:
        for node in ("master-3", "cache-1"):
            os.kill(load.mounts[node].daemon.pid, signal.SIGSTOP)
            time.sleep(STALL_DURATION)
            load.wait_for_progress(*(load.recorders.keys() - {f"mount-{node}"}))
            os.kill(load.mounts[node].daemon.pid, signal.SIGCONT)


@pytest.mark.parametrize("reboots", [False, True], ids=["restart", "reboot"])
def test_every_node_is_killed(cluster: Cluster, reboots: bool) -> None:
    names = cluster.get_node_names()
    with run_checked_load(cluster, allows_errors=True) as load:
        for _ in range(3):
            cluster.kill_nodes(*names)
            if reboots:
                erase_runtime_directories(cluster, *names)
            cluster.recover_nodes(*names)
            load.wait_for_progress()


def test_majority_is_killed(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(client_timeout="2s")
    with run_checked_load(cluster, allows_errors=True) as load:
        victims = cluster.rank_masters()[2:]
        cluster.kill_nodes(*victims)
        load.wait_for_refusal("library-master-2")
        cluster.recover_nodes(*victims)


def test_rebooted_majority_waits_for_trust_disk(cluster: Cluster) -> None:
    with run_checked_load(cluster, allows_errors=True) as load:
        masters = cluster.rank_masters()
        cluster.kill_nodes(*masters)
        erase_runtime_directories(cluster, *masters)
        for name in masters[2:]:
            cluster.start_node(name)
        wait_until(
            lambda: "rebooted" in cluster.get_statuses()[masters[-1]].state_reason,
            "the status names the reboots",
        )
        time.sleep(1)
        assert not any(node.is_sequencer for node in cluster.get_statuses().values())
        for name in masters[2:]:
            cluster.run_client_command("node", "trust-disk", name)
        load.wait_for_progress()
        cluster.recover_nodes(*masters[:2])


def test_nodes_are_killed_during_checkpoints(start_cluster: ClusterFactory) -> None:
    """With this interval, a node under load is writing a checkpoint much of the time."""
    cluster = start_cluster(checkpoint_interval="10ms")
    with run_checked_load(cluster):
        for name in 2 * cluster.get_node_names():
            cluster.kill_nodes(name)
            cluster.recover_nodes(name)
