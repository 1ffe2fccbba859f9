"""`quorumfs sync` makes a directory equal to another, and transfers only what differs."""

import errno
import os
import random
import shutil
import stat
from pathlib import Path

import pytest

from copy_support import MIB, count_requests, describe_tree, run_as_user, run_sync
from harness import Cluster, ClusterFactory
from snapshot_support import change_tree, describe_file, walk_tree

pytestmark = pytest.mark.needs_root


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


@pytest.fixture
def source(scratch_directory: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch_directory / "cache"))
    (scratch_directory / "source").mkdir()
    return scratch_directory / "source"


def create_files(root: Path, directory_count: int, file_count: int, size: int = 2000) -> None:
    for directory_index in range(directory_count):
        directory = root / f"top-{directory_index % 2}/directory-{directory_index}"
        directory.mkdir(parents=True)
        for index in range(file_count):
            (directory / f"file-{index}").write_bytes(os.urandom(size))


def rewrite_in_place(path: Path) -> None:
    """Keeps the size and the modification time."""
    status = path.stat()
    with path.open("r+b") as file:
        file.seek(status.st_size - 8)
        file.write(os.urandom(8))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def describe_with_links(root: Path) -> dict[Path, object]:
    groups: dict[int, list[Path]] = {}
    files = sorted(walk_tree(root))
    for path, status in files:
        groups.setdefault(status.st_ino, []).append(path.relative_to(root))
    return {
        path.relative_to(root): describe_file(path, status)
        | {"links": groups[status.st_ino], "atime_ns": None}
        | ({"size": None} if stat.S_ISDIR(status.st_mode) else {})
        for path, status in files
    }


def change_local_tree(generator: random.Random, root: Path, change_count: int) -> None:
    for _ in range(change_count):
        try:
            change_tree(generator, root, 1)
        except OSError as error:
            assert error.errno == errno.ENOSPC  # ext4 refuses a large xattr.


@pytest.mark.parametrize("options", [["--delete"], ["--delete", "--atomic"]], ids=" ".join)
def test_random_changes_arrive_in_every_direction(
    cluster: Cluster, source: Path, options: list[str]
) -> None:
    generator = random.Random(options[-1])
    root, output_directory = cluster.mount_node().path, source.with_name("output")
    operands = [source, "quorumfs:/builds/in", "quorumfs:/builds/clone", output_directory]
    for _ in range(8):
        change_local_tree(generator, source, 40)
        for origin, destination in zip(operands, operands[1:]):
            run_sync(cluster, "--checksum", *options, str(origin), str(destination))
        expected_tree = describe_with_links(source)
        assert describe_with_links(root / "builds/in") == expected_tree
        assert describe_with_links(output_directory) == expected_tree
        change_local_tree(generator, output_directory, 5)
    assert sorted(os.listdir(root / "builds")) == ["clone", "in"]


@pytest.mark.parametrize("deletes", [False, True])
@pytest.mark.parametrize("is_in_cluster", [False, True])
def test_atomic_sync_keeps_what_a_sync_in_place_keeps(
    cluster: Cluster, source: Path, deletes: bool, is_in_cluster: bool
) -> None:
    root = cluster.mount_node().path if is_in_cluster else source.parent
    for version, paths in [
        ("old", ["both", "extra", "a/b/extra", "a/b/kept.o", "gone/extra", "gone/c/kept.o"]),
        ("new", ["both", "added", "a/b/added", "a/skipped.o"]),
    ]:
        for path in paths:
            (source / version / path).parent.mkdir(parents=True, exist_ok=True)
            (source / version / path).write_text(f"{version} {path}")
    run_sync(cluster, source, "quorumfs:/source")
    modes: dict[str, list[str]] = {"in-place": [], "atomic": ["--atomic"]}
    for name, mode in modes.items():
        destination = f"quorumfs:/{name}" if is_in_cluster else str(root / name)
        run_sync(cluster, "quorumfs:/source/old", destination)
        options = [*mode, "--checksum", "--exclude=*.o", *["--delete"] * deletes]
        totals = run_sync(cluster, *options, "quorumfs:/source/new", destination)
        assert totals["deleted_files"] == 3 * deletes
        files = [path for path in (root / name).rglob("*") if path.is_file()]
        expected_texts = {"new both", "new added", "new a/b/added"}
        expected_texts |= {"old a/b/kept.o", "old gone/c/kept.o"}
        if not deletes:
            expected_texts |= {"old extra", "old a/b/extra", "old gone/extra"}
        assert {path.read_text() for path in files} == expected_texts
        assert all(path.read_text()[4:] == str(path.relative_to(root / name)) for path in files)
        copy, original = (root / name / "a/b").stat(), (source / "new/a/b").stat()
        assert (copy.st_mode, copy.st_mtime_ns) == (original.st_mode, original.st_mtime_ns)


