"""Case-insensitive directories through mounts, commands, backups and an upgrade."""

import concurrent.futures
import errno
import json
import os
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, run_command, wait_until
from harness.release import use_release
from mount_support import expect_errno

pytestmark = pytest.mark.needs_root


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    new_cluster = start_cluster(masters=3, slaves=0, caches=1)
    new_cluster.run_client_command("mkdir", "--case-insensitive", "/top")
    return new_cluster


def has_flag(path: Path) -> bool:
    return "F" in run_command("lsattr", "-d", path).stdout.split()[0]


def describe_tree(root: Path) -> dict[str, str | bool]:
    """Returns the text of each file, and whether each directory is case-insensitive."""
    return {
        str(path.relative_to(root)): has_flag(path) if path.is_dir() else path.read_text()
        for path in root.rglob("*")
    }


def write_files(root: Path, files: dict[str, str]) -> Path:
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text)
    return root


@pytest.mark.parametrize(
    "options",
    [
        ["master-1"],
        ["cache-1", "--strict"],
        ["cache-1", "--writable"],
        ["master-1", "--writeback-metadata"],
    ],
    ids=["master", "windows", "lagging", "staging"],
)
def test_mount_finds_and_renames_any_spelling(cluster: Cluster, options: list[str]) -> None:
    top = cluster.mount_node(*options).path / "top"
    wait_until(top.exists, "the mount shows the directory")
    for _ in range(100):  # In another directory, the kernel would now keep the absence.
        assert not (top / "TEXTURES").exists()
    write_files(top, {"Textures/Décor.png": "old", "textures/DÉCOR.PNG": "new", "file": "text"})
    with expect_errno(errno.EEXIST):
        (top / "TEXTURES").mkdir()
    (top / "link").hardlink_to(top / "FILE")

    run_command("mv", "textures", "TEXTURES", cwd=top)
    run_command("mv", top / "textures/décor.png", top / "Textures/décor.PNG")
    os.rename(top / "file", top / "File")
    (top / "link").stat()
    os.rename(top / "LINK", top / "Other")  # The last lookup was of another spelling.
    run_command("sync", top, top / "textures")  # Commits the staged changes.
    expected = {"TEXTURES": True, "TEXTURES/décor.PNG": "new", "File": "text", "Other": "text"}
    assert describe_tree(top) == describe_tree(cluster.mount_node().path / "top") == expected

    (top / "textures/DÉCOR.png").unlink()
    (top / "tExTuReS").rmdir()
    assert not (top / "TEXTURES").exists()


def test_chattr_changes_only_an_empty_directory(cluster: Cluster) -> None:
    root = write_files(cluster.mount_node().path, {"full/file": ""})
    assert "not empty" in run_command("chattr", "+F", root / "full", check=False).stderr
    assert "not supported" in run_command("chattr", "+i", root / "full", check=False).stderr
    (root / "empty").mkdir()
    run_command("chattr", "+F", root / "empty")
    run_command("chattr", "-F", root / "top")
    write_files(root, {"empty/a": "1", "empty/A": "2", "top/a": "3", "top/A": "4"})
    assert describe_tree(root / "empty") == {"a": "2"}
    assert describe_tree(root / "top") == {"a": "3", "A": "4"}
    entries = json.loads(cluster.run_client_command("ls", "--json").stdout)["entries"]
    assert [entry["name"] for entry in entries if entry["is_case_insensitive"]] == ["empty"]
    result = cluster.run_client_command("mkdir", "-p", "--case-insensitive", "/top", check=False)
    assert result.returncode == 1 and "case-sensitive" in result.stderr


def test_other_mounts_keep_no_spelling_after_a_change(cluster: Cluster) -> None:
    top = write_files(cluster.mount_node("master-1").path / "top", {"Maps/Level": "text"})
    readers = [cluster.mount_node(name).path / "top" for name in ("master-2", "cache-1")]

    def list_existing(paths: list[str]) -> list[bool]:
        for reader in readers:
            run_command("getfattr", "--name=quorumfs.newest_txid", reader)
        return [(reader / path).exists() for reader in readers for path in paths * 50]

    old_paths, new_paths = ["Maps/Level", "MAPS/level", "maps/LEVEL"], ["Maps/Next", "MAPS/next"]
    assert all(list_existing(old_paths)) and not any(list_existing(new_paths))
    os.rename(top / "maps/level", top / "maps/NEXT")
    assert not any(list_existing(old_paths)) and all(list_existing(new_paths))
    os.rename(top / "maps", top / "Other")
    assert not any(list_existing(new_paths))


@pytest.mark.parametrize("node", ["master-1", "cache-1"])
def test_threads_use_different_spellings_of_a_directory_at_once(
    cluster: Cluster, node: str
) -> None:
    write_files(cluster.mount_node("master-2").path / "top", {"Maps/Inner/Level": "text"})
    top = cluster.mount_node(node).path / "top"
    wait_until((top / "Maps/Inner/Level").exists, "the mount shows the file")

    def read_file(path: str) -> set[str]:
        return {(top / path).read_text() for _ in range(200)}

    paths = ["Maps/Inner/Level", "MAPS/INNER/LEVEL", "maps/inner/level", "Maps/INNER/level"]
    with concurrent.futures.ThreadPoolExecutor(len(paths)) as executor:
        assert list(executor.map(read_file, paths)) == [{"text"}] * len(paths)


