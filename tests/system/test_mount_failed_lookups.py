"""A lookup that fails leaves the mounts and working directories of other processes alone."""

import contextlib
import errno
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command
from harness.mount import is_mounted
from mount_support import expect_errno, switch_user

pytestmark = pytest.mark.needs_root

OWNER_UID = 1000
NAMES = ["submount", "bound_file", "working_directory"]


@contextlib.contextmanager
def use_private_directory(root: Path) -> Iterator[Path]:
    """Yields a directory of mode 0700 with the entries NAMES in use, and checks them afterwards."""
    directory = root / "private"
    with contextlib.ExitStack() as cleanup:
        directory.mkdir()
        (directory / "submount").mkdir()
        (directory / "working_directory").mkdir()
        (directory / "bound_file").touch()
        run_command("mount", "-t", "tmpfs", "tmpfs", directory / "submount")
        run_command("mount", "--bind", "/etc/passwd", directory / "bound_file")
        cleanup.enter_context(contextlib.chdir(directory / "working_directory"))
        os.chown(directory, OWNER_UID, OWNER_UID)
        directory.chmod(0o700)
        yield directory
        assert is_mounted(directory / "submount")
        assert is_mounted(directory / "bound_file")
        assert Path.cwd() == directory / "working_directory"


def test_denied_lookup(cluster: Cluster) -> None:
    with use_private_directory(cluster.mount_node().path) as directory, switch_user(2000):
        for name in NAMES:
            with expect_errno(errno.EACCES):
                (directory / name).stat()


def test_lookup_without_a_quorum(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0, client_timeout="2 s")
    with use_private_directory(cluster.mount_node().path) as directory:
        descriptor = os.open(directory, os.O_PATH)
        cluster.kill_nodes("master-1")
        with expect_errno(errno.EROFS):  # It also outlasts the leases.
            os.mkdir("new", dir_fd=descriptor)
        for name in NAMES:
            with expect_errno(errno.EIO):
                os.stat(name, dir_fd=descriptor)
        with expect_errno(errno.EROFS):
            os.unlink("bound_file", dir_fd=descriptor)
        os.close(descriptor)


def test_lookup_of_a_squashed_root(cluster: Cluster) -> None:
    cluster.mount_node().path.chmod(0o777)
    root = cluster.mount_node(config_path=cluster.directory / "clients/read-write/client.toml").path
    directory = root / "private/working_directory"
    with switch_user(OWNER_UID):
        directory.parent.mkdir(mode=0o700)
        directory.mkdir()
    with contextlib.chdir(root):
        with switch_user(OWNER_UID):
            os.chdir(directory)
        with pytest.raises(OSError):
            directory.stat()
        assert Path.cwd() == directory
