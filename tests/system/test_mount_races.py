"""Conflicting calls from mounts of different masters."""

import contextlib
import errno
import functools
import multiprocessing
import os
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import REPOSITORY_ROOT, Cluster, run_command
from mount_support import mount_two_masters, open_descriptor, run_in_processes

BARRIER_TIMEOUT = 60


@contextlib.contextmanager
def allow_errno(*allowed_errnos: int) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in allowed_errnos:
            raise


def make_version(index: int) -> bytes:
    """Returns contents that their first byte determines, of up to 255 kB."""
    value = index % 256
    return bytes([value]) + random.Random(value).randbytes(value * 1000)


@pytest.mark.slow
@pytest.mark.fsync_bound
def test_crossing_renames_never_make_a_cycle(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    round_names = [str(index) for index in range(1000)]
    barrier = multiprocessing.Barrier(2, timeout=BARRIER_TIMEOUT)

    def move_directory(root: Path, child: str, destination: str) -> None:
        for name in round_names:
            (root / name / child).mkdir(parents=True)
            barrier.wait()
            with allow_errno(errno.ENOENT, errno.EINVAL):
                (root / name / child).parent.rename(root / name / destination)

    run_in_processes(
        lambda: move_directory(first, "p/q", "r/s/p"),
        lambda: move_directory(second, "r/s", "p/q/r"),
    )
    for root in (first, second):
        for name in round_names:
            assert (root / name / "r/s/p/q").is_dir() != (root / name / "p/q/r/s").is_dir()
    cluster.run_client_command("scrub")


@pytest.mark.parametrize("is_directory", [False, True])
def test_exclusive_create_has_one_winner(cluster: Cluster, is_directory: bool) -> None:
    roots = [cluster.mount_node(f"master-{number}").path for number in (1, 2, 3)]
    barrier = multiprocessing.Barrier(len(roots), timeout=BARRIER_TIMEOUT)

    def create_and_stat(path: Path) -> tuple[bool, int]:
        assert not path.exists()
        barrier.wait()
        try:
            path.mkdir() if is_directory else path.touch(exist_ok=False)
        except FileExistsError:
            return False, path.stat().st_ino
        return True, path.stat().st_ino

    with ThreadPoolExecutor(len(roots)) as pool:
        for index in range(200):
            results = list(pool.map(create_and_stat, [root / str(index) for root in roots]))
            assert sum(has_won for has_won, _ in results) == 1
            assert len({inode for _, inode in results}) == 1


def test_concurrent_copy_and_removal_leave_a_valid_tree(cluster: Cluster) -> None:
    roots = mount_two_masters(cluster)
    source = REPOSITORY_ROOT / "docs"

    def copy_and_remove(root: Path) -> None:
        for _ in range(20):
            for command in (["cp", "-rT", str(source)], ["rm", "-rf"]):
                errors = run_command(*command, root / "tree", check=False).stderr
                assert os.strerror(errno.EIO) not in errors

    run_in_processes(*(functools.partial(copy_and_remove, root) for root in roots))
    run_command("cp", "-rT", source, roots[0] / "tree")
    run_command("diff", "-r", source, roots[1] / "tree")
    cluster.run_client_command("scrub")


def test_reader_of_a_replaced_file_sees_one_complete_version(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    (first / "file").write_bytes(make_version(0))
    finished = multiprocessing.Event()

    def publish_versions() -> None:
        try:
            for index in range(500):
                (first / "temporary").write_bytes(make_version(index))
                (first / "temporary").rename(first / "file")
        finally:
            finished.set()

    def read_versions() -> None:
        while not finished.is_set():
            data = (second / "file").read_bytes()
            assert data == make_version(data[0])

    run_in_processes(publish_versions, read_versions, read_versions)


def test_readers_progress_while_files_are_overwritten_and_deleted(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    names = [str(index) for index in range(4)]
    finished = multiprocessing.Event()

    def change_files() -> None:
        try:
            for index in range(200):
                path = first / random.choice(names)
                path.write_bytes(make_version(index))
                if index % 3 == 0:
                    path.unlink()
                if index % 20 == 0:  # Delays the replies to the readers.
                    cluster.pause_node("master-2")
                    cluster.resume_node("master-2")
        finally:
            finished.set()

    def read_files() -> None:
        while not finished.is_set():
            path = second / random.choice(names)
            with allow_errno(errno.ENOENT), open_descriptor(path, os.O_RDONLY) as descriptor:
                data = os.read(descriptor, 1 << 18)
                assert not data or data == make_version(data[0])
                path.stat()

    run_in_processes(change_files, *[read_files] * 32)


def test_directory_is_renamed_by_two_mounts_in_turn(cluster: Cluster) -> None:
    roots = mount_two_masters(cluster)
    for index in range(3):
        (roots[0] / str(index)).mkdir()
    (roots[0] / "0/job").mkdir()
    for index in range(12):
        root = roots[index % 2]
        (root / f"{index % 3}/job").rename(root / f"{(index + 1) % 3}/job")
    assert all((root / "0/job").is_dir() for root in roots)


@pytest.mark.parametrize("uses_chdir", [False, True], ids=["stat", "chdir"])
def test_moved_directory_is_found_during_other_renames(cluster: Cluster, uses_chdir: bool) -> None:
    first, second = mount_two_masters(cluster)
    for path in ("old", "new", "left/busy", "right"):
        (first / path).mkdir(parents=True)
    finished = multiprocessing.Event()

    def rename_continuously() -> None:
        while not finished.is_set():
            (first / "left/busy").rename(first / "right/busy")
            (first / "right/busy").rename(first / "left/busy")

    def find_moved_directories() -> None:
        try:
            for index in range(50):
                (second / f"old/{index}").mkdir()
                inode = (first / f"old/{index}").stat().st_ino
                (second / f"old/{index}").rename(second / f"new/{index}")
                working_directory = first / f"new/{index}" if uses_chdir else first
                os.chdir(working_directory)
                assert (first / f"new/{index}").stat().st_ino == inode
                assert Path.cwd() == working_directory
        finally:
            finished.set()

    run_in_processes(rename_continuously, find_moved_directories)


def test_working_directory_keeps_its_path_after_a_remote_replacement(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    for path in ("staging/build/output", "current"):
        (first / path).mkdir(parents=True)
    (second / "staging/build").rename(second / "current")
    with contextlib.chdir(first / "current"):
        (first / "current/output").rename(first / "output")
        (first / "current").stat()
        assert Path.cwd() == first / "current"


@pytest.mark.parametrize("node_name", ["master-2", "cache-1"])
def test_read_of_a_fragmented_file_shows_one_version(cluster: Cluster, node_name: str) -> None:
    path = cluster.mount_node("master-1").path / "file"
    offsets = range(0, 1_000_000, 400)  # Five times the extents of one query.
    with open_descriptor(path) as descriptor:
        for offset in offsets:
            os.pwrite(descriptor, bytes(4), offset)
    reader_path = cluster.mount_node(node_name).path / "file"
    finished = multiprocessing.Event()

    def increment_both_ends() -> None:
        with open_descriptor(path) as descriptor:
            version = 0
            while not finished.is_set():
                version += 1
                for offset in (offsets[0], offsets[-1]):
                    os.pwrite(descriptor, version.to_bytes(4), offset)

    def compare_both_ends() -> None:
        try:
            with open_descriptor(reader_path, os.O_RDONLY) as descriptor:
                for _ in range(300):
                    data = os.pread(descriptor, offsets.stop, 0)
                    assert int.from_bytes(data[:4]) - int.from_bytes(data[-4:]) in (0, 1)
        finally:
            finished.set()

    run_in_processes(increment_both_ends, compare_both_ends)
