"""A lagging mount updates the kernel's cache of its open files before it shows a later change."""

import contextlib
import functools
import os
import random
import re
import resource
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from kernel_cache_support import (
    MAX_FILE_SIZE,
    REPLACEMENT_SIZES,
    Reader,
    read_asynchronously,
    read_with_sendfile,
    read_with_splice,
    replace_contents,
)
from mount_support import mount_two_masters, open_descriptor, run_during_calls


def mount_strict_and_lagging(cluster: Cluster, *options: str) -> tuple[Path, Path]:
    return cluster.mount_node("master-1").path, cluster.mount_node("cache-1", *options).path


def wait_for_new_marker(strict: Path, lagging: Path) -> None:
    name = f"marker-{os.urandom(8).hex()}"
    (strict / name).touch()
    wait_until((lagging / name).exists, "the marker is visible")


@contextlib.contextmanager
def open_writer_and_reader(
    strict: Path, lagging: Path, name: str = "file", reader_flags: int = os.O_RDONLY
) -> Iterator[tuple[int, int]]:
    with open_descriptor(strict / name, os.O_WRONLY | os.O_CREAT) as writer:
        wait_until((lagging / name).exists, "the file is visible")
        with open_descriptor(lagging / name, reader_flags) as reader:
            yield writer, reader


def test_sendfile_after_a_marker_sees_earlier_writes(cluster: Cluster) -> None:
    roots = mount_strict_and_lagging(cluster)
    with open_writer_and_reader(*roots) as (writer, reader):
        for size in REPLACEMENT_SIZES:
            data = replace_contents(writer, size)
            wait_for_new_marker(*roots)
            assert read_with_sendfile(reader) == data


def test_copy_after_a_marker_sees_earlier_appends(cluster: Cluster) -> None:
    strict, lagging = mount_strict_and_lagging(cluster, "--writable")
    with (
        open_writer_and_reader(strict, lagging) as (writer, source),
        open_descriptor(lagging / "copy") as destination,
    ):
        for _ in range(10):
            os.write(writer, b"x")
            wait_for_new_marker(strict, lagging)
            assert os.copy_file_range(source, destination, MAX_FILE_SIZE) == 1


def test_asynchronous_read_after_a_marker_sees_earlier_appends(cluster: Cluster) -> None:
    roots = mount_strict_and_lagging(cluster)
    for index in range(3):
        with open_writer_and_reader(*roots, f"file-{index}", os.O_DIRECT) as (writer, reader):
            os.write(writer, b"data")
            wait_for_new_marker(*roots)
            assert read_asynchronously(reader) == b"data"


def create_write_only(path: Path) -> None:
    os.close(os.open(path, os.O_WRONLY | os.O_CREAT))


def test_sendfile_after_an_own_mutation_sees_earlier_writes(cluster: Cluster) -> None:
    strict, lagging = mount_strict_and_lagging(cluster, "--writable")
    with (
        open_writer_and_reader(strict, lagging) as (writer, reader),
        open_descriptor(lagging / "own") as own,
    ):
        mutations: list[Callable[[], object]] = [
            (lagging / "directory").mkdir,
            lambda: os.write(own, b"own"),
            lambda: os.ftruncate(own, 1),
            (lagging / "own").unlink,
            *(
                functools.partial(create_write_only, lagging / f"created-{index}")
                for index in range(50)
            ),
        ]
        for mutate in mutations:
            read_with_sendfile(reader)
            data = replace_contents(writer, 100)
            mutate()
            assert read_with_sendfile(reader) == data


def test_own_resizes_succeed_after_remote_ones(cluster: Cluster) -> None:
    strict, lagging = mount_strict_and_lagging(cluster, "--writable")
    with (
        open_writer_and_reader(strict, lagging, reader_flags=os.O_RDWR) as (writer, own),
        open_descriptor(lagging / "source") as source,
    ):
        os.write(source, b"x")
        resizes: list[tuple[int, Callable[[], object]]] = [
            (100, lambda: os.posix_fallocate(own, 0, 50)),
            (200, lambda: os.copy_file_range(source, own, 1, 0, 150)),
            (300, lambda: os.fchmod(own, 0o600)),
        ]
        for size, resize in resizes:
            os.ftruncate(writer, size)
            resize()
            wait_for_new_marker(strict, lagging)
            assert len(read_with_sendfile(own)) == size


