"""Data that a release wrote opens whole, and that release refuses what this build wrote."""

import contextlib
import hashlib
import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from golden_data import MASTERS, SNAPSHOTS, describe_tree
from harness import REPOSITORY_ROOT, Cluster, ClusterFactory, run_command, wait_until
from harness.disk import erase_disk, get_data_directory
from harness.network import enter_namespace
from harness.release import get_released_binary
from mount_support import open_descriptor

ARCHIVES = sorted(REPOSITORY_ROOT.glob("tests/golden/*/*-cluster.tar.xz"))
SOURCE_TREE = "/usr/include/linux/netfilter"

pytestmark = pytest.mark.needs_root


def format_archive_id(path: Path) -> str:
    return f"{path.parent.name}-{path.name.split('-')[0]}"


def select_release(release: str) -> pytest.MarkDecorator:
    """Restricts `golden_cluster` to the data of `release`."""
    archives = [path for path in ARCHIVES if path.parent.name == release]
    return pytest.mark.parametrize("golden_cluster", archives, indirect=True, ids=format_archive_id)


@pytest.fixture(params=ARCHIVES, ids=format_archive_id)
def golden_cluster(request: pytest.FixtureRequest, scratch_directory: Path) -> Iterator[Cluster]:
    """A stopped cluster. Its addresses are fixed, so it gets a network namespace of its own."""
    run_command("tar", "-xf", request.param, "-C", scratch_directory)
    scratch_directory.chmod(0o755)
    cluster = Cluster(scratch_directory / "cluster")
    for path in cluster.directory.rglob("*.toml"):
        runtime_directory = str(scratch_directory / "runtime")
        path.write_text(re.sub(r"/dev/shm/quorumfs-[0-9.]+", runtime_directory, path.read_text()))
    with enter_namespace(None), contextlib.closing(cluster):
        run_command("ip", "link", "set", "lo", "up")
        yield cluster


def get_upgrade_status(cluster: Cluster) -> dict[str, object]:
    status: dict[str, object] = json.loads(
        cluster.run_client_command("upgrade", "status", "--json").stdout
    )
    return status


def check_recorded_trees(golden_cluster: Cluster, root: Path, *names: str) -> None:
    expected = json.loads(golden_cluster.directory.with_name("expected.json").read_text())
    for name in names:
        actual = describe_tree(root if name == "live" else root / ".snapshots" / name)
        assert actual == expected[name]


def hash_files(directory: Path) -> dict[Path, str]:
    paths = filter(Path.is_file, directory.rglob("*"))
    return {path: hashlib.file_digest(path.open("rb"), "sha1").hexdigest() for path in paths}


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_released_cluster_upgrades_and_runs_the_main_job(
    golden_cluster: Cluster, has_rebooted: bool
) -> None:
    cluster = golden_cluster
    if has_rebooted:
        shutil.rmtree(cluster.directory.with_name("runtime"))
    cluster.start_all_nodes()
    assert not get_upgrade_status(cluster)["is_finalized"]
    assert "upgrade status" in cluster.run_client_command("status").stdout
    check_recorded_trees(cluster, cluster.mount_node().path, "live")

    cluster.run_client_command("upgrade", "finalize")
    assert get_upgrade_status(cluster)["is_finalized"]
    cluster.run_client_command("upgrade", "finalize")
    cluster.wait_for_equal_digests()
    mounts = {name: cluster.mount_node(name).path for name in ["master-3", "slave-1", "cache-1"]}
    for root in mounts.values():
        check_recorded_trees(cluster, root, "live", *SNAPSHOTS)
    cluster.run_client_command("scrub")
    cluster.run_client_command("status", "--wait", "1min")
    for name in cluster.get_node_names():
        assert not re.search(" error |digest differs", cluster.get_log_path(name).read_text())

    cluster.kill_nodes(cluster.wait_for_sequencer())
    run_command("cp", "-a", SOURCE_TREE, mounts["master-3"] / "staging")
    (mounts["master-3"] / "staging").rename(mounts["master-3"] / "build")
    wait_until((mounts["cache-1"] / "build").exists, "the cache shows the build")
    run_command("diff", "-r", SOURCE_TREE, mounts["cache-1"] / "build")
    run_command("rm", "-r", mounts["master-3"] / "build")
    check_recorded_trees(cluster, mounts["master-3"], *SNAPSHOTS)


