"""Paths of any length do not break `diff`, `watch`, `backup` or `clone`."""

import contextlib
import json
import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import ClusterFactory

DEPTH = 270
NAME = "d" * 255


@contextlib.contextmanager
def enter_deep_directory(top_directory: Path, depth: int = DEPTH) -> Iterator[None]:
    """Creates the directories that are missing."""
    with contextlib.chdir(top_directory):
        for _ in range(depth):
            Path(NAME).mkdir(exist_ok=True)
            os.chdir(NAME)
        yield


def read_deep_files(top_directory: Path) -> dict[str, str]:
    with enter_deep_directory(top_directory):
        return {str(path): path.read_text() for path in Path().rglob("*") if path.is_file()}


@pytest.mark.needs_root
def test_path_above_64_kib(start_cluster: ClusterFactory, scratch_directory: Path) -> None:
    source, destination = (start_cluster(masters=1, slaves=0, caches=0) for _ in range(2))
    root, copy = source.mount_node().path, destination.mount_node().path

    def transfer_snapshot(name: str, base_name: str) -> None:
        stream = scratch_directory / "stream"
        source.run_client_command("snapshot", "create", name)
        source.run_client_command("backup", "send", name, "--base", base_name, "--file", stream)
        destination.run_client_command("backup", "receive", "--file", stream)
        assert read_deep_files(copy / "deep") == read_deep_files(root / "deep")

    for name in ["deep", "art"]:
        (root / name).mkdir()
    with enter_deep_directory(root / "deep"):
        Path("directory").mkdir()
        for name in ["edited", "moved", "removed", "directory/file"]:
            Path(name).write_text(name)
    transfer_snapshot("first", "")

    (root / "art/new").touch()
    with enter_deep_directory(root / "deep"):
        Path("edited").write_text("new contents")
        Path("directory").rename("renamed")
        Path("moved").rename("renamed/moved")
        Path("removed").unlink()
        Path("link").hardlink_to("renamed/file")
        inode = Path().stat().st_ino
    transfer_snapshot("second", "first")

    diff = ["diff", "first", "--json", "--path"]
    changes = json.loads(source.run_client_command(*diff, "/art").stdout)["changes"]
    assert {change["path"] for change in changes} == {"/art", "/art/new"}
    changes = json.loads(source.run_client_command(*diff, "/deep").stdout)["changes"]
    assert f"/deep{f'/{NAME}' * 15}//{inode}/edited" in {change["path"] for change in changes}
    assert "/art/new" in source.run_client_command("watch", "/art", "--since=0", "--once").stdout
    source.run_client_command("clone", "/deep", "/clone")
    assert read_deep_files(root / "clone") == read_deep_files(root / "deep")
