"""Masters whose wall clocks are wrong."""

import json
import time
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, wait_until
from harness.clock import restart_with_settable_clocks, set_clock_error

MASTERS = ["master-1", "master-2", "master-3"]


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    """Three masters whose clocks follow set_clock_error."""
    new_cluster = start_cluster(masters=3, slaves=0, caches=0)
    restart_with_settable_clocks(new_cluster)
    return new_cluster


def write_file(directory: Path) -> float:
    """Returns the modification time of a new write."""
    (directory / "file").write_text("data")
    return (directory / "file").stat().st_mtime


def list_snapshot_names(cluster: Cluster) -> list[str]:
    output = cluster.run_client_command("snapshot", "list", "--all", "--json").stdout
    return sorted(snapshot["name"] for snapshot in json.loads(output)["snapshots"])


def wait_for_clock_problem(cluster: Cluster, name: str, direction: str) -> None:
    def is_reported() -> bool:
        lines = cluster.run_client_command("status", check=False).stdout.splitlines()
        return any(f"{name} has a clock" in line and direction in line for line in lines)

    wait_until(is_reported, f"status says that the clock of {name} is {direction}", timeout=20)


def test_steps_of_the_sequencers_clock_change_no_time_and_no_schedule(cluster: Cluster) -> None:
    mount = cluster.mount_node().path
    cluster.run_client_command("snapshot", "create", "manual")
    cluster.run_client_command("snapshot", "schedule", "set", "rare", "--every=20d", "--keep=1")
    sequencer = cluster.wait_for_sequencer()
    for seconds, direction in [(30 * 86400, "ahead"), (-60, "behind")]:
        set_clock_error(cluster, sequencer, seconds)
        start_time = time.time()
        assert start_time - 2 < write_file(mount) < time.time() + 2
        wait_for_clock_problem(cluster, sequencer, direction)
    set_clock_error(cluster, sequencer, 0)
    cluster.run_client_command("status", "--wait", "30s")
    assert list_snapshot_names(cluster) == ["manual"]


def test_file_times_do_not_go_backward_when_a_slow_clock_takes_over(cluster: Cluster) -> None:
    mount = cluster.mount_node().path
    sequencer, slow, _ = cluster.rank_masters()  # The successor has the lowest ID.
    set_clock_error(cluster, slow, -60)
    times = [write_file(mount)]
    while sequencer != slow:
        cluster.pause_node(sequencer)
        times.append(write_file(mount))
        cluster.resume_node(sequencer)
        cluster.wait_until_serving()
        sequencer = cluster.wait_for_sequencer()
    times.append(write_file(mount))
    assert times == sorted(set(times))


def test_time_returns_from_the_future_when_all_clocks_are_corrected(cluster: Cluster) -> None:
    mount = cluster.mount_node().path
    for name in MASTERS:
        set_clock_error(cluster, name, 30 * 86400)
    wait_until(lambda: write_file(mount) > time.time() + 86400, "the volume's time is wrong")
    for name in MASTERS:
        set_clock_error(cluster, name, 0)
    wait_until(lambda: write_file(mount) < time.time() + 2, "the volume's time is right")
