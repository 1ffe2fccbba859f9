"""Bad input or an interruption never makes `quorumfs sync` destroy data."""

import os
import shutil
import signal
from pathlib import Path

import pytest

from copy_support import MIB, describe_tree, expect_failure, pause_command, run_as_user, run_sync
from harness import Cluster, ClusterFactory, run_command

pytestmark = pytest.mark.needs_root

# Far more than the copier has in flight, so that a paused copy is far from finished.
LARGE_SIZE = 192 * MIB


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=0)


@pytest.fixture(autouse=True)
def isolate_cache(scratch_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(scratch_directory / "cache"))


def create_tree(root: Path, *names: str) -> Path:
    for name in names:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(name)
    return root


def list_files(root: Path) -> list[str]:
    return sorted(str(path.relative_to(root)) for path in root.rglob("*") if path.is_file())


@pytest.mark.parametrize("option", ["--delete", "--atomic"])
def test_bad_operands_change_nothing(
    cluster: Cluster, scratch_directory: Path, option: str
) -> None:
    root = cluster.mount_node().path
    build = create_tree(root / "build", "file", "data/file")
    (root / "dangling").symlink_to("absent")
    expected_tree = describe_tree(root)
    for source, destination, expected_message in [
        (scratch_directory / "absent", "quorumfs:/build", "No such file"),
        ("quorumfs:/absent", build, "No such file"),
        (build / "file", "quorumfs:/build", "Not a directory"),
        (build / "data", "quorumfs:/build/file", "Not a directory"),
        (build, "quorumfs:/dangling", "dangling"),
        (build, "quorumfs:", "empty"),
        ("", "quorumfs:/build", "cannot access"),
        (build, "quorumfs:/build", "into itself"),
        (build, "quorumfs:/build/new/deeper", "into itself"),
        ("quorumfs:/build", build / "data", "into itself"),
        (build / "data", "quorumfs:/build", "lies in the destination"),
        ("quorumfs:/build/data", root, "lies in the destination"),
        ("quorumfs:/build/data", "quorumfs:/build", "lies in the destination"),
    ]:
        expect_failure(cluster, expected_message, "sync", option, str(source), str(destination))
        assert describe_tree(root) == expected_tree


@pytest.mark.parametrize("direction", ["in", "out"])
def test_symbolic_links_in_the_destination_are_not_followed(
    cluster: Cluster, scratch_directory: Path, direction: str
) -> None:
    local, remote = scratch_directory / "t", cluster.mount_node().path / "t"
    source, copy = (local, remote) if direction == "in" else (remote, local)
    create_tree(source, "directory/new", "file")
    outside = create_tree(copy.with_name("outside"), "precious")
    copy.mkdir()
    for name, target in [("directory", ""), ("extra", ""), ("file", "/precious")]:
        (copy / name).symlink_to(f"../outside{target}")
    expected_tree = describe_tree(outside)
    run_sync(cluster, "--delete", *[str(local), "quorumfs:/t"][:: 1 if source == local else -1])
    assert describe_tree(copy) == describe_tree(source)
    assert describe_tree(outside) == expected_tree


def test_other_links_of_an_updated_file_stay_as_they_are(
    cluster: Cluster, scratch_directory: Path
) -> None:
    source, copy = create_tree(cluster.mount_node().path / "t", "file"), scratch_directory / "copy"
    run_sync(cluster, "quorumfs:/t", copy)
    (scratch_directory / "backup").hardlink_to(copy / "file")
    (source / "file").chmod(0o600)
    run_sync(cluster, "quorumfs:/t", copy)
    assert describe_tree(copy) == describe_tree(source)
    assert (scratch_directory / "backup").stat().st_mode & 0o777 == 0o644


def test_only_delete_replaces_a_directory(cluster: Cluster, scratch_directory: Path) -> None:
    source = create_tree(scratch_directory / "t", "name")
    copy = create_tree(cluster.mount_node().path / "t", "name/file")
    expect_failure(cluster, "only --delete", "sync", source, "quorumfs:/t")
    assert list_files(copy) == ["name/file"]
    assert run_sync(cluster, "--delete", source, "quorumfs:/t")["deleted_files"] == 1
    assert list_files(copy) == ["name"]


