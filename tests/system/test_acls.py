"""ACLs across mounts, and through the programs that copy files."""

import errno
import os
import stat
from pathlib import Path

import pytest

from harness import Cluster, run_command
from mount_support import expect_errno, mount_two_masters, switch_user
from permission_support import ACCESS_ACL, DEFAULT_ACL, encode_acl, read_acls
from snapshot_support import walk_tree

pytestmark = pytest.mark.needs_root

USER = 1001
GROUP = 2001
ONLY_USER_WRITES = encode_acl(f"u::6,u:{USER}:6,g::0,m::6,o::0")
USER_IS_EXCLUDED = encode_acl(f"u::7,u:{USER}:0,g::5,m::5,o::5")
GROUP_INHERITS = encode_acl(f"u::7,g::5,g:{GROUP}:7,m::7,o::0")


def create_tree(root: Path) -> None:
    (root / "team").mkdir(parents=True)
    for name in ("private", "plain", "team/older"):
        (root / name).write_text("contents")
    os.chown(root / "private", 0, GROUP)
    os.setxattr(root / "private", ACCESS_ACL, ONLY_USER_WRITES)
    os.setxattr(root / "team", DEFAULT_ACL, GROUP_INHERITS)
    (root / "team/newer").write_text("contents")


def describe_permissions(root: Path) -> dict[Path, object]:
    return {
        path.relative_to(root): (oct(status.st_mode), status.st_gid, read_acls(path))
        for path, status in walk_tree(root)
    }


def check_private_file(path: Path) -> None:
    with switch_user(USER):
        assert path.read_text() == "contents"
    with switch_user(USER + 1, GROUP), expect_errno(errno.EACCES):
        path.read_text()


@pytest.mark.parametrize("program", ["cp -a", "rsync -rlpgoA", "mv"])
def test_programs_keep_acls(cluster: Cluster, scratch_directory: Path, program: str) -> None:
    first, second = mount_two_masters(cluster)
    create_tree(scratch_directory / "tree")
    expected = describe_permissions(scratch_directory / "tree")
    run_command(*program.split(), scratch_directory / "tree", first)
    assert describe_permissions(second / "tree") == expected
    check_private_file(second / "tree/private")


def test_copies_keep_acls_and_inherit_none(cluster: Cluster, scratch_directory: Path) -> None:
    root = cluster.mount_node().path
    create_tree(scratch_directory / "tree")
    expected = describe_permissions(scratch_directory / "tree")
    (scratch_directory / "output").mkdir()
    for directory in (root, scratch_directory / "output"):
        os.setxattr(directory, DEFAULT_ACL, USER_IS_EXCLUDED)
    cluster.run_client_command("cp", scratch_directory / "tree", "quorumfs:/copy")
    cluster.run_client_command("clone", "/copy", "/clone")
    cluster.run_client_command("cp", "quorumfs:/clone", scratch_directory / "output/copy")
    for copy in (root / "copy", root / "clone", scratch_directory / "output/copy"):
        assert describe_permissions(copy) == expected
        check_private_file(copy / "private")


def test_snapshot_keeps_and_enforces_acls(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    create_tree(root / "tree")
    os.setxattr(root / "tree/team", ACCESS_ACL, USER_IS_EXCLUDED)
    expected = describe_permissions(root / "tree")
    cluster.run_client_command("snapshot", "create", "old")
    for path, _ in walk_tree(root / "tree"):
        os.removexattr(path, ACCESS_ACL)
    old_tree = root / ".snapshots/old/tree"
    assert describe_permissions(old_tree) == expected  # The kernel may now cache these names.
    check_private_file(old_tree / "private")
    with switch_user(USER), expect_errno(errno.EACCES):
        (old_tree / "team/older").stat()


@pytest.mark.parametrize("is_remote", [False, True])
def test_acl_applies_at_once_to_a_busy_directory(cluster: Cluster, is_remote: bool) -> None:
    root = cluster.mount_node("master-1").path
    changed_root = cluster.mount_node("master-2").path if is_remote else root
    (root / "directory/inner").mkdir(parents=True)
    (root / "directory/file").touch()
    for name in ("directory/file", "directory") * 2:
        with switch_user(USER):
            for _ in range(50):
                (root / "directory/inner").stat()
                (root / "directory/file").read_bytes()
        mode = stat.S_IMODE((root / name).stat().st_mode)
        os.setxattr(changed_root / name, ACCESS_ACL, USER_IS_EXCLUDED)
        assert os.getxattr(root / name, ACCESS_ACL) == USER_IS_EXCLUDED
        with switch_user(USER), expect_errno(errno.EACCES):
            (root / "directory/file").read_bytes()
        os.removexattr(changed_root / name, ACCESS_ACL)
        (changed_root / name).chmod(mode)
