"""File contents through mounts."""

import errno
import fcntl
import functools
import mmap
import os
import shutil
from pathlib import Path

import pytest

from harness import Cluster, run_command, wait_until
from kernel_cache_support import supports_shared_mappings
from mount_support import (
    expect_errno,
    kill_sequencer_and_first_master,
    mount_two_masters,
    open_descriptor,
    run_in_processes,
    sum_metrics,
)

MIB = 1 << 20


def test_open_descriptor_sees_each_write_of_another_mount(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open_descriptor(first / "file") as writer, open_descriptor(second / "file") as reader:
        for size in (1, 100, 5000, 70_000, 600_000, 5 * MIB + 3):
            data = os.urandom(size)
            assert os.pwrite(writer, data, 0) == size
            assert os.pread(reader, size + 1, 0) == data
            assert os.fstat(reader).st_size == size


def test_second_descriptor_sees_each_append_before_close(cluster: Cluster) -> None:
    path = cluster.mount_node().path / "file"
    with open_descriptor(path) as reader, path.open("ab", buffering=0) as writer:
        for offset in range(0, 100_000, 200):
            record = os.urandom(200)
            writer.write(record)
            assert os.pread(reader, 1000, offset) == record
            assert os.fstat(reader).st_size == offset + len(record)


def test_write_costs_one_request(cluster: Cluster) -> None:
    """The kernel must not ask for security.capability before each write."""
    write_count = 10_000
    with open_descriptor(
        cluster.mount_node().path / "file", os.O_WRONLY | os.O_CREAT
    ) as descriptor:
        for _ in range(write_count):
            os.write(descriptor, os.urandom(4096))
    assert sum_metrics(cluster, "queries_total") < write_count / 100
    assert sum_metrics(cluster, "mutations_total") < write_count * 1.5  # Allows for hedging.


def test_alternating_appends_keep_their_order(cluster: Cluster) -> None:
    roots = mount_two_masters(cluster)
    lines = [f"{index}\n" for index in range(2000)]
    for index, line in enumerate(lines):
        with (roots[index % 2] / "log").open("a") as log:
            log.write(line)
    assert all((root / "log").read_text() == "".join(lines) for root in roots)


def test_concurrent_appends_stay_intact(cluster: Cluster) -> None:
    roots = mount_two_masters(cluster)

    def append_lines(root: Path) -> None:
        with open_descriptor(root / "log") as descriptor:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
            for index in range(1000):
                os.write(descriptor, f"{root.name} {index}\n".encode())

    run_in_processes(*(functools.partial(append_lines, root) for root in roots))
    expected = sorted(f"{root.name} {index}" for root in roots for index in range(1000))
    assert sorted((roots[0] / "log").read_text().splitlines()) == expected
    assert (roots[0] / "log").read_bytes() == (roots[1] / "log").read_bytes()


@pytest.mark.skipif(not supports_shared_mappings(), reason="needs Linux 6.6")
def test_shared_mapping_is_written_after_close_and_does_not_append(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    data = os.urandom(3 * MIB + 5)
    with open_descriptor(first / "new", os.O_RDWR | os.O_CREAT | os.O_APPEND) as descriptor:
        os.posix_fallocate(descriptor, 0, len(data))
        mapping = mmap.mmap(descriptor, len(data))
    mapping[:] = data
    mapping.close()
    (first / "new").rename(first / "file")
    assert (second / "file").read_bytes() == data


def test_mount_names_the_kernel_that_shared_mappings_need(cluster: Cluster) -> None:
    mount = cluster.mount_node("master-1")
    (mount.path / "file").write_bytes(b"data")
    with open_descriptor(mount.path / "file", os.O_RDWR) as descriptor:
        if supports_shared_mappings():
            mmap.mmap(descriptor, 0).close()
        else:
            with expect_errno(errno.ENODEV):
                mmap.mmap(descriptor, 0)
    mount.unmount()
    assert ("needs Linux 6.6" in mount.log_path.read_text()) != supports_shared_mappings()


def test_mappings_and_executables_are_current_at_open(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    mapping_kinds = [mmap.MAP_PRIVATE, *([mmap.MAP_SHARED] if supports_shared_mappings() else [])]
    for program, expected_status in (("/bin/true", 0), ("/bin/false", 1), ("/bin/bash", 0)):
        shutil.copy(program, first / "program")
        assert run_command(second / "program", check=False).returncode == expected_status
        for flags in mapping_kinds:
            with open_descriptor(second / "program", os.O_RDONLY) as descriptor:
                with mmap.mmap(descriptor, 0, flags, mmap.PROT_READ) as mapping:
                    assert mapping[:] == Path(program).read_bytes()


def test_file_unlinked_by_another_mount_stays_usable(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, b"contents")
        (second / "file").unlink()
        assert not (first / "file").exists()
        os.ftruncate(descriptor, 4)
        os.fchmod(descriptor, 0o600)
        os.utime(descriptor, ns=(-1_500_000_001, 2_000_000_002))
        status = os.fstat(descriptor)
        assert status.st_nlink == 0
        assert (status.st_atime_ns, status.st_mtime_ns) == (-1_500_000_001, 2_000_000_002)
        assert os.pread(descriptor, 100, 0) == b"cont"


@pytest.mark.parametrize("is_replaced", [False, True])
def test_removed_file_survives_failover_until_closed(cluster: Cluster, is_replaced: bool) -> None:
    first, second = mount_two_masters(cluster)
    data = os.urandom(8 * MIB)

    def get_used_size() -> int:
        usage = os.statvfs(second)
        return (usage.f_blocks - usage.f_bfree) * usage.f_frsize

    (second / "unused").write_bytes(data)
    (second / "new").touch()
    with open_descriptor(first / "file") as descriptor:
        os.write(descriptor, data)
        if is_replaced:
            (second / "new").rename(second / "file")
        else:
            (second / "file").unlink()
        kill_sequencer_and_first_master(cluster)
        (second / "unused").unlink()
        wait_until(lambda: get_used_size() < len(data) + MIB, "a later removal is reclaimed")
        os.ftruncate(descriptor, len(data) - 1)
        assert os.fstat(descriptor).st_nlink == 0
        assert os.pread(descriptor, len(data), 0) == data[:-1]
    wait_until(lambda: get_used_size() < MIB, "the closed file is reclaimed")


def test_sparse_file_of_one_tebibyte(cluster: Cluster) -> None:
    path = cluster.mount_node().path / "file"
    with open_descriptor(path) as descriptor:
        os.pwrite(descriptor, os.urandom(3 * MIB), 0)
        os.pwrite(descriptor, b"end", 1 << 40)
        run_command("fallocate", "--punch-hole", "--offset", MIB, "--length", MIB, path)
        assert os.lseek(descriptor, 0, os.SEEK_HOLE) == MIB
        assert os.lseek(descriptor, 3 * MIB, os.SEEK_DATA) == 1 << 40
        assert os.pread(descriptor, MIB, MIB) == bytes(MIB)
        assert os.fstat(descriptor).st_blocks * 512 < 3 * MIB
        with expect_errno(errno.ENXIO):
            os.lseek(descriptor, 1 << 41, os.SEEK_DATA)


def test_copy_file_range_uses_no_space(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    data = os.urandom(8 * MIB)
    (root / "source").write_bytes(data)
    before, written_size = os.statvfs(root), sum_metrics(cluster, "written_bytes_total")
    with open_descriptor(root / "source") as source, open_descriptor(root / "copy") as copy:
        while os.copy_file_range(source, copy, 1 << 40):
            pass
    assert (root / "copy").read_bytes() == data
    assert sum_metrics(cluster, "written_bytes_total") - written_size < MIB  # It was not matched.
    assert (before.f_blocks - before.f_bfree) * before.f_frsize >= len(data)
    # Not f_bfree alone: the capacity follows the free space of the nodes' disks.
    after = os.statvfs(root)
    added_block_count = (after.f_blocks - after.f_bfree) - (before.f_blocks - before.f_bfree)
    assert added_block_count * before.f_frsize < MIB
