"""`quorumfs mount`, `snapshot`, `du`, `quota` and `top`."""

import errno
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BINARY, Cluster, run_command, wait_until


@pytest.fixture
def mount_point(cluster: Cluster) -> Iterator[Path]:
    path = cluster.directory.with_name("mount-point")
    path.mkdir()
    yield path
    run_command("fusermount3", "-uz", path, check=False)


def test_mount_returns_once_it_is_usable(cluster: Cluster, mount_point: Path) -> None:
    cluster.run_client_command("mount", mount_point)
    (mount_point / "file").write_text("contents")
    run_command("fusermount3", "-u", mount_point)
    assert os.listdir(mount_point) == []


def test_mount_reports_the_error_of_its_daemon(cluster: Cluster, mount_point: Path) -> None:
    result = cluster.run_client_command("mount", "--snapshot", "absent", mount_point, check=False)
    assert result.returncode == 1 and "absent" in result.stderr


def test_mount_helper_accepts_an_fstab_entry(cluster: Cluster, mount_point: Path) -> None:
    (cluster.mount_node().path / "file").write_text("contents")
    cluster.kill_nodes("master-1")
    helper = cluster.directory / "mount.quorumfs"
    helper.symlink_to(BINARY)
    options = "ro,_netdev,nofail,noauto,x-systemd.automount,node=master-1"
    run_command(helper, cluster.config_path, mount_point, "-n", "-o", options, env={})
    assert (mount_point / "file").read_text() == "contents"
    with pytest.raises(OSError) as failure:
        (mount_point / "file").unlink()
    assert failure.value.errno == errno.EROFS


def test_snapshot_names_of_arbitrary_bytes_stay_valid_text(cluster: Cluster) -> None:
    def list_names() -> list[str]:
        report = json.loads(cluster.run_client_command("snapshot", "list", "--json").stdout)
        return [snapshot["name"] for snapshot in report["snapshots"]]

    name = os.fsdecode(b"caf\xc3\xa9\xff\x1b")
    cluster.run_client_command("snapshot", "create", name)
    assert list_names() == [r"café\xff\x1b"]
    cluster.run_client_command("snapshot", "delete", name)
    assert list_names() == []


def test_du_and_quota_share_the_recursive_totals(cluster: Cluster) -> None:
    project = cluster.mount_node().path / "project"
    (project / "art").mkdir(parents=True)
    (project / "art/texture").write_bytes(bytes(5000))
    cluster.run_client_command("quota", "set", "/project", "--size", "8KiB")

    def has_expected_totals() -> bool:
        report = json.loads(cluster.run_client_command("du", "--json", "quorumfs:/project").stdout)
        (totals,) = report["directories"]
        return (totals["byte_count"], totals["file_count"], totals["max_bytes"]) == (5000, 1, 8192)

    wait_until(has_expected_totals, "du counts the file")
    with pytest.raises(OSError) as failure:
        (project / "art/mesh").write_bytes(bytes(5000))
    assert failure.value.errno == errno.EDQUOT
    cluster.run_client_command("quota", "clear", "/project")
    (project / "art/mesh").write_bytes(bytes(5000))


def test_top_lists_the_busiest_client_first(cluster: Cluster) -> None:
    mount = cluster.mount_node(config_path=cluster.directory / "clients/read-write/client.toml")
    with subprocess.Popen(["sh", "-c", "while echo > file; do :; done"], cwd=mount.path) as writer:
        try:
            report = cluster.run_client_command("top", "--count", 1, "--interval", "1s").stdout
        finally:
            writer.kill()
    assert "read-write" in report.splitlines()[1]


def test_full_stdout_fails_the_command(cluster: Cluster) -> None:
    cluster.run_client_command("snapshot", "create", "first")
    environment = os.environ | {"QUORUMFS_CONFIG": str(cluster.config_path)}
    for arguments in [
        ["du", "--json", *["/"] * 100],
        ["du", *["/"] * 200],
        ["status", "--json"],
        ["snapshot", "list"],
        ["diff", "first", "--json"],
        ["watch", "/", "--once"],
        ["backup", "send", "first"],
        ["scrub"],
    ]:
        command = ["sh", "-c", 'exec "$@" >/dev/full', "sh", str(BINARY), *arguments]
        result = run_command(*command, check=False, env=environment)
        assert (result.returncode, "write" in result.stderr) == (1, True), arguments[:2]