@pytest.mark.parametrize("options", [[], ["--atomic"]], ids=["in_place", "atomic"])
@pytest.mark.parametrize("uses_mount", [False, True], ids=["cluster", "mount"])
def test_sync_follows_the_spelling_of_its_source_and_refuses_twins(
    cluster: Cluster, scratch_directory: Path, options: list[str], uses_mount: bool
) -> None:
    top = cluster.mount_node().path / "top"
    source = top.with_name("source") if uses_mount else scratch_directory / "source"
    command = ["sync", "--delete", *options]
    command += ["quorumfs:/source", str(top)] if uses_mount else [str(source), "quorumfs:/top"]
    write_files(top, {"maps/level": "old", "maps/extra": "", "same": "text"})
    write_files(source, {"Maps/LEVEL": "new!", "Same": "text"})
    cluster.run_client_command(*command)
    assert describe_tree(top) == {"Maps": True, "Maps/LEVEL": "new!", "Same": "text"}
    assert has_flag(top)

    write_files(source, {"Maps/level": "twin"})
    result = cluster.run_client_command(*command, check=False)
    assert result.returncode == 1 and "differs only in letter case" in result.stderr


def test_clones_diffs_and_backups_keep_the_flags(
    cluster: Cluster, start_cluster: ClusterFactory
) -> None:
    standby = start_cluster(masters=1, slaves=0, caches=0)
    standby.run_client_command("mkdir", "--case-insensitive", "/restored")
    root, restored = cluster.mount_node().path, standby.mount_node().path / "restored"
    (root / "top/exact").mkdir()
    run_command("chattr", "-F", root / "top/exact")
    write_files(
        root, {"top/Maps/level": "1", "top/exact/a": "2", "top/exact/A": "3", "late/X": "4"}
    )

    def transfer_snapshot(name: str, base_name: str) -> None:
        path = cluster.directory / "stream"
        cluster.run_client_command("snapshot", "create", name)
        cluster.run_client_command("backup", "send", name, "--base", base_name, "--file", path)
        standby.run_client_command("backup", "receive", "--file", path, "/restored")
        assert describe_tree(restored) == describe_tree(root)
        path.unlink()

    transfer_snapshot("first", "")
    os.rename(root / "top/maps/level", root / "top/maps/LEVEL")
    os.rename(root / "late/X", root / "X")
    run_command("chattr", "+F", root / "late")
    os.rename(root / "X", root / "late/X")
    transfer_snapshot("second", "first")
    assert (restored / "late/x").read_text() == "4"
    changes = cluster.run_client_command("diff", "first", "second", "--path", "/top/MAPS").stdout
    assert "/top/Maps/LEVEL" in changes

    cluster.run_client_command("clone", "/.snapshots/first/top", "/clone")
    assert describe_tree(root / "clone") == describe_tree(root / ".snapshots/first/top")
    assert (root / "clone/MAPS/LEVEL").read_text() == "1"
    cluster.run_client_command("cp", root / "top/.snapshots/first", "quorumfs:/copy")
    assert describe_tree(root / "copy") == describe_tree(root / "clone")


@pytest.mark.needs_release
def test_upgraded_cluster_refuses_old_mounts_only_those_directories(
    start_cluster: ClusterFactory,
) -> None:
    command = ["mkdir", "--case-insensitive", "/top"]
    with use_release("0.3.0"):
        cluster = start_cluster(masters=3, slaves=0, caches=1)
        old_roots = [cluster.mount_node(name, "--hard").path for name in ("master-1", "cache-1")]
    write_files(old_roots[0], {"old/File": "text"})
    (old_roots[0] / "late").mkdir()
    assert "older release" in cluster.run_client_command(*command, check=False).stderr
    for name in cluster.get_node_names():
        cluster.stop_node(name)
        cluster.recover_nodes(name)
    assert "upgrade finalize" in cluster.run_client_command(*command, check=False).stderr
    cluster.run_client_command("upgrade", "finalize")
    cluster.run_client_command(*command)

    for old_root in old_roots:  # They now cache that the directory is empty.
        run_command("getfattr", "--name=quorumfs.newest_txid", old_root)
        for _ in range(50):
            assert not os.listdir(old_root / "late") and not (old_root / "late/file").exists()
    root = cluster.mount_node().path
    run_command("chattr", "+F", root / "late")
    write_files(root, {"top/File": "text", "late/File": "text"})
    assert (root / "top/FILE").exists() and not (root / "old/FILE").exists()
    for old_root in old_roots:
        run_command("getfattr", "--name=quorumfs.newest_txid", old_root)
        assert sorted(path.name for path in old_root.iterdir() if path.is_dir()) == [
            "late",
            "old",
            "top",
        ]
        assert (old_root / "old/File").read_text() == "text"
        for name in ("top", "late"):
            with expect_errno(errno.EACCES):
                os.listdir(old_root / name)
            with expect_errno(errno.EACCES):
                (old_root / name / "file").stat()
    cluster.run_client_command("scrub")


@pytest.mark.parametrize("options", [[], ["--atomic"]], ids=["in_place", "atomic"])
def test_sync_deletes_no_spelling_of_an_excluded_path(
    cluster: Cluster, scratch_directory: Path, options: list[str]
) -> None:
    top = write_files(cluster.mount_node().path / "top", {"Config/user.ini": "a", "Config/x": ""})
    source = write_files(scratch_directory / "source", {"config/default.ini": "b"})
    command = ["sync", "--delete", "--exclude", "/Config/user.ini", *options]
    for _ in range(2):  # The first run changes the directory's spelling.
        cluster.run_client_command(*command, source, "quorumfs:/top")
        assert describe_tree(top) == {
            "config": True,
            "config/user.ini": "a",
            "config/default.ini": "b",
        }
