"""`quorumfs ls` and `quorumfs mkdir` work without a mount."""

import json
import os
from pathlib import Path

import pytest

from copy_support import expect_failure, run_as_user, run_sync
from harness import Cluster, ClusterFactory

pytestmark = pytest.mark.needs_root


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=1, slaves=0, caches=0)


def list_names(cluster: Cluster, path: str) -> list[str]:
    return cluster.run_client_command("ls", path).stdout.splitlines()


def test_listing(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "source"
    (source / "wide").mkdir(parents=True)
    names = [f"{index:04}" for index in range(5000)]
    for name in names:
        (source / "wide" / name).touch()
    (source / "latest").symlink_to("wide")
    unusual = source / os.fsdecode(b"a\n\xff")
    unusual.write_bytes(b"12345")
    unusual.chmod(0o640)
    os.chown(unusual, 7, 8)
    os.utime(unusual, (0, 86_400))
    run_sync(cluster, source, "quorumfs:/tree")
    cluster.run_client_command("snapshot", "create", "before")
    cluster.run_client_command("rm", "/tree/wide/0000")

    assert list_names(cluster, "quorumfs:/tree") == ["a\\x0a\\xff", "latest", "wide"]
    assert list_names(cluster, "/tree/latest") == names[1:]
    assert list_names(cluster, "/tree/.snapshots/before/latest") == names
    assert list_names(cluster, "/tree/wide/0001") == ["0001"]
    output = cluster.run_client_command("ls", "--json", "/tree").stdout
    file, link, directory = json.loads(output)["entries"]
    assert file | {"inode": None} == {
        "name": "a\\x0a\\xff",
        "type": "file",
        "inode": None,
        "mode": "0640",
        "link_count": 1,
        "uid": 7,
        "gid": 8,
        "size": 5,
        "modify_time": "1970-01-02T00:00:00Z",
    }
    assert (link["type"], link["target"], directory["type"]) == ("symlink", "wide", "directory")
    rows = cluster.run_client_command("ls", "-l", "/tree").stdout.splitlines()
    assert rows[1].split() == ["file", "0640", "7", "8", "5", file["modify_time"], file["name"]]
    assert rows[2].endswith("latest -> wide")
    expect_failure(cluster, "/missing: No such file", "ls", "/missing")


def test_listing_checks_permissions(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "source"
    for name, mode in [("private", 0o700), ("readable", 0o744)]:
        (source / name).mkdir(mode, parents=True)
        (source / name / "file").touch()
    run_sync(cluster, source, "quorumfs:/tree")
    home = scratch_directory / "home"
    assert "denied" in run_as_user(cluster, home, "ls", "/tree/private", check=False).stderr
    output = run_as_user(cluster, home, "ls", "--json", "/tree/readable").stdout
    assert [set(entry) for entry in json.loads(output)["entries"]] == [{"name", "type", "inode"}]
    assert "denied" in run_as_user(cluster, home, "mkdir", "/tree/new", check=False).stderr


def test_creation(cluster: Cluster, scratch_directory: Path) -> None:
    cluster.run_client_command("mkdir", "/a", "quorumfs:/a/b/")
    expect_failure(cluster, "/a: File exists", "mkdir", "/a")
    expect_failure(cluster, "File exists", "mkdir", "/")
    expect_failure(cluster, "No such file", "mkdir", "/a/c/d")
    expect_failure(cluster, "is empty", "mkdir", "")
    (scratch_directory / "link").symlink_to("a/b")
    (scratch_directory / "dangling").symlink_to("missing")
    (scratch_directory / "file").touch()
    for name in ["link", "dangling", "file"]:
        cluster.run_client_command("cp", scratch_directory / name, "quorumfs:/")
    for _ in range(2):
        cluster.run_client_command("mkdir", "-p", "/link//c/../d/e/", "/")
    assert list_names(cluster, "/a/b") == ["c", "d"]
    (entry,) = json.loads(cluster.run_client_command("ls", "--json", "/a/b/d").stdout)["entries"]
    assert (entry["name"], entry["type"], entry["mode"]) == ("e", "directory", "0755")
    for path in ["/file", "/file/a", "/dangling"]:
        expect_failure(cluster, "File exists", "mkdir", "-p", path)
    cluster.run_client_command("snapshot", "create", "before")
    expect_failure(cluster, "snapshot", "mkdir", "/.snapshots/before/new")
    assert list_names(cluster, "/") == ["a", "dangling", "file", "link"]
