"""Disks stall, fail, fill up, lose power, go back in time and flip bits, under recorded load."""

import contextlib
import os
import time

import pytest

from harness import Cluster, run_command, wait_until
from harness.disk import (
    LoopDisk,
    erase_disk,
    erase_runtime_directories,
    flip_bits,
    get_data_directory,
    restore_disk,
    save_disk,
)
from harness.load import run_checked_load

pytestmark = pytest.mark.slow

Disks = dict[str, LoopDisk]
MAX_STALLED_MEMORY = 512 * 2**20


def test_disk_stalls_while_its_process_answers(
    cluster: Cluster, disks: Disks, is_full_size: bool
) -> None:
    """The long stall exceeds the client timeout and the session timeout."""
    with run_checked_load(cluster) as load:
        for rank, duration in ((-1, 2), (0, 2), (0, 60 if is_full_size else 17)):
            name = cluster.rank_masters()[rank]
            with disks[name].stall_writes():
                time.sleep(duration)
                load.wait_for_progress()
                assert cluster.get_statuses()[name].state != "unreachable"
        for name in disks:
            assert cluster.get_peak_memory(name) < MAX_STALLED_MEMORY


def test_disks_of_two_masters_and_the_read_nodes_stall(cluster: Cluster, disks: Disks) -> None:
    with run_checked_load(cluster) as load, contextlib.ExitStack() as stalls:
        for name in (*cluster.rank_masters()[:2], "slave-1", "cache-1"):
            stalls.enter_context(disks[name].stall_writes())
        time.sleep(2)
        load.wait_for_progress()


def test_nothing_is_acknowledged_while_most_disks_stall(cluster: Cluster, disks: Disks) -> None:
    with run_checked_load(cluster, allows_errors=True) as load, contextlib.ExitStack() as stalls:
        for name in cluster.rank_masters()[2:]:
            stalls.enter_context(disks[name].stall_writes())
        stall_time = time.time()
        (source_path := cluster.directory / "file").write_text("text")
        copy = cluster.run_client_command("cp", source_path, "quorumfs:/file", check=False)
        assert copy.returncode != 0
        for recorder in load.recorders.values():
            assert not any(each.is_acknowledged for each in recorder.read_operations(stall_time))


def test_disks_fill_up(cluster: Cluster, disks: Disks) -> None:
    with run_checked_load(cluster) as load, contextlib.ExitStack() as faults:
        for name in (*cluster.rank_masters()[:2], "slave-1", "cache-1"):
            faults.enter_context(disks[name].exhaust_space())
        time.sleep(6)  # Includes a checkpoint.
        load.wait_for_progress()


def test_masters_exit_when_their_disks_return_eio(cluster: Cluster, disks: Disks) -> None:
    with run_checked_load(cluster) as load:
        victims = cluster.rank_masters()[:2]
        for name in victims:
            disks[name].cut_power()
            wait_until(lambda: cluster.get_statuses()[name].pid is None, f"{name} exits")
        load.wait_for_progress()
        for name in victims:
            disks[name].restore_power()
        cluster.recover_nodes(*victims)


@pytest.mark.parametrize("master_count", [2, 5])
def test_power_loss(cluster: Cluster, disks: Disks, master_count: int) -> None:
    with run_checked_load(cluster, allows_errors=master_count > 2) as load:
        for _ in range(3):
            victims = [*cluster.rank_masters()[:master_count], "slave-1", "cache-1"]
            cluster.kill_nodes(*victims)
            for name in victims:
                disks[name].cut_power()
            for name in victims:
                disks[name].restore_power()
            erase_runtime_directories(cluster, *victims)
            cluster.recover_nodes(*victims)
            load.wait_for_progress()


def test_every_disk_is_replaced_by_an_empty_one(cluster: Cluster) -> None:
    with run_checked_load(cluster):
        masters = cluster.rank_masters()
        for victims in (masters[:2], masters[2:4], [masters[4], "slave-1", "cache-1"]):
            cluster.kill_nodes(*victims)
            for name in victims:
                erase_disk(cluster, name)
            erase_runtime_directories(cluster, victims[0])
            cluster.recover_nodes(*victims)


@pytest.mark.parametrize("reboots", [False, True], ids=["restart", "reboot"])
def test_old_copies_of_disks_return(cluster: Cluster, reboots: bool) -> None:
    with run_checked_load(cluster) as load:
        victims = [*cluster.rank_masters()[:2], "slave-1", "cache-1"]
        for change_disk in (save_disk, restore_disk):
            cluster.kill_nodes(*victims)
            for name in victims:
                change_disk(cluster, name)
            if reboots:
                erase_runtime_directories(cluster, *victims)
            cluster.recover_nodes(*victims)
            load.wait_for_progress()


def test_master_is_killed_while_it_catches_up(cluster: Cluster) -> None:
    with run_checked_load(cluster):
        cluster.run_client_command("cp", "/usr/include/linux", "quorumfs:/tree")
        (cluster.mount_node().path / "large").write_bytes(os.urandom(64 * 2**20))
        cluster.kill_nodes("master-2")
        erase_disk(cluster, "master-2")
        for step in range(10):
            cluster.start_node("master-2")
            time.sleep(0.03 * step)
            cluster.kill_nodes("master-2")
        cluster.recover_nodes("master-2")


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
@pytest.mark.parametrize("part", ["log", "tree", "chunks"])
def test_bit_flips_are_repaired(cluster: Cluster, part: str, is_running: bool) -> None:
    victims = cluster.rank_masters()[:2] + ([] if part == "log" else ["slave-1"])

    def count_checkpoints() -> list[float]:
        statuses = cluster.get_statuses()
        return [statuses[name].metrics.get("checkpoints_total", 0) for name in victims]

    with run_checked_load(cluster) as load:
        cluster.run_client_command("cp", "/usr/include/linux", "quorumfs:/tree")
        initial_counts = count_checkpoints()
        wait_until(
            lambda: all(new > old for new, old in zip(count_checkpoints(), initial_counts)),
            "the tree is on disk",
        )
        if not is_running:
            cluster.kill_nodes(*victims)
        for name, block_stride in zip(victims, (1, 7, 3)):
            flip_bits(get_data_directory(cluster, name) / part, block_stride)
        if not is_running:
            cluster.recover_nodes(*victims)
        load.wait_for_progress()
        cluster.run_client_command("scrub")
        cluster.kill_nodes(*victims)
        cluster.recover_nodes(*victims)
    cluster.run_client_command("cp", "quorumfs:/tree", cluster.directory / "copy")
    run_command("diff", "-r", "/usr/include/linux", cluster.directory / "copy")
