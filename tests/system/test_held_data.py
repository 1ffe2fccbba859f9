"""A node claims only the file data that its disk really holds, whatever was done to its files."""

import json
import os
import re
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command, wait_until
from harness.disk import LoopDisk, erase_disk, get_allocated_bytes, get_data_directory
from harness.network import RoutedCluster
from harness.process import has_exited

MIB = 2**20
MASTERS = ["master-1", "master-2", "master-3"]
# Longer than the interval at which a node records what it holds.
STAMP_SECONDS = 2.5


@pytest.fixture
def masters(start_cluster: ClusterFactory) -> Cluster:
    """Three masters and no other copy. Their logs keep every entry."""
    return start_cluster(masters=3, slaves=0, caches=0, checkpoint_interval="1h")


def write_file(cluster: Cluster, name: str, size: int) -> None:
    path = cluster.directory / f"{name}.expected"
    path.write_bytes(os.urandom(size))
    cluster.run_client_command("cp", path, f"quorumfs:/{name}")


def check_files(cluster: Cluster) -> None:
    for path in cluster.directory.glob("*.expected"):
        cluster.run_client_command("cp", f"quorumfs:/{path.stem}", path.with_suffix(".actual"))
        run_command("cmp", path, path.with_suffix(".actual"))


def wait_until_healthy(cluster: Cluster) -> None:
    cluster.run_client_command("status", "--wait", "1min")


def get_chunk_directory(cluster: Cluster, name: str) -> Path:
    return get_data_directory(cluster, name) / "chunks"


def list_segments(directory: Path) -> list[Path]:
    return [path for path in directory.iterdir() if re.match("[0-9a-f]{16}", path.name)]


def remove_segment(path: Path, _older: Path) -> None:
    """Keeps the files of small chunks, so that something on the disk is up to date."""
    if not path.name.startswith("0"):
        path.unlink()


def truncate_segment(path: Path, _older: Path) -> None:
    os.truncate(path, MIB)


def restore_older_segment(path: Path, older: Path) -> None:
    path.unlink()
    if older.exists():
        run_command("cp", "--sparse=always", older, path)


def tear_segment(path: Path, older: Path) -> None:
    """As if a copy had passed the first 16 MiB before they were written, and the rest after."""
    source = older if older.exists() else "/dev/zero"
    run_command("dd", f"if={source}", f"of={path}", "bs=1M", "count=16", "conv=notrunc")


@pytest.mark.parametrize(
    "change_segment", [remove_segment, truncate_segment, restore_older_segment, tear_segment]
)
def test_changed_segments_are_refilled_before_the_cluster_is_healthy(
    masters: Cluster, change_segment: Callable[[Path, Path], None]
) -> None:
    write_file(masters, "first", 4 * MIB)
    for name in MASTERS:
        run_command("cp", "-a", get_chunk_directory(masters, name), masters.directory / name)
    write_file(masters, "second", 8 * MIB)
    write_file(masters, "small", 20_000)
    time.sleep(2 * STAMP_SECONDS)
    for name in MASTERS:
        masters.stop_node(name)
        for path in list_segments(get_chunk_directory(masters, name)):
            change_segment(path, masters.directory / name / path.name)
        masters.start_node(name)
        wait_until_healthy(masters)
    check_files(masters)


def test_master_with_an_older_data_directory_and_a_current_log_waits_for_the_data(
    masters: Cluster,
) -> None:
    data_directory, older = get_data_directory(masters, "master-1"), masters.directory / "older"
    run_command("cp", "-a", data_directory, older)
    masters.kill_nodes("master-3")
    write_file(masters, "file", 8 * MIB)
    masters.kill_nodes("master-1", "master-2")
    run_command("rsync", "-aSI", "--delete", "--exclude=/log", f"{older}/", data_directory)

    masters.start_node("master-1")
    masters.start_node("master-3")
    time.sleep(3)
    assert masters.get_statuses()["master-1"].state != "serving"

    masters.start_node("master-2")
    masters.wait_until_serving("master-1")
    masters.kill_nodes("master-2")
    erase_disk(masters, "master-2")
    masters.recover_nodes("master-2")
    check_files(masters)


