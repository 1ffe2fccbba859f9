"""Directories, links and extended attributes through mounts."""

import ctypes
import errno
import os
import random
import struct
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.history.system_calls import RENAME_EXCHANGE, RENAME_NOREPLACE, rename_with_flags
from mount_support import (
    expect_errno,
    kill_sequencer_and_first_master,
    mount_two_masters,
    open_descriptor,
    run_in_processes,
)


def read_entries(descriptor: int) -> Iterator[tuple[str, int]]:
    """Yields each name with the offset after it, using a getdents buffer of 4 KiB."""
    libc = ctypes.CDLL(None, use_errno=True)
    header = struct.Struct("QqHB")
    buffer = ctypes.create_string_buffer(4096)
    while size := libc.getdents64(descriptor, buffer, len(buffer)):
        assert size > 0, os.strerror(ctypes.get_errno())
        records = buffer.raw[:size]
        while records:
            _, offset, record_size, _ = header.unpack_from(records)
            name = records[header.size : record_size].partition(b"\0")[0].decode()
            if name not in (".", ".."):
                yield name, offset
            records = records[record_size:]


def test_links_and_renames_are_visible_at_once(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    (first / "a/b").mkdir(parents=True)
    for _ in range(20):  # Makes the second mount lease the directories.
        assert not (second / "a/b/file").exists()
    (first / "a/b/file").write_text("text")
    os.link(second / "a/b/file", second / "hard")
    (second / "soft").symlink_to("c/b/file")
    (first / "a").rename(first / "c")
    assert not (second / "a/b").exists()
    assert (first / "soft").read_text() == "text"
    assert (first / "soft").stat().st_nlink == 2
    with expect_errno(errno.ENOTEMPTY):
        (second / "c").rmdir()


def test_rename_flags(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "a").write_text("a")
    (root / "b").mkdir()
    with expect_errno(errno.EEXIST):
        rename_with_flags(root / "a", root / "b", RENAME_NOREPLACE)
    rename_with_flags(root / "a", root / "b", RENAME_EXCHANGE)
    rename_with_flags(root / "b", root / "c", RENAME_NOREPLACE)
    assert (root / "a").is_dir() and (root / "c").read_text() == "a"


def test_names_are_up_to_255_arbitrary_bytes(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    name = os.fsdecode(bytes(range(1, 256)).replace(b"/", b"_"))
    (root / name).touch()
    assert os.listdir(root) == [name]
    with expect_errno(errno.ENAMETOOLONG):
        (root / (name + "x")).touch()


def test_listing_returns_each_entry_once_while_entries_are_removed(cluster: Cluster) -> None:
    directory = cluster.mount_node().path / "directory"
    directory.mkdir()
    for index in range(2500):
        os.mknod(directory / f"file-{index}")
    with os.scandir(directory) as entries:
        for entry in entries:
            os.unlink(entry.path)
    assert os.listdir(directory) == []
    directory.rmdir()


@pytest.mark.slow
@pytest.mark.fsync_bound
def test_listing_offsets_are_valid_on_every_node_and_after_failover(cluster: Cluster) -> None:
    directory = cluster.mount_node("master-1").path / "directory"
    directory.mkdir()
    for index in range(10_000):
        os.mknod(directory / f"file-{index}")
    with open_descriptor(directory, os.O_RDONLY) as descriptor:
        entries = list(read_entries(descriptor))
    middle_index = len(entries) // 2
    directory.with_name("marker").touch()
    for node_name in ("master-2", "slave-1", "cache-1"):
        root = cluster.mount_node(node_name).path
        wait_until((root / "marker").exists, f"{node_name} shows all files")
        with open_descriptor(root / "directory", os.O_RDONLY) as descriptor:
            os.lseek(descriptor, entries[middle_index][1], os.SEEK_SET)
            assert list(read_entries(descriptor)) == entries[middle_index + 1 :]

    with open_descriptor(directory, os.O_RDONLY) as descriptor:
        for index, entry in enumerate(read_entries(descriptor)):
            assert entry == entries[index]
            os.unlink(entry[0], dir_fd=descriptor)
            if index == middle_index:
                kill_sequencer_and_first_master(cluster)
    directory.rmdir()


def test_rewound_directory_shows_new_entries(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open_descriptor(first, os.O_RDONLY) as descriptor:
        assert os.listdir(descriptor) == []
        (second / "file").touch()
        assert os.listdir(descriptor) == ["file"]


@pytest.mark.needs_root
def test_extended_attributes(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    value = os.urandom(60_000)
    os.setxattr(first, "user.name", value, os.XATTR_CREATE)
    assert os.getxattr(second, "user.name") == value
    assert os.listxattr(second) == ["user.name"]
    with expect_errno(errno.EEXIST):
        os.setxattr(second, "user.name", b"", os.XATTR_CREATE)
    os.removexattr(second, "user.name")
    with expect_errno(errno.ENODATA):
        os.setxattr(first, "user.name", b"", os.XATTR_REPLACE)


def test_virtual_attributes(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "Textures").mkdir()
    (root / "Textures/wall").write_bytes(b"12345")
    assert os.getxattr(root, "glusterfs.get_real_filename:TEXTURES") == b"Textures\0"
    with expect_errno(errno.ENOENT):
        os.getxattr(root, "glusterfs.get_real_filename:missing")
    assert os.getxattr(root, "quorumfs.byte_count") == b"5"
    assert os.getxattr(root, "quorumfs.file_count") == b"1"
    assert os.listxattr(root) == []


def test_two_mounts_exchange_directories_concurrently(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    paths = [f"{index}/directory" for index in range(4)]
    for path in paths:
        (first / path).mkdir(parents=True)
    inodes = {(first / path).stat().st_ino for path in paths}

    def exchange_directories(root: Path) -> None:
        for _ in range(300):
            source, destination = random.sample(paths, 2)
            rename_with_flags(root / source, root / destination, RENAME_EXCHANGE)

    run_in_processes(lambda: exchange_directories(first), lambda: exchange_directories(second))
    assert {(second / path).stat().st_ino for path in paths} == inodes
