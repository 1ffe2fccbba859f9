"""On a writable lagging mount, no change reaches a directory through a name that it has lost."""

import contextlib
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, mark_known_bug, run_command
from harness.known_bug import check_behavior
from harness.network import NODES, RoutedCluster


def remove_through_descriptor(flags: int, directory: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        descriptor = os.open(directory, flags)
        try:
            os.unlink("file", dir_fd=descriptor)
        finally:
            os.close(descriptor)


def run_shell(command: str, directory: Path) -> None:
    run_command("sh", "-c", command, "sh", directory, check=False)


CHANGES: dict[str, Callable[[Path], None]] = {
    "rm": partial(run_shell, 'rm -rf "$1"'),
    "cp": partial(run_shell, 'cp /bin/sh "$1/"'),
    "chdir": partial(run_shell, 'cd "$1" && echo new > file'),
    "path_open": partial(remove_through_descriptor, os.O_PATH),
    "plain_open": partial(remove_through_descriptor, os.O_RDONLY),
}


def create_build(cluster: Cluster, node_name: str) -> tuple[Path, Path]:
    """Returns a strict mount, and a writable one of `node_name` that has read staging/bin/file."""
    strict = cluster.mount_node("master-1").path
    lagging = cluster.mount_node(node_name, "--writable").path
    (strict / "staging/bin").mkdir(parents=True)
    (strict / "staging/bin/file").write_text("old")
    cluster.run_client_command("wait", lagging)
    assert (lagging / "staging/bin/file").read_text() == "old"
    return strict, lagging


def isolate_from_masters(cluster: RoutedCluster, node_name: str) -> None:
    cluster.drop_packets((name, node_name) for name in NODES if name != node_name)


@pytest.mark.parametrize("change", CHANGES)
def test_old_name_does_not_reach_published_build(
    routed_cluster: RoutedCluster, change: str
) -> None:
    strict, lagging = create_build(routed_cluster, "cache-1")
    isolate_from_masters(routed_cluster, "cache-1")
    (strict / "staging").rename(strict / "42")
    CHANGES[change](lagging / "staging/bin")
    assert {path.name: path.read_text() for path in (strict / "42/bin").iterdir()} == {
        "file": "old"
    }


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_DIRECTORY], ids=["plain", "directory"])
def test_open_finds_the_new_directory_of_a_name(routed_cluster: RoutedCluster, flags: int) -> None:
    strict, lagging = create_build(routed_cluster, "cache-1")
    isolate_from_masters(routed_cluster, "cache-1")
    (strict / "staging").rename(strict / "42")
    (strict / "staging/bin").mkdir(parents=True)
    (strict / "staging/bin/file").write_text("new")
    remove_through_descriptor(flags, lagging / "staging/bin")
    assert [os.listdir(strict / name / "bin") for name in ("42", "staging")] == [["file"], []]


def test_directories_open_without_a_quorum(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, caches=0)
    _, lagging = create_build(cluster, "slave-1")
    cluster.kill_nodes("master-2", "master-3")
    directory = lagging / "staging/bin"
    assert os.listdir(directory) == ["file"]
    os.close(os.open(directory, os.O_RDONLY))
    assert run_command("cat", "file", cwd=directory).stdout == "old"


@mark_known_bug("directory_opened_during_outage", is_deterministic=True)
def test_directory_opened_during_an_outage_is_not_changed(routed_cluster: RoutedCluster) -> None:
    strict, lagging = create_build(routed_cluster, "slave-1")
    routed_cluster.isolate_nodes("slave-1", includes_clients=True)
    (strict / "staging").rename(strict / "42")
    descriptor = os.open(lagging / "staging/bin", os.O_DIRECTORY)
    routed_cluster.heal_network()
    with contextlib.suppress(OSError):
        os.unlink("file", dir_fd=descriptor)
    os.close(descriptor)
    check_behavior(os.listdir(strict / "42/bin") == ["file"], "42/bin/file was removed")