def test_released_chunks_refill_each_master_in_turn(golden_cluster: Cluster) -> None:
    cluster = golden_cluster
    cluster.start_all_nodes()
    cluster.run_client_command("upgrade", "finalize")
    for name in MASTERS:
        cluster.run_client_command("status", "--wait", "1min")
        cluster.stop_node(name)
        erase_disk(cluster, name)
        cluster.recover_nodes(name)
    check_recorded_trees(cluster, cluster.mount_node().path, "live", *SNAPSHOTS)


def test_copier_works_before_finalization(golden_cluster: Cluster, scratch_directory: Path) -> None:
    golden_cluster.start_all_nodes()
    root, source = golden_cluster.mount_node().path, scratch_directory / "source"
    source.mkdir()
    (source / "link").touch()
    (source / "large").hardlink_to(source / "link")
    for _ in range(2):  # The second round replaces the files of the first.
        for name, size in [("small", 10), ("large", 2_000_000)]:
            (source / name).write_bytes(os.urandom(size))
        golden_cluster.run_client_command("cp", f"{source}/.", "quorumfs:/copy")
        golden_cluster.run_client_command("clone", "/copy/.", "/clone")
        golden_cluster.run_client_command("cp", "quorumfs:/clone/.", scratch_directory / "fetched")
        for copy in [root / "copy", root / "clone", scratch_directory / "fetched"]:
            run_command("diff", "-r", source, copy)
            assert (copy / "link").samefile(copy / "large")


@select_release("0.1.0")
def test_pins_and_revocations_name_finalization_until_it_is_done(golden_cluster: Cluster) -> None:
    cluster = golden_cluster
    cluster.start_all_nodes()
    commands: list[list[str]] = [
        ["watch", "/", "--once"],
        ["credential", "revoke", "read-only", f"--dir={cluster.directory}"],
    ]
    for command in commands:
        assert "upgrade finalize" in cluster.run_client_command(*command, check=False).stderr
    changes = cluster.run_client_command("diff", SNAPSHOTS[0]).stdout

    cluster.run_client_command("upgrade", "finalize")
    for command in commands:
        cluster.run_client_command(*command)
    assert changes and cluster.run_client_command("diff", SNAPSHOTS[0]).stdout == changes


def test_finalize_waits_for_every_master(golden_cluster: Cluster) -> None:
    cluster = golden_cluster
    cluster.start_all_nodes()
    cluster.stop_node("master-2")
    result = cluster.run_client_command("upgrade", "finalize", check=False)
    assert result.returncode != 0 and "master-2 does not answer" in result.stderr
    assert not get_upgrade_status(cluster)["is_finalized"]


@select_release("0.1.0")
def test_only_the_deletions_of_sync_and_rm_need_finalization(
    golden_cluster: Cluster, scratch_directory: Path
) -> None:
    cluster = golden_cluster
    cluster.start_all_nodes()
    source = scratch_directory / "source"
    source.mkdir()
    (source / "file").write_text("contents")
    cluster.run_client_command("sync", source, "quorumfs:/in-place")
    cluster.run_client_command("sync", "--atomic", source, "quorumfs:/atomic")
    (source / "file").unlink()
    commands = [["sync", "--delete", str(source), "quorumfs:/in-place"], ["rm", "/atomic/file"]]
    for command in commands:
        result = cluster.run_client_command(*command, check=False)
        assert result.returncode == 1 and "upgrade finalize" in result.stderr

    cluster.run_client_command("upgrade", "finalize")
    for command in commands:
        cluster.run_client_command(*command)
    root = cluster.mount_node().path
    assert os.listdir(root / "in-place") == os.listdir(root / "atomic") == []


def test_new_cluster_needs_no_finalization(start_cluster: ClusterFactory) -> None:
    assert get_upgrade_status(start_cluster(masters=1, slaves=0, caches=0))["is_finalized"]


