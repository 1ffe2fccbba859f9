"""Leases on files, and the switches that trade promises for speed."""

import errno
import fcntl
import os
import random
import signal
import struct
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from mount_support import expect_errno, mount_two_masters, open_descriptor, sum_metrics, switch_user


def replace_file(path: Path) -> None:
    path.unlink()
    path.write_text("replacement")


CHANGES: dict[str, Callable[[Path], object]] = {
    "append": lambda path: path.open("ab", buffering=0).write(b"more"),
    "overwrite": lambda path: path.open("r+b", buffering=0).write(b"new"),
    "truncate": lambda path: os.truncate(path, 1),
    "chmod": lambda path: path.chmod(0o600),
    "utime": lambda path: os.utime(path, (1, 2)),
    "setxattr": lambda path: os.setxattr(path, "user.name", b"value"),
    "link": lambda path: os.link(path, path.parent.parent / "second-link"),
    "replace": replace_file,
}


def create_file(path: Path) -> None:
    path.parent.mkdir(parents=True)
    path.write_text("old")


def acquire_leases(path: Path) -> None:
    for _ in range(50):
        path.stat()


def get_file_state(path: Path) -> tuple[object, ...]:
    status = path.stat()
    fields = ("st_ino", "st_mode", "st_nlink", "st_size", "st_mtime_ns", "st_ctime_ns")
    return *(getattr(status, field) for field in fields), os.listxattr(path), path.read_bytes()


def test_leased_files_show_every_change_at_once(cluster: Cluster) -> None:
    writer, reader = mount_two_masters(cluster)
    for name, change_file in CHANGES.items():
        path = Path(name, "file")
        create_file(writer / path)
        acquire_leases(reader / path)
        old_state = get_file_state(reader / path)
        change_file(writer / path)
        assert get_file_state(reader / path) == get_file_state(writer / path) != old_state, name


