"""What reading costs: a host fetches unchanged data once, and about as much as is read."""

import mmap
import os
import random
import resource
import zipfile
from pathlib import Path

import pytest

from harness import Cluster, Mount, run_command, wait_until

KIB, MIB = 1 << 10, 1 << 20


def publish_path(cluster: Cluster, source: Path, node_name: str) -> tuple[Mount, Path]:
    """Returns a new mount of `node_name`, and the copy of `source` in it."""
    cluster.run_client_command("cp", source, f"quorumfs:/{source.name}")
    source.with_name("complete").touch()
    cluster.run_client_command("cp", source.with_name("complete"), "quorumfs:/complete")
    mount = cluster.mount_node(node_name)
    wait_until((mount.path / "complete").exists, "the mount shows the copy")
    return mount, mount.path / source.name


def count_received_bytes(mount: Mount) -> int:
    """Sums the counters of the daemon's open connections."""
    sockets = run_command("ss", "--tcp", "--info", "--processes", "--oneline", "--numeric").stdout
    return sum(
        int(field.removeprefix("bytes_received:"))
        for line in sockets.splitlines()
        if f"pid={mount.daemon.pid}," in line
        for field in line.split()
        if field.startswith("bytes_received:")
    )


@pytest.mark.parametrize("node_name", ["master-1", "slave-1"])
def test_second_read_of_a_large_file_fetches_nothing(
    cluster: Cluster, scratch_directory: Path, node_name: str
) -> None:
    data = os.urandom(128 * MIB)
    (scratch_directory / "package").write_bytes(data)
    mount, path = publish_path(cluster, scratch_directory / "package", node_name)

    def check_contents() -> None:
        with path.open("rb", buffering=0) as file:
            for offset in range(0, len(data), MIB):
                assert file.read(MIB) == data[offset : offset + MIB]

    check_contents()
    initial_size = count_received_bytes(mount)
    assert initial_size > 0
    check_contents()
    assert count_received_bytes(mount) - initial_size < 2 * MIB


@pytest.mark.parametrize("node_name", ["master-1", "slave-1"])
def test_open_keeps_the_pages_of_a_mapping_until_the_file_changes(
    cluster: Cluster, scratch_directory: Path, node_name: str
) -> None:
    data = os.urandom(MIB)
    (scratch_directory / "textures").write_bytes(data)
    _, path = publish_path(cluster, scratch_directory / "textures", node_name)
    writer = cluster.mount_node("master-2").path

    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:

        def count_faults_after_open() -> int:
            assert mapping[:] == data
            run_command("head", "-c", 0, path)
            initial_count = resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
            assert mapping[:] == data
            return resource.getrusage(resource.RUSAGE_THREAD).ru_majflt - initial_count

        # A lease that lapses on a busy machine drops the pages too.
        wait_until(lambda: count_faults_after_open() == 0, "an open keeps the pages")
        with (writer / "textures").open("r+b") as changed_file:
            changed_file.write(b"changed")
        wait_until(lambda: path.read_bytes().startswith(b"changed"), "the mount shows the change")
        assert mapping[:7] == b"changed"


def test_block_size_is_small_until_the_data_is_cached(
    cluster: Cluster, scratch_directory: Path
) -> None:
    (scratch_directory / "package").write_bytes(os.urandom(4 * MIB))
    _, path = publish_path(cluster, scratch_directory / "package", "slave-1")
    assert [path.stat().st_blksize for _ in range(5)] == [64 * KIB] * 5

    def has_large_block_size_after_read() -> bool:
        path.read_bytes()
        return path.stat().st_blksize == MIB

    wait_until(has_large_block_size_after_read, "cached data is read with large buffers")


def test_members_of_an_archive_fetch_little_more_than_their_blocks(
    cluster: Cluster, scratch_directory: Path
) -> None:
    members = {f"asset-{index}": os.urandom(16 * KIB) for index in range(3000)}
    with zipfile.ZipFile(scratch_directory / "assets.zip", "w") as archive:
        for name, data in members.items():
            archive.writestr(name, data)
    mount, path = publish_path(cluster, scratch_directory / "assets.zip", "slave-1")
    names = random.Random(1).sample(list(members), 40)
    with zipfile.ZipFile(path) as archive:
        initial_size = count_received_bytes(mount)
        assert all(archive.read(name) == members[name] for name in names)
        # Each needs two blocks of 64 KiB, and a slow node may make the mount request them twice.
        assert count_received_bytes(mount) - initial_size < len(names) * 300 * KIB


@pytest.mark.slow
def test_first_entry_of_a_huge_directory_fetches_one_page(
    cluster: Cluster, scratch_directory: Path
) -> None:
    names = {f"object-{index:07}" for index in range(50_000)}
    (scratch_directory / "objects").mkdir()
    for name in names:
        os.mknod(scratch_directory / "objects" / name)
    mount, path = publish_path(cluster, scratch_directory / "objects", "slave-1")
    initial_size = count_received_bytes(mount)
    for _ in range(10):
        with os.scandir(path) as entries:
            next(entries)
    assert count_received_bytes(mount) - initial_size < 10 * MIB
    assert sorted(os.listdir(path)) == sorted(names)
