"""Every command resolves cluster paths as the kernel does in a mount."""

import itertools
import json
import shutil
from pathlib import Path

import pytest

from copy_support import describe_tree, expect_failure
from harness import Cluster, ClusterFactory, run_command


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=0, caches=1)


def create_builds(root: Path) -> None:
    (root / "store/42/data").mkdir(parents=True)
    (root / "store/42/game.pak").write_text("game")
    (root / "store/notes").write_text("notes")
    (root / "builds").mkdir()
    for name, target in [
        ("latest", "../store/42"),
        ("chain", "latest/"),
        ("pak", "chain/game.pak"),
        ("pak-slash", "latest/game.pak/"),
        ("dangling", "absent"),
        ("loop", "loop"),
    ]:
        (root / "builds" / name).symlink_to(target)


def list_contents(root: Path) -> dict[Path, tuple[object, ...]]:
    """Omits the modification times, which differ for the directories that receive a copy."""
    return {path: (fields[0], *fields[2:]) for path, fields in describe_tree(root).items()}


def test_source_resolves_as_for_cp(cluster: Cluster, scratch_directory: Path) -> None:
    root = cluster.mount_node().path
    create_builds(root)
    cluster.run_client_command("snapshot", "create", "before")
    (root / "store/42/game.pak").write_text("patched")
    names = ["latest", "chain", "pak", "pak-slash", "dangling", "loop"]
    suffixes = ["", "/", "/.", "//game.pak", "/../notes", "/.snapshots/before/game.pak"]
    paths = [f"/builds/{name}{suffix}" for name, suffix in itertools.product(names, suffixes)]
    for index, path in enumerate([*paths, "/.snapshots/before/builds/latest/"]):
        expected, actual = scratch_directory / f"cp-{index}", scratch_directory / f"copy-{index}"
        expected.mkdir()
        actual.mkdir()
        status = run_command("cp", "-a", f"{root}{path}", expected, check=False).returncode
        result = cluster.run_client_command("cp", f"quorumfs:{path}", actual, check=False)
        assert (result.returncode, list_contents(actual)) == (status, list_contents(expected)), path


def test_destination_resolves_as_for_cp(cluster: Cluster, scratch_directory: Path) -> None:
    root, expected = cluster.mount_node().path / "tree", scratch_directory / "expected"
    source = scratch_directory / "file"
    create_builds(root)
    create_builds(expected)
    for path in ["latest", "chain/data/", "latest/new", "latest/../new", "pak", "dangling", "loop"]:
        source.write_text(path)
        status = run_command(
            "cp", "-a", source, f"{expected}/builds/{path}", check=False
        ).returncode
        arguments = ["cp", str(source), f"quorumfs:/tree/builds/{path}"]
        assert cluster.run_client_command(*arguments, check=False).returncode == status, path
        assert list_contents(root) == list_contents(expected), path


def test_absolute_target_starts_at_the_volume(cluster: Cluster, scratch_directory: Path) -> None:
    root = cluster.mount_node().path
    create_builds(root)
    (root / "builds/inside").symlink_to("/store/42")
    (root / "builds/outside").symlink_to("/mnt/elsewhere")
    cluster.run_client_command("cp", "quorumfs:/builds/inside/game.pak", scratch_directory)
    assert (scratch_directory / "game.pak").read_text() == "game"
    expect_failure(cluster, "/mnt/elsewhere", "cp", "quorumfs:/builds/outside/", scratch_directory)


def test_other_commands_follow_links(cluster: Cluster, scratch_directory: Path) -> None:
    def run(*arguments: str | Path) -> str:
        return cluster.run_client_command(*arguments).stdout

    root = cluster.mount_node().path
    create_builds(root)
    run("snapshot", "create", "before")
    (root / "store/42/data/added").touch()
    for path in ["/builds/latest", "/builds/chain/", "/builds/latest/data/.."]:
        assert "warmed: 2 files" in run("cache", "warm", path)
        assert json.loads(run("du", "--json", path))["directories"][0]["file_count"] == 2
    snapshot_usage = json.loads(run("du", "--json", "/builds/latest/.snapshots/before"))
    assert snapshot_usage["directories"][0]["file_count"] == 1

    run("quota", "set", "/builds/latest/", "--files", "7")
    assert json.loads(run("du", "--json", "/store/42"))["directories"][0]["max_file_count"] == 7
    assert "/store/42/data/added" in run("diff", "before", "--path", "/builds/latest/")
    assert "/store/42/game.pak" in run("watch", "/builds/latest/", "--since", "0", "--once")
    run("backup", "send", "before", "--file", scratch_directory / "stream")
    (root / "restored").symlink_to("store/new")
    run("backup", "receive", "/restored", "--name=copy", "--file", scratch_directory / "stream")
    assert (root / "store/new/store/notes").read_text() == "notes"

    expect_failure(cluster, "No such file", "diff", "before", "--path", "/misspelled")
    expect_failure(cluster, "read-only", "quota", "clear", "/store/.snapshots/before")
    assert "warmed: 1 file" in run("cache", "warm", "/builds/latest/.snapshots/before")
    shutil.rmtree(root / "store/42")
    assert "removed  /store/42/game.pak" in run("diff", "before", "--path", "/builds/latest/")