def test_marker_that_is_read_with_sendfile_orders_other_files(cluster: Cluster) -> None:
    roots = mount_strict_and_lagging(cluster)
    with (
        open_writer_and_reader(*roots) as (writer, reader),
        open_writer_and_reader(*roots, "state") as (state_writer, state_reader),
    ):
        for _ in range(3):
            os.pwrite(state_writer, b"busy", 0)
            wait_for_new_marker(*roots)
            data = replace_contents(writer, 100)
            os.pwrite(state_writer, b"done", 0)
            cluster.wait_for_equal_digests()
            wait_until(lambda: read_with_sendfile(state_reader) == b"done", "the state is visible")
            assert read_with_sendfile(reader) == data


def test_sendfile_is_current_during_other_sendfile_calls(cluster: Cluster) -> None:
    roots = mount_strict_and_lagging(cluster)
    with (
        open_writer_and_reader(*roots, "first") as first,
        open_writer_and_reader(*roots, "second") as second,
    ):

        def write_and_read() -> None:
            for _ in range(30):
                expected = [replace_contents(writer, 600_000) for writer, _ in (first, second)]
                wait_for_new_marker(*roots)
                assert [read_with_sendfile(reader) for _, reader in (first, second)] == expected

        run_during_calls(
            write_and_read,
            lambda: read_with_sendfile(first[1]),
            lambda: read_with_sendfile(second[1]),
        )


def test_sendfile_of_a_file_that_keeps_changing_fails_no_other_call(cluster: Cluster) -> None:
    strict, lagging = mount_strict_and_lagging(cluster)

    def truncate_file(root: Path) -> None:
        os.truncate(root / "file", random.randrange(100_000))

    with open_writer_and_reader(strict, lagging) as (_, reader):

        def read_repeatedly() -> None:
            for _ in range(1000):
                (lagging / "file").stat()
                assert not any(read_with_sendfile(reader))

        run_during_calls(
            read_repeatedly,
            lambda: os.listdir(lagging),
            *(
                functools.partial(truncate_file, root)
                for root in (strict, *mount_two_masters(cluster))
            ),
        )


def test_open_file_stays_current_across_failovers(cluster: Cluster) -> None:
    roots = mount_strict_and_lagging(cluster)
    with open_writer_and_reader(*roots) as (writer, reader):
        for node_name in ("cache-1", "slave-1"):
            cluster.kill_nodes(node_name)
            data = replace_contents(writer, 100)
            wait_for_new_marker(*roots)
            assert read_with_sendfile(reader) == data


def test_many_open_files_stay_current(cluster: Cluster) -> None:
    strict, lagging = mount_strict_and_lagging(cluster)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    names = [str(index) for index in range(1100)]
    for name in names:
        os.mknod(strict / name)
    wait_for_new_marker(strict, lagging)
    with contextlib.ExitStack() as stack:
        readers = [
            stack.enter_context(open_descriptor(lagging / name, os.O_RDONLY)) for name in names
        ]
        for index in (0, -1):
            (strict / names[index]).write_bytes(b"data")
            wait_for_new_marker(strict, lagging)
            assert read_with_sendfile(readers[index]) == b"data"
        # These calls cause no upcall, so only the periodic check can end the wait.
        (strict / names[-2]).write_bytes(b"data")
        wait_until(lambda: read_with_sendfile(readers[-2]) == b"data", "the idle mount is current")


@pytest.mark.parametrize("node_name", ["cache-1", "slave-1", "master-2"])
@pytest.mark.parametrize("read", [read_with_sendfile, read_with_splice, read_asynchronously])
def test_copy_that_shows_a_rewrite_ends_at_its_size(
    cluster: Cluster, node_name: str, read: Reader
) -> None:
    """Each file is rewritten between its open and its first read, which may still find the old."""
    strict, other = cluster.mount_node("master-1").path, cluster.mount_node(node_name).path
    for index, sizes in enumerate([(1000, 2000), (2000, 1000), (1000, 300_000), (300_000, 10)] * 2):
        old, new = b"A" * sizes[0], b"B" * sizes[1]
        (strict / str(index)).write_bytes(old)
        wait_for_new_marker(strict, other)
        with open_descriptor(other / str(index), os.O_RDONLY) as reader:
            (strict / str(index)).write_bytes(new)
            cluster.wait_for_equal_digests()
            copy = read(reader)
            # The view may advance during the copy, through the truncation and then the write.
            assert re.fullmatch(b"A*B*", copy) and (copy == new or node_name != "master-2")
            assert len(copy) == len(new) if b"B" in copy else len(copy) <= len(old)
            wait_for_new_marker(strict, other)
            assert read(reader) == new