def test_small_file_takes_one_commit_and_an_unchanged_one_none(
    cluster: Cluster, source: Path
) -> None:
    create_files(source, 4, 250)
    for origin, destination, key in [
        (str(source), "quorumfs:/a", "copied_files"),
        ("quorumfs:/a", "quorumfs:/b", "cloned_files"),
    ]:
        with count_requests(cluster) as requests:
            assert run_sync(cluster, origin, destination)[key] == 1000
        assert 1000 <= requests["mutations"] < 1500  # Hedged requests count twice.
        with count_requests(cluster) as requests:
            totals = run_sync(cluster, "--delete", origin, destination)
        assert (totals["unchanged_files"], totals[key], totals["copied_bytes"]) == (1000, 0, 0)
        assert requests["mutations"] < 30 and requests["queries"] < 100


def test_checksum_finds_a_change_that_keeps_size_and_time(cluster: Cluster, source: Path) -> None:
    for name, size in [("inline", 100), ("small", 5000), ("large", 3 * MIB + 5), ("same", MIB)]:
        (source / name).write_bytes(os.urandom(size))
    (source / "sparse").touch()
    os.truncate(source / "sparse", 5 * MIB)
    output_directory = source.with_name("output")
    steps = [(str(source), "quorumfs:/t"), ("quorumfs:/t", str(output_directory))]
    for step in steps:
        run_sync(cluster, *step)
    for name in ["inline", "small", "large", "sparse"]:
        rewrite_in_place(source / name)
    os.utime(source / "same", (1, 1))
    for step in steps:
        totals = run_sync(cluster, "--checksum", *step)
        assert (totals["copied_files"], totals["unchanged_files"]) == (4, 1)
    assert describe_tree(output_directory) == describe_tree(source)


@pytest.mark.parametrize("writer", ["sync", "mount"])
def test_base_shares_equal_contents_whatever_their_times(
    cluster: Cluster, source: Path, writer: str
) -> None:
    create_files(source, 2, 10, 100_000)
    (source / "large").write_bytes(os.urandom(2 * MIB) + b"compressible" * 200_000)
    root = cluster.mount_node().path
    if writer == "sync":
        run_sync(cluster, "--base", "quorumfs:/absent", source, "quorumfs:/1")
    else:
        shutil.copytree(source, root / "1")
    old_tree = describe_tree(root / "1")
    for path in source.rglob("*"):
        if path.name == "file-0":
            rewrite_in_place(path)
        else:
            os.utime(path, (5, 5))
    totals = run_sync(cluster, "--base", "quorumfs:/1", source, "quorumfs:/2")
    assert (totals["copied_files"], totals["cloned_files"]) == (2, 19)
    assert totals["copied_bytes"] == 200_000
    assert describe_tree(root / "2") == describe_tree(source)
    assert describe_tree(root / "1") == old_tree


