"""`--dry-run` prints what `sync` and `rm` would change, and changes nothing."""

import shutil
from pathlib import Path

import pytest

from copy_support import describe_tree, run_sync
from harness import Cluster, ClusterFactory

pytestmark = pytest.mark.needs_root


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=1, slaves=0, caches=0)


def create_files(root: Path, *paths: str) -> None:
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(path)


@pytest.mark.parametrize("direction", ["publish", "fetch"])
def test_sync(cluster: Cluster, scratch_directory: Path, direction: str) -> None:
    source, local, root = scratch_directory / "source", scratch_directory / "copy", "quorumfs:/tree"
    create_files(source, "kept", "changed", "mode", "old/a/b", "mixed/a", "mixed/b.o", "x", "y/z")
    run_sync(cluster, source, root)
    run_sync(cluster, root, local)
    for name in ["old", "mixed", "y"]:
        shutil.rmtree(source / name)
    (source / "x").unlink()
    create_files(source, "new/a/b", "x/file", "y")
    (source / "new/link").hardlink_to(source / "new/a/b")
    (source / "changed").write_text("new contents")
    (source / "mode").chmod(0o600)
    if direction == "publish":
        operands, prefix, copy = [str(source), root], "/tree", cluster.mount_node().path / "tree"
    else:
        run_sync(cluster, "--delete", source, root)
        operands, prefix, copy = [root, str(local)], str(local), local
    before = describe_tree(copy)
    options: list[str] = ["--delete", "--exclude", "*.o", *operands]

    for extra_options in [("--checksum",), ("--atomic",)]:
        output = cluster.run_client_command("sync", "--dry-run", *extra_options, *options).stdout
        *lines, summary = output.replace(prefix, "").splitlines()
        assert sorted(lines) == [
            *(f"copy /{path}" for path in ["changed", "new/a/b", "new/link", "x/file", "y"]),
            *(f"create /{path}/" for path in ["new", "new/a", "x"]),
            *(f"delete /{path}" for path in ["mixed/a", "old/", "old/a/", "old/a/b", "x"]),
            "delete /y/",
            "delete /y/z",
            "update /",
            "update /mode",
        ]
        assert summary.startswith("Would copy 5 files") and summary.endswith(
            "2 unchanged, 4 deleted"
        )
        assert describe_tree(copy) == before

    totals = run_sync(cluster, *options)
    assert (totals["unchanged_files"], totals["deleted_files"]) == (2, 4)
    assert len(cluster.run_client_command("sync", "--dry-run", *options).stdout.splitlines()) == 1


def test_sync_to_missing_directory_and_removal(cluster: Cluster, scratch_directory: Path) -> None:
    source = scratch_directory / "source"
    create_files(source, "a/b")
    output = cluster.run_client_command("sync", "--dry-run", source, "quorumfs:/x/y").stdout
    expected_lines = ["create /x/", "create /x/y/", "create /x/y/a/", "copy /x/y/a/b"]
    assert output.splitlines()[:-1] == expected_lines
    assert cluster.run_client_command("ls").stdout == ""

    run_sync(cluster, source, "quorumfs:/x/y")
    *lines, summary = cluster.run_client_command("rm", "-r", "--dry-run", "/x").stdout.splitlines()
    assert lines == ["delete /x/y/a/b", "delete /x/y/a/", "delete /x/y/", "delete /x/"]
    assert summary.startswith("Would remove 1 files and 3 directories")
    assert cluster.run_client_command("ls", "/x/y/a").stdout == "b\n"
