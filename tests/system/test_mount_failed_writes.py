"""After a failed asynchronous write past its cached size, the kernel truncates to that size."""

import errno
import os
from pathlib import Path

import pytest

from harness import Cluster
from harness.history.system_calls import has_io_uring, write_with_io_uring
from kernel_cache_support import MAX_FILE_SIZE, MOUNT_KINDS, mount_kind, read_with_sendfile
from mount_support import expect_errno, open_descriptor

pytestmark = pytest.mark.needs_root

QUOTA_SIZE = 3 << 19  # It admits only the first request of a larger write.


def create_limited_file(cluster: Cluster, kind: str) -> tuple[Path, Path]:
    """Returns the paths of a file that contains "old", on a plain mount and on one of `kind`."""
    path = cluster.mount_node("master-1").path / "limited/file"
    path.parent.mkdir()
    path.write_bytes(b"old")
    cluster.run_client_command("quota", "set", "/limited", "--size", QUOTA_SIZE)
    return path, mount_kind(cluster, kind) / "limited/file"


@pytest.mark.skipif(not has_io_uring(), reason="needs io_uring")
@pytest.mark.parametrize("kind", MOUNT_KINDS)
@pytest.mark.parametrize("contents", [b"", b"old", b"old and new"])
def test_failed_asynchronous_write_keeps_a_remote_change(
    cluster: Cluster, kind: str, contents: bytes
) -> None:
    path, own_path = create_limited_file(cluster, kind)
    with open_descriptor(own_path, os.O_WRONLY | os.O_DIRECT) as descriptor:
        path.write_bytes(contents)
        with expect_errno(errno.EDQUOT):
            write_with_io_uring(descriptor, b"x", 2 * QUOTA_SIZE)
    assert path.read_bytes() == contents


@pytest.mark.skipif(not has_io_uring(), reason="needs io_uring")
@pytest.mark.parametrize("kind", MOUNT_KINDS)
def test_kernel_shows_the_stored_part_of_a_failed_asynchronous_write(
    cluster: Cluster, kind: str
) -> None:
    path, own_path = create_limited_file(cluster, kind)
    with (
        open_descriptor(own_path, os.O_WRONLY | os.O_DIRECT) as descriptor,
        open_descriptor(own_path, os.O_RDONLY) as reader,
    ):
        with expect_errno(errno.EDQUOT):
            write_with_io_uring(descriptor, b"x" * 2 * QUOTA_SIZE, 0)
        assert read_with_sendfile(reader) == path.read_bytes()[:MAX_FILE_SIZE]


@pytest.mark.parametrize("kind", MOUNT_KINDS)
def test_program_truncates_the_file_after_its_failed_write(cluster: Cluster, kind: str) -> None:
    path, own_path = create_limited_file(cluster, kind)
    with open_descriptor(own_path, os.O_WRONLY | os.O_APPEND) as descriptor:
        for removes_partial_write in [False, True] * 10:
            with expect_errno(errno.EDQUOT):
                while True:
                    os.write(descriptor, bytes(2 * QUOTA_SIZE))
            size = len(b"old") if removes_partial_write else path.stat().st_size
            if not removes_partial_write:
                with expect_errno(errno.EDQUOT):
                    os.write(descriptor, bytes(2 * QUOTA_SIZE))
            os.ftruncate(descriptor, size)
            assert path.stat().st_size == size
