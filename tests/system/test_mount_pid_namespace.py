"""Callers outside the daemon's PID namespace, for which the kernel reports thread ID 0."""

import contextlib
import errno
import mmap
import os
import socket
from pathlib import Path

import pytest

from harness import Cluster, run_command
from kernel_cache_support import supports_shared_mappings
from mount_support import expect_errno, mount_in_pid_namespace, open_descriptor


def test_hard_links_share_pages_and_sockets(cluster: Cluster) -> None:
    with contextlib.chdir(mount_in_pid_namespace(cluster, "master-1")):
        with open_descriptor(Path("file")) as first:
            os.ftruncate(first, 4)
            os.link("file", "link")
            with open_descriptor(Path("link")) as second:
                if supports_shared_mappings():
                    with mmap.mmap(first, 4) as writer, mmap.mmap(second, 4) as reader:
                        writer.write(b"data")
                        assert reader.read() == b"data"
        os.rename("file", "link")
        assert sorted(os.listdir()) == ["file", "link"]

        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as receiver:
            receiver.bind("temporary")
            os.link("temporary", "socket")
            receiver.sendto(b"two links", "socket")
            os.unlink("temporary")
            receiver.sendto(b"one link", "socket")
            os.rename("socket", "renamed")
            receiver.sendto(b"another name", "renamed")


@pytest.mark.parametrize("removal", ["failed_rmdir", "failed_rename", "unlink_of_fifo_link"])
def test_kernel_applies_a_new_mode_right_after_a_removal(cluster: Cluster, removal: str) -> None:
    local = mount_in_pid_namespace(cluster, "master-1")
    remote = cluster.mount_node("master-2").path
    (local / "failed_rmdir/child").mkdir(parents=True)
    (local / "failed_rename/child").mkdir(parents=True)
    (local / "source").mkdir()
    os.mkfifo(local / "unlink_of_fifo_link")
    path = local / removal
    # The former defect lasted 100 ms, which one round can exceed on a busy machine.
    for mode in range(0o700, 0o710):
        if removal == "unlink_of_fifo_link":
            os.link(path, local / "link")
            os.unlink(local / "link")
        else:
            with expect_errno(errno.ENOTEMPTY):
                path.rmdir() if removal == "failed_rmdir" else (local / "source").rename(path)
        (remote / removal).chmod(mode)
        # It prints the mode of the kernel's inode, by which the kernel checks permissions.
        assert run_command("stat", "--cached=always", "--format=%a", path).stdout == f"{mode:o}\n"


def test_working_directory_keeps_its_path_after_renames(cluster: Cluster) -> None:
    local = mount_in_pid_namespace(cluster, "master-1")
    remote = cluster.mount_node("master-2").path
    (local / "staging/build/output").mkdir(parents=True)
    (remote / "staging/build").rename(remote / "current")
    with contextlib.chdir(local / "current/output"):
        (local / "current/output").stat()
        assert os.getcwd() == str(local / "current/output")
        (local / "current").rename(local / "staging/old")
        (local / "staging/old/output").stat()
        assert os.getcwd() == str(local / "staging/old/output")


@pytest.mark.needs_root
def test_working_directory_keeps_its_path_after_a_restart(cluster: Cluster) -> None:
    # The namespace would end with its first process.
    command_prefix = "unshare", "--pid", "--kill-child", "sh", "-c", '"$@"; sleep infinity', "sh"
    mount = cluster.mount_node("master-1", command_prefix=command_prefix)
    directory = mount.path / "directory"
    directory.mkdir()
    with contextlib.chdir(directory):
        mount.kill_daemon()
        directory.stat()
        assert os.getcwd() == str(directory)