def test_a_leased_file_shows_its_first_xattr(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    for name, writer in (("own", first), ("remote", second)):
        create_file(first / name / "file")
        acquire_leases(first / name / "file")
        assert os.listxattr(first / name / "file") == []
        os.setxattr(writer / name / "file", "user.name", b"value")
        assert os.listxattr(first / name / "file") == ["user.name"]


def test_a_resumed_daemon_does_not_use_its_leases(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    reader = cluster.mount_node("master-2")
    for name in ("written", "moved"):
        create_file(writer / name / "file")
        acquire_leases(reader.path / name / "file")
    with open_descriptor(reader.path / "written/file") as descriptor:
        reader.daemon.send_signal(signal.SIGSTOP)
        try:
            (writer / "written/file").write_text("old and new")
            (writer / "moved").rename(writer / "destination")
        finally:
            reader.daemon.send_signal(signal.SIGCONT)
        assert os.pread(descriptor, 100, 3) == b" and new"
    assert not (reader.path / "moved/file").exists()


def test_a_leased_directory_is_gone_when_its_rename_returns(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    reader = cluster.mount_node("master-2").path
    for name in map(str, range(10)):
        create_file(writer / name / "file")
        acquire_leases(reader / name / "file")
        (writer / name).rename(writer / f"moved-{name}")
        assert not (reader / name / "file").exists()


def test_leased_names_below_a_private_directory_stay_private(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    create_file(root / "private/public/file")
    (root / "private").chmod(0o700)
    with open_descriptor(root, os.O_RDONLY) as root_descriptor:
        acquire_leases(root / "private/public/file")
        with switch_user(1000), expect_errno(errno.EACCES):
            os.stat("private/public/file", dir_fd=root_descriptor)


@pytest.mark.parametrize("append_flag", [0, os.O_APPEND])
def test_buffered_writes_become_visible(cluster: Cluster, append_flag: int) -> None:
    path = cluster.mount_node("master-1", "--writeback").path / "file"
    remote_path = cluster.mount_node("master-2").path / "file"
    expected = bytearray()

    def write_pieces(piece_count: int) -> None:
        for _ in range(piece_count):
            expected.extend(os.urandom(1000))
            os.write(descriptor, expected[-1000:])

    with open_descriptor(path, os.O_RDWR | os.O_CREAT | append_flag) as descriptor:
        write_pieces(600)
        os.fsync(descriptor)
        assert remote_path.read_bytes() == expected
        write_pieces(3)
        assert path.stat().st_size == len(expected)
        write_pieces(3)
        assert os.pread(descriptor, 1_000_000, 0) == expected
        write_pieces(3)
        wait_until(lambda: remote_path.read_bytes() == expected, "an idle buffer is written")
        write_pieces(3)
    assert remote_path.read_bytes() == expected


def test_buffered_writes_keep_their_order_in_many_files(cluster: Cluster) -> None:
    root = cluster.mount_node(None, "--writeback").path
    paths = [root / str(index) for index in range(70)]
    descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
    for data, offset in ((b"aaaa", 0), (b"bb", 1), (b"cccc", 3)):
        for descriptor in descriptors:
            os.pwrite(descriptor, data, offset)
    for descriptor in descriptors:
        os.ftruncate(descriptor, 5)
        os.close(descriptor)
    assert {path.read_bytes() for path in paths} == {b"abbcc"}


def count_buffered_ranges(writes: list[tuple[float, range]], max_buffer_age: float) -> int:
    """Counts the separate ranges of all buffers. `writes` has each write's time and offsets."""
    range_count = 0
    while writes:
        end_time = writes[0][0] + max_buffer_age
        buffer = [offsets for write_time, offsets in writes if write_time < end_time]
        writes = writes[len(buffer) :]
        end_offset = -1
        for offsets in sorted(buffer, key=lambda each: each.start):
            range_count += offsets.start > end_offset
            end_offset = max(end_offset, offsets.stop)
    return range_count


@pytest.mark.parametrize("options", [("master-1",), ("cache-1", "--writable")])
def test_reads_show_scattered_buffered_writes(cluster: Cluster, options: tuple[str, ...]) -> None:
    path = cluster.mount_node(*options, "--writeback").path / "file"
    remote_path = cluster.mount_node("master-2").path / "file"
    generator = random.Random(1)
    expected = bytearray()
    max_mutation_count = 400
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        for max_offset, max_size in ((300, 8), (50_000, 600), (3_000_000, 120_000)):
            writes = []
            for _ in range(200):
                offset = generator.randrange(max_offset)
                data = generator.randbytes(generator.randint(1, max_size))
                os.pwrite(descriptor, data, offset)
                writes.append((time.monotonic(), range(offset, offset + len(data))))
                expected.extend(bytes(max(offset - len(expected), 0)))
                expected[offset : offset + len(data)] = data
                offset, size = generator.randrange(max_offset + max_size), 3 * max_size
                assert os.pread(descriptor, size, offset) == expected[offset : offset + size]
            os.fsync(descriptor)
            assert remote_path.read_bytes() == expected
            # A buffer is written after 1 s, so writes that take longer are joined less.
            max_mutation_count += count_buffered_ranges(writes, 1)
            max_mutation_count -= count_buffered_ranges(writes, float("inf"))
    assert sum_metrics(cluster, "mutations_total") < max_mutation_count


@pytest.mark.parametrize("options", [("master-1",), ("cache-1", "--writable")])
@pytest.mark.parametrize("append_flag", [0, os.O_APPEND])
def test_large_buffered_writes_keep_their_order(
    cluster: Cluster, options: tuple[str, ...], append_flag: int
) -> None:
    path = cluster.mount_node(*options, "--writeback").path / "file"
    remote_path = cluster.mount_node("master-2").path / "file"
    generator = random.Random(1)
    expected = bytearray()
    with open_descriptor(path, os.O_RDWR | os.O_CREAT | append_flag) as descriptor:
        for index in range(60):
            data = generator.randbytes(generator.choice([100, 200_000, 700_000, 1_500_000]))
            assert os.write(descriptor, data) == len(data)
            expected += data
            if index % 20 == 9:
                assert expected.startswith(remote_path.read_bytes())
            if index % 20 == 19:
                assert os.pread(descriptor, len(expected) + 1, 0) == expected
        assert os.lseek(descriptor, 0, os.SEEK_CUR) == len(expected)
    assert remote_path.read_bytes() == expected


def test_lock_tests_do_not_write_the_buffer(cluster: Cluster) -> None:
    """Samba sends F_GETLK before each write."""
    path = cluster.mount_node("master-1", "--writeback").path / "file"
    lock = struct.pack("hhqqi", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    write_count = 200
    with open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
        initial_count = sum_metrics(cluster, "mutations_total")
        start_time = time.monotonic()
        for index in range(write_count):
            fcntl.fcntl(descriptor, fcntl.F_GETLK, lock)
            os.write(descriptor, b"x" * 10)
            assert os.pread(descriptor, 10, index * 10) == b"x" * 10
        mutation_count = sum_metrics(cluster, "mutations_total") - initial_count
    # The sessions' renewals and the buffer's age cause a few mutations in each second.
    assert mutation_count < write_count / 2 + 10 * (time.monotonic() - start_time)


def test_fsync_and_close_report_a_failed_buffered_write(cluster: Cluster) -> None:
    directory = cluster.mount_node(None, "--writeback").path / "limited"
    directory.mkdir()
    cluster.run_client_command("quota", "set", "/limited", "--size", "1KiB")
    descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, bytes(2000))
    with expect_errno(errno.EDQUOT):
        os.fsync(descriptor)
    with expect_errno(errno.EDQUOT):
        os.close(descriptor)
