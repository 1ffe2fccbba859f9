"""Shared mappings beside other writers, on the same mount and on others."""

import contextlib
import fcntl
import mmap
import os
import random
import sqlite3
import struct
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.process import read_process_counter
from kernel_cache_support import mount_reader, read_with_sendfile, supports_shared_mappings
from mount_support import (
    mount_two_masters,
    open_descriptor,
    run_during_calls,
    run_in_processes,
    sum_metrics,
)

pytestmark = pytest.mark.skipif(not supports_shared_mappings(), reason="needs Linux 6.6")

MIB = 1 << 20
MAX_SERVED_SIZE = 128 * MIB


@contextlib.contextmanager
def map_file(path: Path) -> Iterator[tuple[int, mmap.mmap]]:
    with open_descriptor(path) as descriptor, mmap.mmap(descriptor, 0) as mapping:
        yield descriptor, mapping


def mount_writers(cluster: Cluster, second_node: str, contents: bytes) -> tuple[Path, Path]:
    """Returns two paths of one file, which are the same if `second_node` is the first's."""
    first = cluster.mount_node("master-1").path / "file"
    first.write_bytes(contents)
    if second_node == "master-1":
        return first, first
    second = cluster.mount_node(second_node, "--writable").path / "file"
    wait_until(lambda: second.exists() and second.stat().st_size > 0, "the file is visible")
    return first, second


@pytest.mark.parametrize("mapping_node", ["master-1", "master-2", "cache-1"])
def test_stores_undo_no_write_to_the_same_page(cluster: Cluster, mapping_node: str) -> None:
    written_path, mapped_path = mount_writers(cluster, mapping_node, bytes(mmap.PAGESIZE))
    with open_descriptor(written_path) as writer, map_file(mapped_path) as (_, mapping):

        def write_and_verify() -> None:
            for value in range(1, 151):
                os.pwrite(writer, bytes([value]), value)
                assert os.pread(writer, value + 1, 0) == bytes(range(value + 1))

        def store_bytes() -> None:
            mapping[2048] = mapping[3000] = random.randrange(256)
            if random.random() < 0.01:
                mapping.flush()

        run_during_calls(write_and_verify, store_bytes)
        mapping[2048] = 7
        mapping.flush()
        assert os.pread(writer, 151, 0) == bytes(range(151))
        assert os.pread(writer, 1, 2048) == b"\x07"


