"""A quota bounds all space that the files of its directory can take."""

import contextlib
import errno
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import ClusterFactory, mark_known_bug, report_wrong_behavior

pytestmark = [pytest.mark.needs_root, mark_known_bug("4.5", is_deterministic=True)]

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
    with report_wrong_behavior(pytest.fail.Exception), pytest.raises(OSError) as caught:
        yield
    assert caught.value.errno == errno.EDQUOT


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
