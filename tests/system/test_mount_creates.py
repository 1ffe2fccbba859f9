"""Threads that create files in one directory."""

import contextlib
import errno
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import pytest

from harness import Cluster
from mount_support import open_descriptor

T = TypeVar("T")

THREAD_COUNT = 8
NAME_COUNT = 12  # For each thread.
EXCLUSIVE_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_EXCL


@pytest.fixture(params=["strict", "lagging"])
def roots(cluster: Cluster, request: pytest.FixtureRequest) -> tuple[Path, Path]:
    """The mount under test, and a strict one."""
    options = ("master-2",) if request.param == "strict" else ("cache-1", "--writable")
    return (
        cluster.mount_node(*options).path,
        cluster.mount_node("master-1").path,
    )


def run_threads(function: Callable[[Path, str], T], directories: Sequence[Path]) -> list[T]:
    """Calls `function` with each name in all `directories` at once, on several threads."""

    def visit_names(thread_index: int, directory: Path, barrier: threading.Barrier) -> list[T]:
        results = []
        try:
            for index in range(NAME_COUNT):
                barrier.wait()
                results.append(function(directory, f"{thread_index}-{index}"))
        except threading.BrokenBarrierError:
            pass  # The thread that has failed reports the cause.
        except BaseException:
            barrier.abort()
            raise
        return results

    barriers = [threading.Barrier(len(directories)) for _ in range(THREAD_COUNT)]
    with ThreadPoolExecutor(THREAD_COUNT * len(directories)) as pool:
        futures = [
            pool.submit(visit_names, index, directory, barrier)
            for index, barrier in enumerate(barriers)
            for directory in directories
        ]
        return [result for future in futures for result in future.result()]


def create_directory(roots: tuple[Path, Path], name: str) -> tuple[Path, Path]:
    (roots[0] / name).mkdir()
    return roots[0] / name, roots[1] / name


def test_file_exists_everywhere_when_its_open_returns(roots: tuple[Path, Path]) -> None:
    local, remote = create_directory(roots, "directory")

    def create_file(directory: Path, name: str) -> int:
        with open_descriptor(directory / name, os.O_RDWR | os.O_CREAT) as descriptor:
            inode = (remote / name).stat().st_ino
            assert os.fstat(descriptor).st_ino == inode
            os.write(descriptor, name.encode())
            assert (remote / name).read_text() == name
            assert os.fstat(descriptor).st_size == len(name)
            return inode

    inodes = run_threads(create_file, [local])
    assert len(set(inodes)) == len(os.listdir(local)) == THREAD_COUNT * NAME_COUNT


def test_one_exclusive_create_of_each_name_succeeds(roots: tuple[Path, Path]) -> None:
    local, remote = create_directory(roots, "directory")

    def try_to_create(directory: Path, name: str) -> str | None:
        try:
            os.close(os.open(directory / name, EXCLUSIVE_FLAGS))
        except FileExistsError:
            assert (directory / name).exists()
            return None
        return name

    created_names = filter(None, run_threads(try_to_create, [local, local, remote]))
    assert sorted(created_names) == sorted(os.listdir(remote))


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY, os.O_RDWR | os.O_TRUNC])
def test_racing_opens_share_one_file(roots: tuple[Path, Path], flags: int) -> None:
    local, remote = create_directory(roots, "directory")

    # No thread looks the name up in the other mount, whose kernel would drop an entry in creation.
    def write_byte(directory: Path, name: str) -> tuple[str, int]:
        with open_descriptor(directory / name, flags | os.O_CREAT) as descriptor:
            os.pwrite(descriptor, b"x", 0 if directory == local else 1)
            assert os.fstat(descriptor).st_ino == (directory / name).stat().st_ino
            assert os.readlink(f"/proc/self/fd/{descriptor}") == str(directory / name)
            return name, os.fstat(descriptor).st_ino

    for name, inode in run_threads(write_byte, [local, remote]):
        assert inode == (remote / name).stat().st_ino
    expected_contents = {b"xx", b"x", b"\0x"} if flags & os.O_TRUNC else {b"xx"}
    os.utime(local)  # It advances a lagging view.
    for path in remote.iterdir():
        assert path.read_bytes() in expected_contents
        assert (local / path.name).read_bytes() == path.read_bytes()


def test_refused_create_fails_its_open_and_leaves_no_file(
    cluster: Cluster, roots: tuple[Path, Path]
) -> None:
    local, remote = create_directory(roots, "directory")
    cluster.run_client_command("quota", "set", "/directory", "--files", 40)

    def try_to_create(directory: Path, name: str) -> str | None:
        try:
            os.close(os.open(directory / name, EXCLUSIVE_FLAGS))
        except OSError as error:
            assert error.errno == errno.EDQUOT
            assert not (directory / name).exists()
            return None
        return name

    created_names = sorted(filter(None, run_threads(try_to_create, [local])))
    assert created_names == sorted(os.listdir(remote)) == sorted(os.listdir(local))
    assert len(created_names) < THREAD_COUNT * NAME_COUNT


def test_creates_that_succeed_outlive_a_killed_daemon(
    cluster: Cluster, roots: tuple[Path, Path]
) -> None:
    local, remote = create_directory(roots, "directory")

    def try_to_create(directory: Path, name: str) -> str | None:
        if name == f"0-{NAME_COUNT // 2}":
            cluster.mounts[0].kill_daemon()
        try:
            descriptor = os.open(directory / name, EXCLUSIVE_FLAGS)
        except OSError as error:
            assert error.errno == errno.EIO
            return None
        with contextlib.suppress(OSError):  # The handle may be the dead daemon's.
            os.close(descriptor)
        return name

    created_names = set(filter(None, run_threads(try_to_create, [local])))
    assert len(created_names) >= THREAD_COUNT * (NAME_COUNT - 1)
    assert created_names <= set(os.listdir(remote))