@pytest.mark.parametrize("second_node", ["master-2", "cache-1"])
def test_two_hosts_store_to_alternate_bytes(cluster: Cluster, second_node: str) -> None:
    size = 3 * mmap.PAGESIZE
    paths = mount_writers(cluster, second_node, bytes(size))
    with map_file(paths[0]) as (_, first), map_file(paths[1]) as (_, second):
        first[0::2] = b"a" * (size // 2)
        second[1::2] = b"b" * (size // 2)
        run_in_processes(first.flush, second.flush)
    assert paths[0].read_bytes() == b"ab" * (size // 2)


@pytest.mark.parametrize("mapping_node", ["master-1", "cache-1"])
def test_store_of_equal_bytes_updates_the_times(cluster: Cluster, mapping_node: str) -> None:
    contents = os.urandom(3 * mmap.PAGESIZE)
    path, mapped_path = mount_writers(cluster, mapping_node, contents)
    os.utime(mapped_path, (1, 1))
    old_status = path.stat()
    with map_file(mapped_path) as (_, mapping):
        assert mapping[:] == contents
        mapping.flush()
        assert path.stat().st_mtime == 1
        mapping[:] = contents
        mapping.flush()
        assert path.stat().st_mtime_ns > old_status.st_mtime_ns
        assert path.stat().st_ctime_ns > old_status.st_ctime_ns
    assert path.read_bytes() == contents


def test_scattered_stores_take_one_commit_for_each_block(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    (first / "file").write_bytes(os.urandom(2 * MIB))
    data = os.urandom(2 * MIB)
    with map_file(first / "file") as (_, mapping):
        # First, because its child process closes the descriptor, which writes the stores back.
        initial_count = sum_metrics(cluster, "mutations_total")
        mapping[:] = data
        mapping.flush()
        assert 0 < sum_metrics(cluster, "mutations_total") - initial_count < 100
    assert (second / "file").read_bytes() == data


@pytest.mark.parametrize("second_node", ["master-2", "cache-1"])
@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_lock_protects_a_mapped_counter(
    cluster: Cluster, second_node: str, lock: Callable[[int, int], object]
) -> None:
    paths = mount_writers(cluster, second_node, bytes(8))

    def increment_counter(path: Path) -> None:
        with map_file(path) as (descriptor, mapping):
            for _ in range(30):
                lock(descriptor, fcntl.LOCK_EX)
                struct.pack_into("Q", mapping, 0, struct.unpack_from("Q", mapping)[0] + 1)
                lock(descriptor, fcntl.LOCK_UN)

    run_in_processes(*(partial(increment_counter, path) for path in paths))
    assert paths[0].read_bytes() == struct.pack("Q", 60)


@pytest.mark.slow
@pytest.mark.parametrize("second_node", ["master-2", "cache-1"])
def test_sqlite_in_wal_mode_keeps_each_commit_of_two_hosts(
    cluster: Cluster, second_node: str
) -> None:
    roots = cluster.mount_node("master-1").path, cluster.mount_node(second_node, "--writable").path
    with contextlib.closing(sqlite3.connect(roots[0] / "db")) as connection:
        connection.executescript("PRAGMA journal_mode=WAL; CREATE TABLE rows (host, number);")
    (roots[0] / "ready").touch()
    wait_until((roots[1] / "ready").exists, "the database is visible")

    def insert_rows(host: int) -> None:
        database = sqlite3.connect(roots[host] / "db", timeout=60, isolation_level=None)
        with contextlib.closing(database):
            for number in range(60):
                database.execute("INSERT INTO rows VALUES (?, ?)", (host, number))

    run_in_processes(partial(insert_rows, 0), partial(insert_rows, 1))
    with contextlib.closing(sqlite3.connect(roots[0] / "db")) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        rows = connection.execute("SELECT * FROM rows ORDER BY host, number").fetchall()
    assert rows == [(host, number) for host in range(2) for number in range(60)]


@pytest.mark.parametrize("mapping_node", ["master-2", "cache-1"])
def test_sendfile_of_a_mapped_file_sees_remote_writes(cluster: Cluster, mapping_node: str) -> None:
    written_path, mapped_path = mount_writers(cluster, mapping_node, b"0" * 10)
    with open_descriptor(written_path) as writer, map_file(mapped_path) as (reader, mapping):
        for count in range(1, 10):
            mapping[0] = count  # The page stays dirty.
            os.pwrite(writer, b"x" * count, 10)
            os.mkdir(mapped_path.with_name(str(count)))  # A lagging view then includes the write.
            assert read_with_sendfile(reader) == bytes([count]) + b"0" * 9 + b"x" * count


@pytest.mark.parametrize("mapping_node, round_count", [("master-2", 300), ("cache-1", 600)])
def test_stores_undo_no_append_after_a_truncation(
    cluster: Cluster, mapping_node: str, round_count: int
) -> None:
    """The kernel zeroes the end of the mapped page for each truncation."""
    head_size = 1000
    written_path, mapped_path = mount_writers(cluster, mapping_node, bytes(head_size))
    with open_descriptor(written_path) as writer, map_file(mapped_path) as (_, mapping):

        def truncate_and_append() -> None:
            for _ in range(round_count):
                tail = os.urandom(random.randint(1, 3000))
                os.ftruncate(writer, head_size)
                os.pwrite(writer, tail, head_size)
                for _ in range(3):
                    assert os.pread(writer, 2 * mmap.PAGESIZE, head_size) == tail

        def store_byte() -> None:
            mapping[0] = random.randrange(256)
            mapping.flush()

        run_during_calls(truncate_and_append, store_byte)


@pytest.mark.parametrize("second_node", ["master-2", "cache-1"])
def test_hosts_with_dirty_pages_truncate_one_file(cluster: Cluster, second_node: str) -> None:
    paths = mount_writers(cluster, second_node, bytes(mmap.PAGESIZE))

    def store_and_truncate(index: int) -> None:
        with map_file(paths[index]) as (descriptor, mapping):
            for value in range(1, 41):
                mapping[index] = value
                os.ftruncate(descriptor, mmap.PAGESIZE * (1 + value % 3))
            mapping.flush()

    run_in_processes(partial(store_and_truncate, 0), partial(store_and_truncate, 1))
    assert paths[0].read_bytes()[:2] == bytes([40, 40])


@pytest.mark.slow
def test_mapping_larger_than_the_served_pages_loses_nothing(cluster: Cluster) -> None:
    cluster.config_path.write_text('memory_limit = "32 MiB"\n' + cluster.config_path.read_text())
    mount = cluster.mount_node("master-1")
    block = b"x" + os.urandom(MIB - 1)
    with open_descriptor(mount.path / "file") as descriptor:
        os.write(descriptor, block)
        for offset in range(MIB, 3 * MAX_SERVED_SIZE, MIB):
            assert os.copy_file_range(descriptor, descriptor, MIB, 0, offset) == MIB
    offsets = range(0, 3 * MAX_SERVED_SIZE, 16 * MIB)
    with map_file(mount.path / "file") as (descriptor, mapping):
        for offset in range(0, len(mapping), MIB):
            assert mapping[offset : offset + MIB] == block
            if offset in offsets:
                mapping[offset] = ord("y")
        mapping.flush()
        assert all(os.pread(descriptor, MIB, offset) == b"y" + block[1:] for offset in offsets)
    peak_size = 1024 * read_process_counter(mount.daemon.pid, "status", "VmHWM")
    assert peak_size < 2 * MAX_SERVED_SIZE + 32 * MIB


def test_lagging_mount_without_a_fence_truncates_dirty_files_at_once(cluster: Cluster) -> None:
    root = mount_reader(cluster, "cache-1", "--writable", has_fence=False).path

    def store_and_truncate(path: Path) -> None:
        path.write_bytes(bytes(100))
        with map_file(path) as (descriptor, mapping):
            for size in range(99, 79, -1):
                mapping[0] = size
                os.ftruncate(descriptor, size)
                assert read_with_sendfile(descriptor) == bytes([size]) + bytes(size - 1)

    run_in_processes(*(partial(store_and_truncate, root / name) for name in "abc"))