def test_repeated_fetch_skips_listings_and_repairs_the_local_copy(
    cluster: Cluster, source: Path
) -> None:
    create_files(source, 200, 2)
    root, copy = cluster.mount_node().path / "t", source.with_name("output")
    run_sync(cluster, source, "quorumfs:/t")
    cluster.run_client_command("snapshot", "create", "first")
    run_sync(cluster, "quorumfs:/t", copy)
    with count_requests(cluster) as requests:
        assert run_sync(cluster, "--delete", "quorumfs:/t", copy)["unchanged_files"] == 400
    assert requests["queries"] < 50

    (copy / "top-0/directory-0/file-0").write_text("edited")
    (copy / "top-0/directory-2/file-0").unlink()
    (copy / "top-0/directory-4/file-0").chmod(0o600)
    (copy / "top-0/directory-6/extra").touch()
    os.setxattr(copy / "top-0/directory-8/file-0", "user.extra", b"")
    shutil.rmtree(copy / "top-1/directory-1")
    with count_requests(cluster) as requests:
        run_sync(cluster, "--delete", "quorumfs:/t", copy)
    assert describe_tree(copy) == describe_tree(root) and requests["queries"] < 70

    (root / "top-0/directory-0/file-1").write_text("changed in the cluster")
    (root / "top-1/directory-3").rename(root / "top-1/moved")
    (root / "top-1/directory-5").rename(root / "top-1/directory-3")
    run_sync(cluster, "--delete", "quorumfs:/t", copy)
    assert describe_tree(copy) == describe_tree(root)
    run_sync(cluster, "--delete", "quorumfs:/t/.snapshots/first", copy)
    assert describe_tree(copy) == describe_tree(source)
    run_sync(cluster, "--delete", root / ".snapshots/first", "quorumfs:/t")
    assert describe_tree(root) == describe_tree(source)


@pytest.mark.parametrize("direction", ["in", "out"])
def test_excluded_files_are_neither_copied_nor_deleted(
    cluster: Cluster, source: Path, direction: str
) -> None:
    root = cluster.mount_node().path / "t"
    origin, copy = (source, root) if direction == "in" else (root, source)
    copied = ["keep", "a/top", "a/cache", "a/b/keep"]
    skipped = ["top", "a/x.o", "cache/file", "a/b/c/log"]
    protected, extra = ["old.o", "gone/deep/y.o"], ["old", "gone/deep/y", "empty/z"]
    for directory, names in [(origin, copied + skipped), (copy, protected + extra)]:
        for name in names:
            (directory / name).parent.mkdir(parents=True, exist_ok=True)
            (directory / name).write_text(name)
    operands = [str(source), "quorumfs:/t"][:: 1 if direction == "in" else -1]
    excludes = [f"--exclude={pattern}" for pattern in ["*.o", "/top", "cache/", "a/**/log"]]
    assert run_sync(cluster, *excludes, *operands)["deleted_files"] == 0
    assert run_sync(cluster, "--delete", *excludes, *operands)["deleted_files"] == len(extra)
    files = [str(path.relative_to(copy)) for path in copy.rglob("*") if path.is_file()]
    assert sorted(files) == sorted(copied + protected)
    assert not (copy / "empty").exists()


def test_directory_too_large_to_index(cluster: Cluster, source: Path) -> None:
    for index in range(17_000):
        (source / str(index)).touch()
    run_sync(cluster, source, "quorumfs:/t")
    (source / "7").rename(source / "new")
    totals = run_sync(cluster, "--delete", source, "quorumfs:/t")
    counts = [totals[key] for key in ["copied_files", "deleted_files", "unchanged_files"]]
    assert counts == [1, 1, 16_999]


@pytest.mark.parametrize("options", [["--delete"], ["--delete", "--atomic"]], ids=" ".join)
def test_user_updates_read_only_directories(
    cluster: Cluster, source: Path, options: list[str]
) -> None:
    home = source.with_name("home")
    for version in ["1", "2"]:
        tree = source / version
        for directory in [tree / "both", tree / version]:
            directory.mkdir(parents=True)
            (directory / version).write_text(version)
            directory.chmod(0o555)
        run_as_user(cluster, home, "sync", *options, tree, "quorumfs:/t")
        run_as_user(cluster, home, "sync", *options, "quorumfs:/t", "copy")
        assert describe_tree(home / "copy") == describe_tree(tree)
    assert not list(home.glob(".quorumfs-*"))