def test_released_backup_streams_restore(
    golden_cluster: Cluster, start_cluster: ClusterFactory
) -> None:
    standby = start_cluster(masters=1, slaves=0, caches=0)
    for name in SNAPSHOTS:
        stream_path = golden_cluster.directory.with_name(f"{name}.backup")
        standby.run_client_command("backup", "verify", "--file", stream_path)
        standby.run_client_command("backup", "receive", "--file", stream_path)
    golden_cluster.start_all_nodes()
    check_recorded_trees(golden_cluster, standby.mount_node().path, *SNAPSHOTS)


@pytest.mark.needs_release
@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
def test_release_refuses_an_upgraded_directory_untouched(
    golden_cluster: Cluster, version: str
) -> None:
    cluster, released_binary = golden_cluster, get_released_binary(version)
    cluster.start_all_nodes()
    cluster.run_client_command("upgrade", "finalize")
    cluster.stop_all_nodes()
    for name in [*MASTERS, "slave-1"]:
        directory = get_data_directory(cluster, name)
        hashes = hash_files(directory)
        config_path = directory.with_name("node.toml")
        result = run_command(released_binary, "serve", "--config", config_path, check=False)
        assert result.returncode != 0 and "unsupported tree format" in result.stderr
        assert hash_files(directory) == hashes
    cluster.start_all_nodes()
    check_recorded_trees(cluster, cluster.mount_node().path, "live")


@pytest.mark.needs_release
@select_release("0.1.0")
def test_mixed_cluster_refuses_to_connect_and_says_why(golden_cluster: Cluster) -> None:
    cluster, released_binary = golden_cluster, get_released_binary("0.1.0")
    # The data is from another boot, after which only all masters together can verify their disks.
    run_command(released_binary, "cluster", "up", "--dir", cluster.directory)
    for name in ("master-2", "master-3"):
        log_path = cluster.get_log_path(name)
        wait_until(lambda: "has caught up" in log_path.read_text(), f"{name} is verified")
    cluster.kill_nodes(*cluster.get_node_names())
    config_path = get_data_directory(cluster, "master-1").with_name("node.toml")
    with (
        cluster.get_log_path("master-1").open("w") as log,
        subprocess.Popen([released_binary, "serve", "--config", config_path], stderr=log) as node,
    ):
        try:
            cluster.recover_nodes("master-2", "master-3")
            status = cluster.get_statuses()["master-1"]
            assert status.state == "unreachable" and "version" in status.state_reason
            result = cluster.run_client_command("upgrade", "finalize", check=False)
            assert result.returncode != 0 and "master-1" in result.stderr
            result = run_command(
                released_binary, "status", "--config", cluster.config_path, check=False
            )
            assert "no common wire version" in result.stdout
        finally:
            node.terminate()
    cluster.start_all_nodes()
    cluster.run_client_command("upgrade", "finalize")
    check_recorded_trees(cluster, cluster.mount_node("master-1").path, "live")


@pytest.mark.slow
@select_release("0.1.0")
def test_lagging_mount_survives_inverted_directories_before_finalization(
    golden_cluster: Cluster,
) -> None:
    """No attribute shows these moves yet, so the mount takes each for the other's parent."""
    golden_cluster.start_all_nodes()
    writer, reader = golden_cluster.mount_node().path, golden_cluster.mount_node("cache-1").path

    def wait_for_reader() -> None:
        ThreadPoolExecutor().submit(os.getxattr, reader, "quorumfs.newest_txid").result(timeout=20)

    (writer / "outer/inner").mkdir(parents=True)
    wait_for_reader()
    with open_descriptor(reader / "outer/inner", os.O_RDONLY) as inner:
        for _ in range(10):
            (reader / "outer/inner").stat()
        (writer / "outer/inner").rename(writer / "inner")
        (writer / "outer").rename(writer / "inner/outer")
        wait_for_reader()
        for _ in range(10):
            os.access("outer", os.F_OK, dir_fd=inner)
        (writer / "inner/outer").touch()
        time.sleep(11)  # The next change then ends the hold of the unused directory.
        (writer / "inner/outer").touch()
        wait_for_reader()
