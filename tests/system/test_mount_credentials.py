"""The capabilities and groups of a mount's callers, and mounts whose credential forbids root."""

import errno
import fcntl
import os
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster, pause_daemon, run_command, wait_until
from kernel_cache_support import read_with_sendfile
from mount_support import expect_errno, mount_in_pid_namespace, open_descriptor, switch_user
from permission_support import (
    ALL_CAPABILITIES,
    Capability,
    Credentials,
    get_outcome,
    run_with_credentials,
)

pytestmark = pytest.mark.needs_root

USER = 1001
GROUP = 2001


def create_file(path: Path, mode: int, uid: int = 0, gid: int = 0) -> Path:
    path.write_text("contents")
    os.chown(path, uid, gid)
    path.chmod(mode)
    return path


def try_read(credentials: Credentials, path: Path) -> object:
    return run_with_credentials(credentials, lambda: get_outcome(path.read_text))


def mount_squashed(cluster: Cluster, node: str, *options: str) -> Path:
    config_path = cluster.directory / "clients/read-write/client.toml"
    return cluster.mount_node(node, *options, config_path=config_path).path


@pytest.mark.parametrize("is_caller_visible", [True, False])
def test_capabilities_and_groups_decide_and_uid_zero_does_not(
    cluster: Cluster, is_caller_visible: bool
) -> None:
    if is_caller_visible:
        root = cluster.mount_node().path
    else:
        root = mount_in_pid_namespace(cluster, "master-1")
    path = create_file(root / "file", 0o640, USER, GROUP)
    other = USER + 1
    assert try_read(Credentials(0, 0), path) == "EACCES"
    assert try_read(Credentials(other, other), path) == "EACCES"
    assert try_read(Credentials(other, other, (GROUP,)), path) == "contents"
    assert try_read(Credentials(other, other, (), Capability.DAC_READ_SEARCH), path) == "contents"
    for mapped_ids, expected in ((range(other, GROUP), "EACCES"), (range(1, 9999), "contents")):
        credentials = Credentials(other, other, (), ALL_CAPABILITIES, mapped_ids)
        assert try_read(credentials, path) == expected


def test_hard_link_to_a_foreign_file_follows_the_setting_of_the_host(cluster: Cluster) -> None:
    is_protected = Path("/proc/sys/fs/protected_hardlinks").read_text().strip() != "0"
    path = create_file(cluster.mount_node().path / "file", 0o600)
    with switch_user(USER):
        outcome = get_outcome(lambda: os.link(path, path.with_name("link")))
    assert outcome == ("EPERM" if is_protected else None)


def test_overlay_honors_its_markers_for_any_caller(
    cluster: Cluster, scratch_directory: Path
) -> None:
    root = cluster.mount_node().path
    for name in ("top/directory", "bottom/directory/hidden"):
        (root / name).mkdir(parents=True)
    os.setxattr(root / "top/directory", "trusted.overlay.opaque", b"y")
    overlay = scratch_directory / "overlay"
    overlay.mkdir()
    options = f"lowerdir={root}/top:{root}/bottom"
    if run_command("mount", "-t", "overlay", "-o", options, "x", overlay, check=False).returncode:
        pytest.skip("needs overlayfs")
    with ExitStack() as cleanup:
        cleanup.callback(run_command, "umount", overlay)
        names = run_with_credentials(Credentials(0, 0), lambda: os.listdir(overlay / "directory"))
    assert names == []


def test_squashed_credential_gains_nothing_from_capabilities(cluster: Cluster) -> None:
    create_file(cluster.mount_node().path / "file", 0o600, USER)
    path = mount_squashed(cluster, "master-1") / "file"
    assert try_read(Credentials(USER, USER), path) == "contents"
    for uid in (0, USER + 1):
        assert try_read(Credentials(uid, uid, (), ALL_CAPABILITIES), path) == "EACCES"


@pytest.mark.parametrize("node", ["master-1", "slave-1", "cache-1"])
def test_squashed_descriptors_outlast_changes_of_permissions(cluster: Cluster, node: str) -> None:
    root = cluster.mount_node("master-2").path
    create_file(root / "file", 0o666)
    (root / "directory").mkdir()
    (root / "directory/entry").touch()
    cluster.wait_for_equal_digests()
    squashed = mount_squashed(cluster, node, *(["--writable"] if node != "master-1" else []))
    with ExitStack() as cleanup:
        own = cleanup.enter_context(open_descriptor(squashed / "own", mode=0o444))
        foreign = cleanup.enter_context(open_descriptor(squashed / "file"))
        directory = cleanup.enter_context(open_descriptor(squashed / "directory", os.O_RDONLY))
        for name in ("own", "file", "directory"):
            os.chown(root / name, 0, 0)
            (root / name).chmod(0o700)
        for descriptor in (own, foreign):
            os.ftruncate(descriptor, 0)
            os.write(descriptor, b"new")
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            assert os.pread(descriptor, 10, 0) == b"new"
            assert os.lseek(descriptor, 0, os.SEEK_HOLE) == 3
        assert os.listdir(directory) == ["entry"]
        with expect_errno(errno.EACCES):
            (squashed / "file").read_bytes()


@pytest.mark.slow
def test_files_that_get_no_lease_in_a_new_session_lose_their_pages(cluster: Cluster) -> None:
    root = cluster.mount_node("master-2").path
    names = ("denied", "deleted", "readable", "lock")
    for name in names:
        create_file(root / name, 0o666)
    config_path = cluster.directory / "clients/read-write/client.toml"
    mount = cluster.mount_node("master-1", config_path=config_path)
    with ExitStack() as cleanup:
        denied, deleted, readable, lock = (os.open(mount.path / name, os.O_RDWR) for name in names)
        for descriptor in (denied, deleted, readable, lock):
            cleanup.callback(os.closerange, descriptor, descriptor + 1)  # It ignores errors.
        (root / "denied").chmod(0o600)
        (root / "denied").write_text("previous")
        assert read_with_sendfile(denied) == b"previous"
        assert read_with_sendfile(deleted) == b"contents"
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pause_daemon(mount):
            with open_descriptor(root / "lock") as contender:
                fcntl.flock(contender, fcntl.LOCK_EX)  # Returns once the session has expired.
            (root / "deleted").write_text("replaced")
            with open_descriptor(root / "deleted", os.O_PATH) as probe:
                (root / "deleted").unlink()
                wait_until(
                    lambda: get_outcome(lambda: os.stat(probe).st_size) != len("replaced"),
                    "the file is freed",
                )
        assert read_with_sendfile(readable) == b"contents"

        (root / "denied").write_text("replaced")
        for descriptor in (denied, deleted):
            with pytest.raises(OSError):
                read_with_sendfile(descriptor)
        (root / "denied").chmod(0o666)
        with expect_errno(errno.EIO):
            read_with_sendfile(denied)
        with open_descriptor(mount.path / "denied") as reopened:
            assert read_with_sendfile(reopened) == b"replaced"
            (root / "denied").write_text("the last")
            assert read_with_sendfile(reopened) == read_with_sendfile(denied) == b"the last"
