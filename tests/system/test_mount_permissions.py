"""Several users on one mount."""

import errno
import os
import socket
import stat
import struct
from functools import partial
from permission_support import ACCESS_ACL, encode_acl

import pytest

from harness import Cluster, mark_known_bug, report_wrong_behavior
from mount_support import (
    expect_errno,
    mount_two_masters,
    open_descriptor,
    run_during_calls,
    switch_user,
)

USER = 1001
GROUP = 2001


def test_permission_is_checked_only_at_open(cluster: Cluster) -> None:
    path = cluster.mount_node().path / "file"
    with switch_user(USER):
        with open_descriptor(path, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o444) as descriptor:
            os.write(descriptor, b"contents")
            os.ftruncate(descriptor, 4)
            os.fsync(descriptor)
        assert path.read_bytes() == b"cont"
        with expect_errno(errno.EACCES):
            os.truncate(path, 0)
        with expect_errno(errno.EACCES):
            os.open(path, os.O_RDONLY | os.O_TRUNC)


def test_change_of_supplementary_groups_applies_at_once(cluster: Cluster) -> None:
    directory = cluster.mount_node().path / "team"
    with switch_user(USER + 1, GROUP):
        directory.mkdir()
        os.chown(directory, -1, GROUP)
        directory.chmod(0o2770)
    for index in range(10):
        with switch_user(USER), expect_errno(errno.EACCES):
            os.mknod(directory / str(index))
        with switch_user(USER, GROUP):
            os.mknod(directory / str(index))
    assert (directory / "0").stat().st_gid == GROUP


@pytest.mark.parametrize("mode", [0o710, 0o701])
def test_each_lookup_uses_the_current_groups(cluster: Cluster, mode: int) -> None:
    path = cluster.mount_node().path / "team/file"
    with switch_user(USER + 1, GROUP):
        path.parent.mkdir(mode)
        os.chown(path.parent, -1, GROUP)
        path.touch()
    allowed_group, denied_group = (GROUP, GROUP + 1) if mode & stat.S_IXGRP else (GROUP + 1, GROUP)
    for _ in range(100):
        with switch_user(USER, allowed_group):
            path.stat()
        with switch_user(USER, denied_group), expect_errno(errno.EACCES):
            path.stat()


def test_unprivileged_change_removes_file_capabilities(cluster: Cluster) -> None:
    path = cluster.mount_node().path / "program"
    capabilities = struct.pack("<5I", 0x02000000, 1, 0, 0, 0)  # Revision 2, with CAP_CHOWN.
    with switch_user(USER, GROUP):
        path.write_bytes(b"contents")
    for change_file in (partial(os.truncate, path, 1), partial(os.chown, path, -1, GROUP)):
        os.setxattr(path, "security.capability", capabilities)
        with switch_user(USER + 1), pytest.raises(PermissionError):
            change_file()
        assert os.listxattr(path) == ["security.capability"]
        with switch_user(USER, GROUP):
            change_file()
        assert os.listxattr(path) == []


def test_only_the_owner_removes_from_a_sticky_directory(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    assert first.stat().st_mode & stat.S_ISVTX
    with switch_user(USER):
        (first / "file").touch()
    with switch_user(USER + 1), expect_errno(errno.EPERM):
        (second / "file").unlink()
    with switch_user(USER):
        (second / "file").unlink()


def test_write_by_another_user_clears_setuid(cluster: Cluster) -> None:
    path = cluster.mount_node().path / "file"
    path.touch()
    path.chmod(0o6777)
    with switch_user(USER), open_descriptor(path) as descriptor:
        os.write(descriptor, b"x")
    assert stat.S_IMODE(path.stat().st_mode) == 0o777


def test_modes_of_fifos_and_sockets_apply(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    os.mkfifo(root / "fifo", 0o644)
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind(str(root / "socket"))
        server.listen()
        (root / "socket").chmod(0o700)
        with switch_user(USER):
            assert (root / "socket").is_socket()
            os.close(os.open(root / "fifo", os.O_RDONLY | os.O_NONBLOCK))
            with expect_errno(errno.EACCES):
                os.open(root / "fifo", os.O_RDWR)
            with expect_errno(errno.EACCES):
                client.connect(str(root / "socket"))
        (root / "socket").chmod(0o702)
        with switch_user(USER):
            client.connect(str(root / "socket"))


@pytest.mark.parametrize("options", [(), ("--writeback",)], ids=["strict", "writeback"])
def test_remote_chmod_applies_beside_a_local_writer(
    cluster: Cluster, options: tuple[str, ...]
) -> None:
    """The kernel discards each reply that arrives during an extending write."""
    remote_path = cluster.mount_node("master-1").path / "log"
    remote_path.touch()
    local_path = cluster.mount_node("master-2", *options).path / "log"

    def check_modes() -> None:
        for mode in [0o600, 0o644] * 10:
            remote_path.chmod(mode)
            with switch_user(1001):
                assert os.access(local_path, os.R_OK, effective_ids=True) == (mode == 0o644)

    with open_descriptor(local_path, os.O_WRONLY | os.O_APPEND) as descriptor:
        run_during_calls(check_modes, *[lambda: os.write(descriptor, b"line\n")] * 2)


@mark_known_bug("K48")
def test_new_owner_sets_an_acl_through_an_older_descriptor(cluster: Cluster) -> None:
    local, remote = mount_two_masters(cluster)
    with open_descriptor(local / "file") as descriptor:
        os.chown(remote / "file", USER, USER)
        with switch_user(USER):
            with report_wrong_behavior(PermissionError):
                os.setxattr(descriptor, ACCESS_ACL, encode_acl("u::6,g::4,o::0"))
