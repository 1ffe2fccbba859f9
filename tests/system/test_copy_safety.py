"""`quorumfs cp` and `clone` never damage their source, or a file that they fail to replace."""

import os
import shutil
import signal
import stat
from pathlib import Path

import pytest

from copy_support import MIB, describe_tree, expect_failure, pause_command
from harness import Cluster, ClusterFactory, run_command

# Far more than the copier has in flight, so that a paused copy is far from finished.
LARGE_SIZE = 192 * MIB


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


def create_build(directory: Path) -> Path:
    (directory / "data").mkdir(parents=True)
    (directory / "game.pak").write_bytes(os.urandom(2 * MIB))
    (directory / "data/small").write_text("small")
    return directory


def test_copy_onto_the_source_is_refused(cluster: Cluster, scratch_directory: Path) -> None:
    root = cluster.mount_node().path
    build = create_build(root / "build")
    (build / "hard-link").hardlink_to(build / "game.pak")
    (build / "symlink").symlink_to("game.pak")
    (scratch_directory / "symlink").symlink_to(build / "game.pak")
    (build / "build").mkdir()
    (build / "build/game.pak").write_text("another")
    expected_tree = describe_tree(build)
    for source, destination, expected_message in [
        (build / "game.pak", "quorumfs:/build/game.pak", "same file"),
        ("quorumfs:/build/game.pak", build / "game.pak", "same file"),
        (build / "game.pak", "quorumfs:/build/hard-link", "same file"),
        (build / "game.pak", "quorumfs:/build/symlink", "same file"),
        (build / "symlink", "quorumfs:/build/game.pak", "same file"),
        (scratch_directory / "symlink", "quorumfs:/build/game.pak", "same file"),
        ("quorumfs:/build/symlink", "quorumfs:/build/game.pak", "same file"),
        ("quorumfs:/build/game.pak", scratch_directory / "symlink", "same file"),
        (build, "quorumfs:/", "same file"),
        ("quorumfs:/build", root, "same file"),
        (f"{build}/.", "quorumfs:/build", "into itself"),
        (build, "quorumfs:/build/data", "into itself"),
        ("quorumfs:/build", build / "data", "into itself"),
        ("quorumfs:/build/.", "quorumfs:/", "is the source"),
        (f"{build}/.", "quorumfs:/", "is the source"),
    ]:
        expect_failure(cluster, expected_message, "cp", str(source), str(destination))
        assert describe_tree(build) == expected_tree


@pytest.mark.needs_root
def test_overlap_through_a_bind_mount_is_refused(cluster: Cluster, scratch_directory: Path) -> None:
    build = create_build(cluster.mount_node().path / "build")
    mount_point = scratch_directory / "outer/bind"
    mount_point.mkdir(parents=True)
    run_command("mount", "--bind", build / "data", mount_point)
    try:
        expect_failure(cluster, "same file", "cp", mount_point / "small", "quorumfs:/build/data")
        expect_failure(cluster, "into itself", "cp", "quorumfs:/build", mount_point)
        expect_failure(cluster, "into itself", "cp", mount_point.parent, "quorumfs:/build/data")
    finally:
        run_command("umount", mount_point)
    assert (build / "data/small").read_text() == "small"
    assert not (build / "data/outer/bind/outer").exists()


def test_equal_inode_numbers_elsewhere_are_no_overlap(
    cluster: Cluster, start_cluster: ClusterFactory
) -> None:
    other_cluster = start_cluster(masters=1, slaves=0, caches=0)
    root, other_root = cluster.mount_node().path, other_cluster.mount_node().path
    (root / "file").write_text("old")
    (other_root / "file").write_text("new")
    assert (root / "file").stat().st_ino == (other_root / "file").stat().st_ino
    cluster.run_client_command("snapshot", "create", "before")
    cluster.run_client_command("cp", f"{other_root}/.", "quorumfs:/")
    assert (root / "file").read_text() == "new"
    cluster.run_client_command("cp", root / ".snapshots/before/file", "quorumfs:/file")
    assert (root / "file").read_text() == "old"


@pytest.mark.parametrize("size", [5000, 3 * MIB])
def test_quota_keeps_the_old_file(cluster: Cluster, scratch_directory: Path, size: int) -> None:
    root = cluster.mount_node().path
    (root / "limited").mkdir()
    old_contents = os.urandom(size - 1000)
    (root / "limited/file").write_bytes(old_contents)
    cluster.run_client_command("quota", "set", "/limited", "--size", size)
    local_path = scratch_directory / "file"
    for path in [local_path, root / "file"]:
        path.write_bytes(os.urandom(size + 1))
    for source, destination in [
        (str(local_path), "quorumfs:/limited/file"),
        (str(local_path), "quorumfs:/limited/new"),
        ("quorumfs:/file", "quorumfs:/limited/file"),
        ("quorumfs:/file", str(root / "limited/file")),
    ]:
        expect_failure(cluster, "quota", "cp", source, destination)
        assert os.listdir(root / "limited") == ["file"]
        assert (root / "limited/file").read_bytes() == old_contents

    os.truncate(local_path, size)  # The quota has no room for both files.
    cluster.run_client_command("cp", local_path, "quorumfs:/limited/file")
    assert (root / "limited/file").read_bytes() == local_path.read_bytes()


