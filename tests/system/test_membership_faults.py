"""Masters are added and removed under recorded load."""

import concurrent.futures
import time

import pytest

from harness import Cluster
from harness.load import run_checked_load

pytestmark = pytest.mark.slow


def start_new_master(cluster: Cluster) -> str:
    return cluster.run_cluster_command("add", "master").stdout.strip()


def test_dead_masters_are_replaced_while_serving(cluster: Cluster) -> None:
    with run_checked_load(cluster) as load:
        masters = cluster.rank_masters()
        for name in masters[:3]:
            cluster.kill_nodes(name)
            cluster.run_client_command("node", "remove", name)
            cluster.run_client_command("node", "add", start_new_master(cluster))
        # No master that the clients were configured with remains.
        cluster.kill_nodes(*masters[3:])
        load.wait_for_progress()
        cluster.recover_nodes(*masters[3:])


@pytest.mark.parametrize("delay", [0, 0.03, 0.2])
def test_sequencer_is_killed_during_membership_changes(cluster: Cluster, delay: float) -> None:
    with run_checked_load(cluster) as load, concurrent.futures.ThreadPoolExecutor() as executor:
        for action in ("add", "remove"):
            sequencer, follower, *_ = cluster.rank_masters()
            command = "node", action, start_new_master(cluster) if action == "add" else follower
            change = executor.submit(cluster.run_client_command, *command)
            time.sleep(delay)
            cluster.kill_nodes(sequencer)
            load.wait_for_progress()
            cluster.recover_nodes(sequencer)
            change.result()
        cluster.stop_node(follower)
