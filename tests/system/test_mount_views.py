"""Snapshots and lagging views through mounts."""

import errno
import mmap
import os

from harness import Cluster, run_command, wait_until
from harness.mount import is_mounted
from mount_support import expect_errno


def test_every_directory_shows_its_snapshots(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    cluster.run_client_command("snapshot", "create", "empty")
    (root / "a/b").mkdir(parents=True)
    data = os.urandom(3_000_000)
    (root / "a/b/file").write_bytes(data)
    cluster.run_client_command("snapshot", "create", "monday")
    (root / "a/b/file").write_text("damaged")

    assert os.listdir(root) == ["a"]
    assert os.listdir(root / ".snapshots") == ["empty", "monday"]
    assert os.listdir(root / "a/.snapshots") == ["monday"]
    assert not (root / "a/.snapshots/empty").exists()
    for path in (".snapshots/monday/a/b", "a/.snapshots/monday/b", "a/b/.snapshots/monday"):
        assert os.listdir(root / path) == ["file"]
        assert (root / path / "file").read_bytes() == data

    saved_file = root / "a/b/.snapshots/monday/file"
    with saved_file.open("rb") as file:  # Unlike a live file, it allows MAP_SHARED on Linux 6.1.
        with mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ) as mapping:
            assert mapping[:] == data
    with expect_errno(errno.EROFS):
        saved_file.unlink()
    with expect_errno(errno.EROFS):
        saved_file.touch()
    with expect_errno(errno.EROFS):
        (root / ".snapshots/new").mkdir()
    run_command("cp", saved_file, root / "a/b/file")
    cluster.run_client_command("snapshot", "delete", "monday")
    assert not saved_file.exists()
    assert (root / "a/b/file").read_bytes() == data


def test_snapshots_are_also_named_by_time(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    for name in ("first", "second", "third"):
        (root / "file").write_text(name)
        cluster.run_client_command("snapshot", "create", name)
    paths = list((root / ".snapshots/.by-time").iterdir())
    assert paths == sorted(set(paths))
    assert (paths[0] / "file").read_text() == "first"
    assert not paths[0].samefile(root / ".snapshots/first")
    result = cluster.run_client_command("snapshot", "create", ".by-time", check=False)
    assert "reserved" in result.stderr


def test_snapshot_mount(cluster: Cluster) -> None:
    live_root = cluster.mount_node().path
    (live_root / "file").write_text("old")
    cluster.run_client_command("snapshot", "create", "monday")
    (live_root / "file").write_text("new")
    root = cluster.mount_node(None, "--snapshot", "monday").path
    assert (root / "file").read_text() == "old"
    with expect_errno(errno.EROFS):
        (root / "file").unlink()


def test_lagging_mount_is_read_only_unless_writable(cluster: Cluster) -> None:
    reader = cluster.mount_node("slave-1").path
    writer = cluster.mount_node("cache-1", "--writable").path
    with expect_errno(errno.EROFS):
        (reader / "file").touch()
    (writer / "file").write_text("text")
    assert (writer / "file").read_text() == "text"
    wait_until((reader / "file").exists, "the slave shows the file")


def test_sigterm_unmounts(cluster: Cluster) -> None:
    mount = cluster.mount_node()
    mount.daemon.terminate()
    assert mount.daemon.wait(timeout=30) == 0
    assert not is_mounted(mount.path)
