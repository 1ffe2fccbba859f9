"""A real tree and a large file go in through one master and come back through every node."""

import concurrent.futures
import errno
import os
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, Mount, run_command, wait_until
from mount_support import expect_errno, open_descriptor

MIB = 2**20
COPY_TIMEOUT = 3600


@pytest.fixture
def source(scratch_directory: Path, is_full_size: bool) -> Path:
    path = scratch_directory / "source"
    run_command("cp", "-a", "/usr/include" if is_full_size else "/usr/include/linux", path)
    with (path / "large").open("wb") as file:
        for _ in range(2048 if is_full_size else 16):
            file.write(os.urandom(MIB))
    return path


def compare_through_every_node(cluster: Cluster, source: Path) -> None:
    def compare_and_unmount(mount: Mount) -> None:
        run_command(
            "diff", "-r", "--no-dereference", source, mount.path / "copy", timeout=COPY_TIMEOUT
        )
        mount.unmount()

    cluster.wait_for_equal_digests(timeout=300)
    mounts = [cluster.mount_node(name) for name in cluster.get_node_names()]
    with concurrent.futures.ThreadPoolExecutor(len(mounts)) as executor:
        list(executor.map(compare_and_unmount, mounts))
    assert cluster.run_client_command("scrub").stdout.count(": ok: ") == 7


def test_copy_is_identical_through_every_node(cluster: Cluster, source: Path) -> None:
    run_command("cp", "-a", source, cluster.mount_node().path / "copy", timeout=COPY_TIMEOUT)
    compare_through_every_node(cluster, source)
    cluster.kill_nodes(*cluster.get_node_names())
    cluster.start_all_nodes()
    compare_through_every_node(cluster, source)


@pytest.mark.slow
def test_copy_survives_the_loss_of_two_masters(start_cluster: ClusterFactory, source: Path) -> None:
    cluster = start_cluster(log_size="2MiB")
    victims = cluster.rank_masters()[:2]
    destination = cluster.mount_node(victims[0]).path / "copy"
    observed = cluster.mount_node("slave-1").path / "copy"
    entry_count = len(os.listdir(source))
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        copy = executor.submit(run_command, "cp", "-a", source, destination, timeout=COPY_TIMEOUT)
        wait_until(
            lambda: observed.exists() and len(os.listdir(observed)) > entry_count / 3,
            "a third of the entries are copied",
            timeout=COPY_TIMEOUT,
        )
        cluster.kill_nodes(*victims)
        copy.result()
    # The gap must exceed the log, whichever part of the copy remained.
    cluster.run_client_command("cp", "/usr/include/linux", "quorumfs:/second-copy")
    cluster.recover_nodes(*victims)
    assert all(cluster.get_statuses()[name].metrics["resyncs_total"] > 0 for name in victims)
    compare_through_every_node(cluster, source)


@pytest.mark.slow
def test_write_without_a_quorum_is_refused_and_never_appears(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(client_timeout="2s")
    root = cluster.mount_node("master-1").path
    (root / "file").write_text("old")
    victims = "master-3", "master-4", "master-5"
    with open_descriptor(root / "file") as descriptor:
        cluster.kill_nodes(*victims)
        wait_until(
            lambda: sum(node.state == "no_quorum" for node in cluster.get_statuses().values()) >= 2,
            "the other masters have no quorum",
        )
        for size in (10, 10_000, 100_000):
            with expect_errno(errno.EROFS):
                os.write(descriptor, os.urandom(size))
    with expect_errno(errno.EROFS):
        (root / "directory").mkdir()
    with expect_errno(errno.EROFS):
        (root / "new").write_text("new")
    with expect_errno(errno.EROFS):
        (root / "file").unlink()
    with expect_errno(errno.EIO):
        (root / "file").read_text()
    assert "quorum" in cluster.run_client_command("snapshot", "create", "a", check=False).stderr

    cluster.recover_nodes(*victims)
    cluster.wait_for_equal_digests()
    assert os.listdir(root) == ["file"]
    assert os.listdir(root / ".snapshots") == []
    assert (root / "file").read_text() == "old"


@pytest.mark.slow
def test_tree_is_ten_times_the_page_cache(
    start_cluster: ClusterFactory, scratch_directory: Path, is_full_size: bool
) -> None:
    cache_size = (32 if is_full_size else 1) * MIB
    cluster = start_cluster(page_cache_size=cache_size)
    source = scratch_directory / "source"
    source.mkdir()
    for index in range(5000):
        (source / str(index)).write_bytes(os.urandom(1000))  # Stored in the tree.
    copy_count = 10 * cache_size // (5000 * 1000) + 1
    for index in range(copy_count):
        cluster.run_client_command("cp", source, f"quorumfs:/{index}")
    cluster.wait_for_equal_digests()
    for index, name in enumerate(("master-1", "slave-1", "cache-1")):
        run_command("diff", "-r", source, cluster.mount_node(name).path / str(index))
    cluster.run_client_command("scrub")

    for node in cluster.get_statuses().values():
        print(f"node={node.name} peak_memory={cluster.get_peak_memory(node.name) // MIB}MiB")
        if node.role != "cache":
            assert node.metrics["tree_bytes"] >= 10 * cache_size
            assert node.metrics["page_cache_bytes"] <= cache_size
        assert cluster.get_peak_memory(node.name) < cache_size + 256 * MIB
