"""A quota bounds all space that the files of its directory can take."""

import contextlib
import errno
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import ClusterFactory, mark_known_bug, report_wrong_behavior
from harness.command import run_quorumfs
from harness.polling import wait_until

pytestmark = pytest.mark.needs_root

MIB = 1 << 20


@pytest.fixture
def limited(start_cluster: ClusterFactory) -> Path:
    cluster = start_cluster(masters=1, slaves=0, caches=0)
    directory = cluster.mount_node().path / "limited"
    directory.mkdir()
    cluster.run_client_command("quota", "set", "/limited", "--size", "1MiB")
    return directory


@contextlib.contextmanager
def expect_exceeded_quota() -> Iterator[None]:
    with pytest.raises(OSError) as caught:
        yield
    assert caught.value.errno == errno.EDQUOT


@mark_known_bug("4.5", is_deterministic=True)
def test_links_to_files_that_each_fit(limited: Path) -> None:
    sources = [limited.parent / name for name in "abcd"]
    for source in sources:
        source.write_bytes(os.urandom(MIB // 2))
    with contextlib.suppress(OSError):
        for source in sources:
            os.link(source, limited / source.name)
        for source in sources:
            source.unlink()
    with report_wrong_behavior():
        assert int(os.getxattr(limited, "quorumfs.byte_count")) <= MIB


def test_unlinked_open_file(limited: Path) -> None:
    with open(limited / "file", "wb", buffering=0) as file:
        (limited / "file").unlink()
        with expect_exceeded_quota():
            for _ in range(4):
                file.write(os.urandom(MIB))


def test_xattrs(limited: Path) -> None:
    with expect_exceeded_quota():
        for index in range(64):
            (limited / str(index)).touch()
            os.setxattr(limited / str(index), "user.data", os.urandom(32_768))


def test_files_that_stay_open_after_their_removal(limited: Path) -> None:
    def has_room() -> bool:
        return os.statvfs(limited).f_bavail > 0

    with contextlib.ExitStack() as files:
        for _ in range(2):
            files.enter_context(open(limited / "file", "wb", buffering=0)).write(bytes(MIB))
            (limited / "file").unlink()
        wait_until(lambda: not has_room(), "the removed files count")
        with expect_exceeded_quota():
            (limited / "file").write_bytes(b"data")
    wait_until(has_room, "the closed files are freed")
    (limited / "file").write_bytes(bytes(MIB))


@pytest.mark.parametrize("node", ["master-1", "cache-1"])
def test_statfs_shows_the_tightest_quota(start_cluster: ClusterFactory, node: str) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=1)
    cluster.run_client_command("mkdir", "--parents", "/outer/inner/below")
    cluster.run_client_command("quota", "set", "/outer", "--size", "8MiB", "--files", 10)
    cluster.run_client_command("quota", "set", "/outer/inner", "--size", "4MiB")
    writer, reader = cluster.mount_node().path, cluster.mount_node(node).path

    def read_usage(path: str) -> tuple[int, int, int, int]:
        run_quorumfs("wait", reader)
        usage = os.statvfs(reader / path)
        size, free_size = usage.f_blocks * usage.f_frsize, usage.f_bavail * usage.f_frsize
        return size, free_size, usage.f_files, usage.f_ffree

    (writer / "outer/inner/below/file").write_bytes(bytes(MIB))
    assert read_usage("outer/inner/below/file") == (4 * MIB, 3 * MIB, 10, 9)
    assert read_usage("outer") == (8 * MIB, 7 * MIB, 10, 9)
    (writer / "outer/file").write_bytes(bytes(5 * MIB))
    assert read_usage("outer/inner/below") == (8 * MIB, 2 * MIB, 10, 8)
    assert read_usage(".")[0] > 8 * MIB
