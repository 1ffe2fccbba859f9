"""`quorumfs rm --recursive` behaves like `rm -r`, with few commits."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from copy_support import USER_COMMAND, count_requests, expect_failure, run_as_user, run_sync
from harness import BINARY, Cluster, ClusterFactory, run_command
from permission_support import ACCESS_ACL, encode_acl

pytestmark = pytest.mark.needs_root


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


def publish_tree(cluster: Cluster, source: Path, directory_count: int) -> None:
    for directory_index in range(directory_count):
        directory = source / f"{directory_index % 3}/{directory_index}"
        directory.mkdir(parents=True)
        for index in range(500):
            (directory / str(index)).write_text("data")
    run_sync(cluster, source, "quorumfs:/tree")


def list_paths(root: Path) -> list[Path]:
    return sorted(path.relative_to(root) for path in root.rglob("*"))


def test_removal_keeps_open_files_links_and_snapshots(
    cluster: Cluster, scratch_directory: Path
) -> None:
    publish_tree(cluster, scratch_directory / "source", 6)
    root = cluster.mount_node().path
    (root / "outside").mkdir()
    (root / "outside/link").hardlink_to(root / "tree/0/0/0")
    (root / "tree/symlink").symlink_to("../outside")
    cluster.run_client_command("snapshot", "create", "before")
    directory = os.open(root / "tree/1/1", os.O_RDONLY)
    with (root / "tree/1/1/1").open() as file, count_requests(cluster) as requests:
        for index in range(50):  # Repeated use makes the mount acquire a lease.
            os.stat(str(index), dir_fd=directory)
        output = cluster.run_client_command("rm", "--recursive", "/tree/").stdout
        assert file.read() == "data"
    assert not os.access("2", os.F_OK, dir_fd=directory)
    os.close(directory)
    assert "3001 files and 10 directories" in output and requests["mutations"] < 500
    assert list_paths(root) == [Path("outside"), Path("outside/link")]
    assert (root / "outside/link").stat().st_nlink == 1
    assert (root / ".snapshots/before/tree/2/2/2").read_text() == "data"
    cluster.run_client_command("scrub")


def test_user_removes_what_rm_removes(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "source/tree"
    modes = {"open": 0o777, "sticky": 0o1777, "read": 0o555, "write": 0o333, "acl": 0o700}
    for name, mode in modes.items():
        for directory in [source / name, source / name / "own"]:
            directory.mkdir(parents=True)
            for file_name in ["foreign", "user"]:
                (directory / file_name).touch()
            os.chown(directory / "user", 1000, 1000)
        os.chown(source / name / "own", 1000, 1000)
        (source / name).chmod(mode)
    (source / "empty").mkdir(mode=0)
    os.setxattr(source / "acl", ACCESS_ACL, encode_acl("u::7,u:1000:7,g::0,m::7,o::0"))
    source.chmod(0o777)
    run_sync(cluster, source.parent, "quorumfs:/top")
    run_command(*USER_COMMAND, "rm", "-rf", source, check=False)
    result = run_as_user(cluster, scratch_directory / "home", "rm", "-r", "/top/tree", check=False)
    assert list_paths(cluster.mount_node().path / "top") == list_paths(source.parent)
    reported_paths = {line.split()[3] for line in result.stderr.splitlines()[:-1]}
    expected_names = ["sticky/foreign", "read/foreign", "read/user", "read/own", "write"]
    assert reported_paths == {f"/top/tree/{name}:" for name in expected_names}
    assert result.returncode == 1


def test_bad_operands_remove_nothing(cluster: Cluster) -> None:
    root = cluster.mount_node().path
    (root / "tree/directory").mkdir(parents=True)
    (root / "link").symlink_to("tree")
    cluster.run_client_command("snapshot", "create", "before")
    for path, expected_message in [
        ("/", "refusing"),
        ("", "refusing"),
        ("/tree/directory/..", "refusing"),
        ("/link/", "Not a directory"),
        ("/absent", "No such file"),
        ("/.snapshots/before/tree", "snapshot"),
    ]:
        expect_failure(cluster, expected_message, "rm", "--recursive", path)
    expect_failure(cluster, "--recursive", "rm", "/tree")
    for credential, expected_message in [("read-only", "read-write"), ("read-write", "denied")]:
        config = cluster.directory / f"clients/{credential}/client.toml"
        result = run_command(BINARY, "rm", "-r", "/tree", "--config", config, check=False)
        assert (result.returncode, expected_message in result.stderr) == (1, True), result
    cluster.run_client_command("rm", "-rf", "quorumfs:/link", "/absent")
    assert list_paths(root) == [Path("tree"), Path("tree/directory")]


def test_directory_that_is_moved_out_is_kept(cluster: Cluster, scratch_directory: Path) -> None:
    large_directory = scratch_directory / "source/outer/large"
    large_directory.mkdir(parents=True)
    for index in range(20_000):
        (large_directory / str(index)).touch()
    run_sync(cluster, scratch_directory / "source", "quorumfs:/tree")
    root = cluster.mount_node().path
    old_time = (root / "tree/outer/large").stat().st_mtime_ns
    command = [str(BINARY), "rm", "-r", "/tree", f"--config={cluster.config_path}"]
    with subprocess.Popen(command) as process:
        process.send_signal(signal.SIGSTOP)
        while (root / "tree/outer/large").stat().st_mtime_ns == old_time:
            process.send_signal(signal.SIGCONT)
            time.sleep(0.002)
            process.send_signal(signal.SIGSTOP)
        (root / "tree/outer").rename(root / "moved")
        expected_names = os.listdir(root / "moved/large")
        process.send_signal(signal.SIGCONT)
    assert (process.returncode, os.listdir(root)) == (0, ["moved"])
    assert os.listdir(root / "moved/large") == expected_names


def test_removal_continues_after_a_takeover(cluster: Cluster, scratch_directory: Path) -> None:
    publish_tree(cluster, scratch_directory / "source", 20)
    sequencer = cluster.wait_for_sequencer()
    command = [str(BINARY), "rm", "-r", "/tree", f"--config={cluster.config_path}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        cluster.kill_nodes(sequencer)
        assert "10000 files and 24 directories" in process.communicate(timeout=60)[0]
    assert os.listdir(cluster.mount_node().path) == []


def test_unfinished_removal_blocks_no_restore(cluster: Cluster, scratch_directory: Path) -> None:
    root = cluster.mount_node().path
    (root / "art").mkdir()
    (root / "art/file").touch()
    os.setxattr(root / "art", "user.quorumfs.unfinished_removal", b"")
    cluster.run_client_command("snapshot", "create", "s")
    expect_failure(cluster, "has removed a part", "clone", "/art", "/refused")
    for name, source in [("a", "quorumfs:/.snapshots/s/art"), ("b", f"{root}/art/.snapshots/s")]:
        cluster.run_client_command("cp", source, f"quorumfs:/{name}")
        assert (os.listdir(root / name), os.listxattr(root / name)) == (["file"], [])
    copy = scratch_directory / "copy"
    cluster.run_client_command("cp", "--offline", "--node=master-1", "quorumfs:/art", copy)
    assert os.listdir(copy) == ["file"]
