"""Small real disks that are filled with files and snapshots always get back to empty."""

import concurrent.futures
import errno
import itertools
import json
import os
import random
import subprocess
from collections.abc import Callable, Iterable
from pathlib import Path

import pytest

from harness import BINARY, Cluster, ClusterFactory, wait_until
from harness.disk import get_allocated_bytes, move_to_loop_disks

MIB = 2**20
DISK_SIZE = 128 * MIB
MAX_EMPTY_DISK_SIZE = 16 * MIB  # The log, and the free pages that a tree keeps.
THREAD_COUNT = 16
ROUND_COUNT = 3


def run_in_threads(function: Callable[[Path], object], paths: Iterable[Path]) -> None:
    with concurrent.futures.ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(function, paths))


def fill_volume(directory: Path, generator: random.Random) -> None:
    """Long names and inline data make the tree a large part of the disk."""
    large_probability = generator.choice([0.002, 0.02])

    def fill_subdirectory(subdirectory: Path) -> None:
        try:
            subdirectory.mkdir(parents=True)
            for index in itertools.count():
                max_size = MIB if generator.random() < large_probability else 1500
                data = os.urandom(generator.randrange(max_size))
                (subdirectory / f"{index:x>200}").write_bytes(data)
        except OSError as error:
            assert error.errno == errno.ENOSPC

    run_in_threads(fill_subdirectory, [directory / str(index) for index in range(THREAD_COUNT)])


def shuffle_files(root: Path, generator: random.Random) -> list[Path]:
    paths = sorted(root.glob("*/*/*"))
    generator.shuffle(paths)
    return paths


def create_snapshot(cluster: Cluster, name: str) -> list[str]:
    result = cluster.run_client_command("snapshot", "create", name, check=False)
    assert result.returncode == 0 or "No space left" in result.stderr
    return [name] if result.returncode == 0 else []


@pytest.mark.slow
@pytest.mark.needs_root
@pytest.mark.parametrize("seed", [1, 2])
def test_full_disks_get_back_to_empty(start_cluster: ClusterFactory, seed: int) -> None:
    generator = random.Random(seed)
    cluster = start_cluster(masters=3, slaves=0, caches=0, log_size="4MiB")
    with move_to_loop_disks(cluster, DISK_SIZE) as disks:
        root = cluster.mount_node().path
        snapshots = []
        for index in range(ROUND_COUNT):
            fill_volume(root / str(index), generator)
            snapshots += create_snapshot(cluster, f"full-{index}")
            paths = shuffle_files(root, generator)
            run_in_threads(lambda path: path.chmod(0o600), paths[: len(paths) // 4])
            snapshots += create_snapshot(cluster, f"changed-{index}")
            run_in_threads(Path.unlink, paths[: generator.randrange(len(paths) // 2)])
        assert snapshots

        run_in_threads(Path.unlink, shuffle_files(root, generator))
        for name in snapshots:
            cluster.run_client_command("snapshot", "delete", name)
        wait_until(
            lambda: all(
                get_allocated_bytes(disk.path) <= MAX_EMPTY_DISK_SIZE for disk in disks.values()
            ),
            "the disks are empty",
            timeout=180,
        )
        (root / "new").write_bytes(os.urandom(DISK_SIZE // 4))
        cluster.run_client_command("scrub")


@pytest.mark.needs_root
def test_watch_waits_while_the_reserve_is_in_use(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0, log_size="4MiB")
    command = [str(BINARY), "watch", "/", "--interval=100ms", f"--config={cluster.config_path}"]
    with move_to_loop_disks(cluster, DISK_SIZE) as disks:
        root = cluster.mount_node().path
        (root / "file").touch()
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as watch:
            assert watch.stdout and watch.stderr
            try:
                assert json.loads(watch.stdout.readline())["event"] == "cursor"
                filler = disks["master-1"].path / "filler"
                status = os.statvfs(filler.parent)
                filler.write_bytes(bytes(status.f_bavail * status.f_frsize - MIB))
                names = map(str, itertools.count())
                wait_until(lambda: not create_snapshot(cluster, next(names)), "the reserve is used")
                (root / "file").unlink()
                assert b"waiting for space" in watch.stderr.readline()
                filler.unlink()
                event = next(each for each in map(json.loads, watch.stdout) if "path" in each)
                assert event["path"] in ("/", "/file")
            finally:
                watch.kill()
