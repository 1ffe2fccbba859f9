"""`quorumfs cp` and `quorumfs clone`."""

import concurrent.futures
import functools
import os
from pathlib import Path

import pytest

from copy_support import MIB, describe_tree
from harness import Cluster


@pytest.fixture
def source(scratch_directory: Path) -> Path:
    root = scratch_directory / "source"
    (root / "directory/empty").mkdir(parents=True)
    for size in [0, 1, 5000, MIB, 70 * MIB + 1]:
        (root / f"size-{size}").write_bytes(os.urandom(size))
    (root / os.fsdecode(b"\xff\n name")).write_bytes(b"text")
    for name in [".", "directory", "size-1"]:
        os.setxattr(root / name, "user.empty", b"")
        os.setxattr(root / name, "user.binary", os.urandom(100))
    (root / "size-1").chmod(0o4511)
    (root / "directory/hard-link").hardlink_to(root / "size-5000")
    (root / "dangling").symlink_to("../absent")
    os.mkfifo(root / "fifo")
    (root / "directory").chmod(0o750)
    return root


def test_round_trip_preserves_the_tree(cluster: Cluster, source: Path) -> None:
    copy = source.with_name("copy")
    cluster.run_client_command("cp", source, "quorumfs:/")
    cluster.run_client_command("cp", "quorumfs:/source", copy)
    assert describe_tree(copy) == describe_tree(source)

    (source / "size-5000").write_bytes(b"shorter")
    cluster.run_client_command("cp", f"{source}/.", "quorumfs:/source")
    cluster.run_client_command("cp", "quorumfs:/source/.", copy)
    assert describe_tree(copy) == describe_tree(source)


def test_holes_stay_holes(cluster: Cluster, scratch_directory: Path) -> None:
    source, copy = scratch_directory / "sparse", scratch_directory / "copy"
    with source.open("wb") as file:
        file.seek(1 << 39)
        file.write(b"data")
        file.truncate(1 << 40)
    cluster.run_client_command("cp", source, "quorumfs:/sparse")
    cluster.run_client_command("clone", "/sparse", "/clone")
    cluster.run_client_command("cp", "quorumfs:/clone", copy)
    assert copy.stat().st_size == 1 << 40
    assert copy.stat().st_blocks * 512 <= MIB
    with copy.open("rb") as file:
        assert os.pread(file.fileno(), 6, (1 << 39) - 1) == b"\0data\0"


def test_clone_restores_from_a_snapshot(cluster: Cluster, source: Path) -> None:
    cluster.run_client_command("cp", source, "quorumfs:/tree")
    cluster.run_client_command("snapshot", "create", "before")
    cluster.run_client_command("cp", source / "size-0", f"quorumfs:/tree/size-{MIB}")
    cluster.run_client_command("clone", "/tree/.snapshots/before/.", "/tree")
    cluster.run_client_command("clone", "/.snapshots/before/tree", "/second")
    for index, path in enumerate(["/tree", "/second", "/.snapshots/before/tree"]):
        copy = source.with_name(f"copy-{index}")
        cluster.run_client_command("cp", f"quorumfs:{path}", copy)
        assert describe_tree(copy) == describe_tree(source)


def test_time_after_the_year_2262_is_clamped(cluster: Cluster, scratch_directory: Path) -> None:
    max_seconds = (1 << 63) // 10**9 - 1
    original, copy = scratch_directory / "original", scratch_directory / "copy"
    original.touch()
    os.utime(original, (0, max_seconds + 10**9))
    result = cluster.run_client_command("cp", original, "quorumfs:/file", check=False)
    is_clamped = original.stat().st_mtime > max_seconds
    assert (result.returncode, "modification time" in result.stderr) == (is_clamped, is_clamped)
    cluster.run_client_command("cp", "quorumfs:/file", copy)
    assert copy.stat().st_mtime == min(original.stat().st_mtime, max_seconds)


def test_refusals_name_the_cause(cluster: Cluster, source: Path) -> None:
    cluster.run_client_command("cp", source / "directory", "quorumfs:/tree")
    for arguments, expected_message in [
        (["clone", "/tree", "/tree/empty"], "into itself"),
        (["clone", "/tree/hard-link", "/tree"], "same file"),
        (["clone", "/tree", "/"], "same file"),
        (["clone", "/absent", "/copy"], "No such file"),
        (["clone", "/tree", "/absent/copy"], "No such file"),
        (["clone", "/.snapshots/absent/tree", "/copy"], "no snapshot"),
        (["cp", str(source), str(source.with_name("copy"))], "quorumfs:/path"),
    ]:
        result = cluster.run_client_command(*arguments, check=False)
        assert result.returncode == 1
        assert expected_message in result.stderr


@pytest.mark.slow
def test_hole_after_many_extents_stays_a_hole(cluster: Cluster, scratch_directory: Path) -> None:
    extent_count, copy = 8300, scratch_directory / "copy"
    with (cluster.mount_node().path / "file").open("wb", buffering=0) as file:
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            offsets = range(0, extent_count * 4096, 4096)
            list(pool.map(functools.partial(os.pwrite, file.fileno(), b"x" * 4096), offsets))
        file.truncate(256 * MIB)
        assert file.seek(0, os.SEEK_HOLE) == extent_count * 4096
    cluster.run_client_command("cp", "quorumfs:/file", copy)
    assert copy.stat().st_size == 256 * MIB
    assert copy.stat().st_blocks * 512 <= 40 * MIB