def test_scrub_reads_the_named_files_and_not_its_descriptors(masters: Cluster) -> None:
    write_file(masters, "file", 8 * MIB)
    wait_until_healthy(masters)
    directory = get_chunk_directory(masters, "master-1")
    for path in list_segments(directory):
        path.unlink()
    masters.run_client_command("scrub")
    assert get_allocated_bytes(directory) >= 8 * MIB


def test_lost_chunks_are_reported_and_block_nobody(masters: Cluster) -> None:
    write_file(masters, "file", 4 * MIB)
    masters.stop_all_nodes()
    for name in MASTERS:
        shutil.rmtree(get_chunk_directory(masters, name))
    erase_disk(masters, "master-3")
    masters.start_all_nodes()

    def get_summary() -> str:
        output = masters.run_client_command("status", "--json", check=False).stdout
        return str(json.loads(output)["summary"])

    wait_until(lambda: "Some file data is lost" in get_summary(), "status reports the loss")
    write_file(masters, "file", 4 * MIB)
    wait_until_healthy(masters)
    check_files(masters)


@pytest.mark.needs_root
def test_node_stops_when_a_mount_covers_its_directory(masters: Cluster) -> None:
    directory, pid = get_data_directory(masters, "master-1"), masters.get_pid("master-1")
    run_command("mount", "-t", "tmpfs", "none", directory)
    try:
        write_file(masters, "file", 4 * MIB)
        assert not list(directory.iterdir())
        wait_until(lambda: has_exited(pid), "the node has stopped")
    finally:
        run_command("umount", "--lazy", directory)
    assert "covered by a mount" in masters.get_log_path("master-1").read_text()


def test_node_stops_when_its_log_is_removed(masters: Cluster) -> None:
    pid = masters.get_pid("master-1")
    shutil.rmtree(get_data_directory(masters, "master-1") / "log")
    wait_until(lambda: has_exited(pid), "the node has stopped", timeout=20)
    masters.recover_nodes("master-1")


@pytest.mark.needs_root
def test_restart_waits_for_the_log_write_of_a_killed_process(
    masters: Cluster, request: pytest.FixtureRequest
) -> None:
    """The log's loop device lies on a frozen filesystem, so a write stays in flight."""
    if not Path("/dev/loop-control").exists():
        pytest.skip("needs loop devices")
    masters.stop_node("master-1")
    (masters.directory / "outer" / "inner").mkdir(parents=True)
    outer = LoopDisk(masters.directory / "outer")
    request.addfinalizer(outer.close)
    inner = LoopDisk(outer.path / "inner")
    request.addfinalizer(inner.close)
    shutil.move(get_data_directory(masters, "master-1") / "log", inner.path)
    config_path = masters.directory / "nodes/master-1/node.toml"
    config_path.write_text(f'log_directory = "{inner.path}"\n{config_path.read_text()}')
    masters.recover_nodes("master-1")
    log_path, pid = masters.get_log_path("master-1"), masters.get_pid("master-1")
    if "using threads for direct I/O" in log_path.read_text():
        pytest.skip("needs io_uring")

    write_file(masters, "first", MIB)
    with outer.stall_writes():
        write_file(masters, "second", MIB)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: has_exited(pid), "the process has ended before its write", timeout=20)
        masters.start_node("master-1")
        wait_until(
            lambda: "waiting for the writes of an earlier process" in log_path.read_text(),
            "the new process waits",
            timeout=20,
        )
    wait_until_healthy(masters)
    masters.stop_node("master-1")


@pytest.mark.slow
def test_refill_over_a_slow_link_sends_each_byte_once_and_shows_progress(
    routed_cluster: RoutedCluster,
) -> None:
    size = 40 * MIB
    write_file(routed_cluster, "file", size)
    routed_cluster.stop_node("master-1")
    erase_disk(routed_cluster, "master-1")
    routed_cluster.limit_inbound_rate("master-1", "20mbit")
    routed_cluster.start_node("master-1")

    def get_status_text() -> str:
        return routed_cluster.run_client_command("status", check=False).stdout

    wait_until(lambda: re.search(r"MiB left, about \d+ s", get_status_text()), "progress shows")
    wait_until_healthy(routed_cluster)
    assert get_allocated_bytes(get_chunk_directory(routed_cluster, "master-1")) >= size
    assert routed_cluster.count_inbound_bytes("master-1") < 1.25 * size