@pytest.mark.needs_root
def test_full_local_disk_keeps_the_old_file(cluster: Cluster, scratch_directory: Path) -> None:
    create_build(cluster.mount_node().path / "build")
    output_directory = scratch_directory / "output"
    output_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", output_directory)
    try:
        (output_directory / "game.pak").write_text("old")
        expect_failure(cluster, "No space", "cp", "quorumfs:/build/game.pak", output_directory)
        assert os.listdir(output_directory) == ["game.pak"]
        assert (output_directory / "game.pak").read_text() == "old"
    finally:
        run_command("umount", output_directory)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["int", "kill"])
@pytest.mark.parametrize("direction", ["in", "out"])
def test_signal_leaves_only_whole_files(
    cluster: Cluster, scratch_directory: Path, signal_number: int, direction: str
) -> None:
    local_directory, cluster_directory = scratch_directory / "tree", cluster.mount_node().path / "t"
    new_contents = b"n" * (LARGE_SIZE // 2)
    local_directory.mkdir()
    for name in ["added", "replaced"]:
        (local_directory / name).write_bytes(new_contents)
    if direction == "in":
        destination, io_counter = cluster_directory, "rchar"
        operands = [f"{local_directory}/.", "quorumfs:/t"]
    else:
        cluster.run_client_command("cp", local_directory, "quorumfs:/t")
        shutil.rmtree(local_directory)
        destination, io_counter = local_directory, "wchar"
        operands = ["quorumfs:/t/.", str(local_directory)]
    destination.mkdir()
    (destination / "replaced").write_bytes(b"old")

    with pause_command(cluster, io_counter, "cp", *operands) as process:
        process.send_signal(signal_number)
    assert process.returncode == -signal_number
    states = {b"old": "old", new_contents: "new"}
    files = {path.name: states.get(path.read_bytes(), "partial") for path in destination.iterdir()}
    assert files.pop("replaced") in ("old", "new")
    assert files in ({}, {"added": "new"})


@pytest.mark.parametrize("loses_master", [False, True])
def test_fetch_reads_one_transaction(
    cluster: Cluster, scratch_directory: Path, loses_master: bool
) -> None:
    source, copy = create_build(scratch_directory / "build"), scratch_directory / "copy"
    (source / "large").write_bytes(b"n" * LARGE_SIZE)
    cluster.run_client_command("cp", source, "quorumfs:/build")
    root = cluster.mount_node("master-2").path
    arguments = ["cp", "--node", "master-1", "quorumfs:/build", str(copy)]
    with pause_command(cluster, "wchar", *arguments) as process:
        (root / "build").rename(root / "trash")
        os.truncate(root / "trash/large", 0)
        shutil.rmtree(root / "trash")
        if loses_master:
            cluster.kill_nodes("master-1")
    assert process.returncode == 0
    assert describe_tree(copy) == describe_tree(source)


def test_local_file_that_changes_is_not_published(
    cluster: Cluster, scratch_directory: Path
) -> None:
    source, replacement = scratch_directory / "file", scratch_directory / "replacement"
    source.write_bytes(b"a" * LARGE_SIZE)
    replacement.write_bytes(b"b" * LARGE_SIZE)
    with pause_command(cluster, "rchar", "cp", source, "quorumfs:/file") as process:
        replacement.rename(source)
    assert process.returncode == 1
    assert os.listdir(cluster.mount_node().path) == []


def test_special_file_is_not_replaced(cluster: Cluster, scratch_directory: Path) -> None:
    create_build(cluster.mount_node().path / "build")
    fifo = scratch_directory / "fifo"
    os.mkfifo(fifo)
    expect_failure(cluster, "FIFO", "cp", "quorumfs:/build/game.pak", fifo)
    assert stat.S_ISFIFO(fifo.lstat().st_mode)


def test_interrupted_backup_keeps_the_file_behind_a_symbolic_link(
    cluster: Cluster, scratch_directory: Path
) -> None:
    (scratch_directory / "large").write_bytes(b"n" * LARGE_SIZE)
    cluster.run_client_command("cp", scratch_directory / "large", "quorumfs:/")
    cluster.run_client_command("snapshot", "create", "nightly")
    output_directory = scratch_directory / "backups"
    output_directory.mkdir()
    (output_directory / "stream").write_text("old")
    (output_directory / "latest").symlink_to("stream")
    arguments = ["backup", "send", "nightly", "--file", str(output_directory / "latest")]
    with pause_command(cluster, "wchar", *arguments) as process:
        process.kill()
    assert sorted(os.listdir(output_directory)) == ["latest", "stream"]
    assert (output_directory / "stream").read_bytes()[:100] == b"old"
    cluster.run_client_command(*arguments)
    assert (output_directory / "latest").is_symlink()
    cluster.run_client_command("backup", "verify", "--file", output_directory / "stream")
