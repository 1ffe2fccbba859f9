"""`quorumfs cp` keeps owners, xattrs and ACLs, or says what it could not keep."""

import os
import shutil
import struct
from pathlib import Path

import pytest

from copy_support import MIB, describe_tree, expect_failure
from harness import BINARY, Cluster, ClusterFactory, run_command, run_quorumfs

pytestmark = pytest.mark.needs_root

ACCESS_ACL = "system.posix_acl_access"
DEFAULT_ACL = "system.posix_acl_default"


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


def encode_acl(uid: int) -> bytes:
    """Grants read and write access to the owner and `uid`, and none to the owning group."""
    entries = [(0x01, 6, -1), (0x02, 6, uid), (0x04, 0, -1), (0x10, 6, -1), (0x20, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def test_squashed_root_reports_lost_metadata(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "file"
    source.write_text("contents")
    os.chown(source, 1000, 1001)
    source.chmod(0o4755)
    os.setxattr(source, "trusted.origin", b"farm")
    config_path = cluster.directory / "clients/read-write/client.toml"
    result = run_quorumfs("cp", "--config", config_path, source, "quorumfs:/file", check=False)
    assert result.returncode == 1
    assert "lacks the owner 1000:1001" in result.stderr
    assert "lacks the xattr trusted.origin" in result.stderr
    copy = cluster.mount_node().path / "file"
    assert (copy.read_text(), copy.stat().st_mode & 0o7777) == ("contents", 0o755)


def test_unprivileged_user_keeps_the_group(cluster: Cluster, scratch_directory: Path) -> None:
    source = cluster.mount_node().path / "file"
    source.write_text("contents")
    os.chown(source, 0, 1001)
    home = scratch_directory / "home"
    shutil.copytree(cluster.directory / "clients/read-only", home)
    shutil.copy(BINARY, home)
    run_command("chown", "-R", "1000:1000", home)
    user = ["setpriv", "--reuid=1000", "--regid=1000", "--groups=1001"]
    arguments = ["cp", "--config", "client.toml", "quorumfs:/file", "copy"]
    result = run_command(*user, home / BINARY.name, *arguments, cwd=home)
    assert "only root can keep" in result.stderr
    assert ((home / "copy").stat().st_uid, (home / "copy").stat().st_gid) == (1000, 1001)


def test_acls_are_kept_and_not_inherited(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "source"
    (source / "plain-directory").mkdir(parents=True)
    for name, size in [("small", 10), ("large", 2 * MIB), ("plain", 10)]:
        (source / name).write_bytes(os.urandom(size))
    for name in ["small", "large"]:
        os.setxattr(source / name, ACCESS_ACL, encode_acl(1000))
    os.setxattr(source, DEFAULT_ACL, encode_acl(1001))
    cluster_parent, local_parent = (
        cluster.mount_node().path / "parent",
        scratch_directory / "parent",
    )
    for parent in [cluster_parent, local_parent]:
        parent.mkdir()
        os.setxattr(parent, DEFAULT_ACL, encode_acl(1002))

    for _ in range(2):  # The second round replaces the files of the first.
        cluster.run_client_command("cp", f"{source}/.", "quorumfs:/parent/copy")
        cluster.run_client_command("clone", "/parent/copy/.", "/parent/clone")
        cluster.run_client_command("cp", "quorumfs:/parent/clone/.", local_parent / "copy")
        for copy in [cluster_parent / "copy", cluster_parent / "clone", local_parent / "copy"]:
            assert describe_tree(copy) == describe_tree(source)


def test_refused_acl_grants_the_group_nothing(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "file"
    source.touch(0o600)
    os.setxattr(source, ACCESS_ACL, encode_acl(1000))
    cluster.run_client_command("cp", source, "quorumfs:/file")
    output_directory = scratch_directory / "output"
    output_directory.mkdir()
    run_command("mount", "-t", "ramfs", "ramfs", output_directory)
    try:
        expect_failure(cluster, ACCESS_ACL, "cp", "quorumfs:/file", output_directory)
        assert (output_directory / "file").stat().st_mode & 0o777 == 0o600
    finally:
        run_command("umount", output_directory)