@pytest.mark.parametrize("option", ["--delete", "--atomic"])
@pytest.mark.parametrize("unreadable_name", ["", "directory", "directory/new"])
def test_unreadable_source_deletes_nothing(
    cluster: Cluster, scratch_directory: Path, option: str, unreadable_name: str
) -> None:
    source = create_tree(scratch_directory / "t", "directory/old", "old")
    home, root = scratch_directory / "home", cluster.mount_node().path
    run_as_user(cluster, home, "sync", source, "quorumfs:/t")
    (source / "old").unlink()
    (source / "directory/old").rename(source / "directory/new")
    (source / unreadable_name).chmod(0o700)
    result = run_as_user(cluster, home, "sync", option, source, "quorumfs:/t", check=False)
    assert (result.returncode, "Permission denied" in result.stderr) == (1, True)
    assert list_files(root) == ["t/directory/old", "t/old"]
    assert (root / "t/directory").stat().st_mode & 0o777 == 0o755


@pytest.mark.parametrize("option", ["--delete", "--atomic"])
def test_source_that_is_emptied_meanwhile_deletes_nothing(
    cluster: Cluster, scratch_directory: Path, option: str
) -> None:
    source = create_tree(scratch_directory / "t", "directory/kept", "directory/old")
    run_sync(cluster, source, "quorumfs:/t")
    (source / "directory/old").unlink()
    (source / "directory/large").write_bytes(b"n" * LARGE_SIZE)
    with pause_command(cluster, "rchar", "sync", option, source, "quorumfs:/t") as process:
        (source / "directory/kept").unlink()
    assert process.returncode == 1
    assert {"kept", "old"} <= set(os.listdir(cluster.mount_node().path / "t/directory"))


@pytest.mark.parametrize("exclude", [[], ["--exclude=*.o"]])
def test_delete_enters_no_mount_point(
    cluster: Cluster, scratch_directory: Path, exclude: list[str]
) -> None:
    create_tree(cluster.mount_node().path / "t", "file")
    outside, copy = create_tree(scratch_directory / "outside", "precious"), scratch_directory / "t"
    (copy / "extra/mount").mkdir(parents=True)
    run_command("mount", "--bind", outside, copy / "extra/mount")
    try:
        expect_failure(cluster, "mount point", "sync", "--delete", *exclude, "quorumfs:/t", copy)
    finally:
        run_command("umount", copy / "extra/mount")
    assert list_files(outside) == ["precious"]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=["int", "kill"])
def test_interrupted_atomic_sync_keeps_the_old_tree_and_resumes(
    cluster: Cluster, scratch_directory: Path, signal_number: int
) -> None:
    root = cluster.mount_node().path
    old_tree = describe_tree(create_tree(root / "t", "old"))
    source = create_tree(scratch_directory / "t", "new")
    for index in range(LARGE_SIZE // MIB):
        (source / str(index)).write_bytes(b"n" * MIB)
    arguments = ["sync", "--atomic", "--delete", str(source), "quorumfs:/t"]
    with pause_command(cluster, "rchar", *arguments, min_count=80 * MIB) as process:
        process.send_signal(signal_number)
    assert describe_tree(root / "t") == old_tree
    totals = run_sync(cluster, *arguments[1:])
    assert (totals["cloned_files"] > 0, totals["deleted_files"]) == (True, 1)
    assert describe_tree(root / "t") == describe_tree(source)
    assert os.listdir(root) == ["t"]


def test_later_atomic_sync_supersedes_an_unfinished_one(
    cluster: Cluster, scratch_directory: Path
) -> None:
    first, second = (create_tree(scratch_directory / name, name) for name in ["first", "second"])
    (first / "large").write_bytes(b"n" * LARGE_SIZE)
    with pause_command(cluster, "rchar", "sync", "--atomic", first, "quorumfs:/t") as process:
        run_sync(cluster, "--atomic", second, "quorumfs:/t")
    assert process.returncode == 1
    assert list_files(cluster.mount_node().path) == ["t/second"]


def test_atomic_sync_beyond_a_quota_keeps_the_old_tree(
    cluster: Cluster, scratch_directory: Path
) -> None:
    root = create_tree(cluster.mount_node().path, "limited/t/old")
    source = create_tree(scratch_directory / "t", "a", "b", "c")
    cluster.run_client_command("quota", "set", "/limited", "--files", 3)
    expect_failure(cluster, "quota", "sync", "--atomic", source, "quorumfs:/limited/t")
    expect_failure(cluster, "would drop", "sync", "--atomic", source, "quorumfs:/limited")
    assert (list_files(root), os.listdir(root / "limited")) == (["limited/t/old"], ["t"])
    shutil.rmtree(root / "limited/t")
    run_sync(cluster, "--atomic", source, "quorumfs:/limited/t")
