"""Calls that the kernel answers from its cached size and pages, such as lseek and sendfile."""

import concurrent.futures
import contextlib
import multiprocessing
import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pytest

from harness import Cluster, pause_daemon, run_command, wait_until
from harness.mount import Mount
from kernel_cache_support import (
    MAX_FILE_SIZE,
    MOUNT_KINDS,
    REPLACEMENT_SIZES,
    Reader,
    get_unread_byte_count,
    mount_kind,
    mount_reader,
    read_asynchronously,
    read_with_sendfile,
    read_with_splice,
    replace_contents,
    start_read,
)
from mount_support import (
    mount_in_pid_namespace,
    mount_two_masters,
    open_descriptor,
    run_during_calls,
)


@contextlib.contextmanager
def starve_caller(mount: Mount, call: Callable[[], object]) -> Iterator[None]:
    """Makes `call` in a process that then gets no core until the block ends, or for 0.5 s."""
    core = max(os.sched_getaffinity(0))
    context = multiprocessing.get_context("fork")
    is_spinning = context.Event()

    def make_call() -> None:
        os.sched_setaffinity(0, [core])
        call()

    def spin() -> None:
        os.sched_setaffinity(0, [core])
        with contextlib.suppress(PermissionError):  # A container may have no real-time budget.
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        is_spinning.set()
        deadline = time.monotonic() + 0.5
        while time.monotonic() < deadline:
            pass

    caller, spinner = context.Process(target=make_call), context.Process(target=spin)
    with pause_daemon(mount):
        caller.start()
        wait_channel = Path(f"/proc/{caller.pid}/wchan")
        wait_until(lambda: "request" in wait_channel.read_text(), "the caller awaits a reply")
        spinner.start()
        is_spinning.wait()
    try:
        yield
    finally:
        spinner.kill()
        spinner.join()
        caller.join()
    assert caller.exitcode == 0


def list_changes(writer: int) -> list[Callable[[], object]]:
    """Each is one mutation. Together they keep, raise and lower the size, in and across pages."""

    def write_bytes(offset: int, size: int) -> None:
        os.pwrite(writer, os.urandom(size), offset)

    return [
        *(partial(write_bytes, *each) for each in ((0, 3), (3, 3), (100, 1), (0, 300_000))),
        *(partial(write_bytes, *each) for each in ((200_000, 1), (299_999, 2))),
        partial(os.copy_file_range, writer, writer, 5000, 0, 400_000),
        partial(os.posix_fallocate, writer, 0, 500_000),
        *(partial(os.ftruncate, writer, size) for size in (4096, 10, 20, 0)),
        partial(write_bytes, 0, 2),
    ]


def check_changes_reach_the_kernel(writer: int, reader: int, mount: Mount, read: Reader) -> None:
    """The daemon is stopped as each change returns, so that no later update can hide a miss."""
    for change in list_changes(writer):
        read(reader)  # Caches the pages.
        change()
        with pause_daemon(mount):
            expected = os.pread(writer, MAX_FILE_SIZE, 0)
            assert get_unread_byte_count(reader) >= len(expected)
            future = start_read(partial(read, reader))
        assert future.result() == expected


def check_each_append_is_copied(writer: int, source: int, destination: int) -> None:
    for _ in range(20):
        os.write(writer, b"x")
        assert os.copy_file_range(source, destination, MAX_FILE_SIZE) == 1


@pytest.mark.needs_root
@pytest.mark.parametrize("has_fence", [True, False])
@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_WRONLY])
def test_seeking_to_the_end_sees_remote_appends_and_truncations(
    cluster: Cluster, flags: int, has_fence: bool
) -> None:
    first = cluster.mount_node("master-1").path
    second = mount_reader(cluster, "master-2", has_fence=has_fence).path
    (first / "log").touch()

    def resize_and_seek() -> None:
        with (
            open_descriptor(first / "log") as writer,
            open_descriptor(second / "log", flags) as reader,
        ):
            for index in range(1, 200):
                os.pwrite(writer, b"x", 2 * index)
                assert os.lseek(reader, 0, os.SEEK_END) == 2 * index + 1
                os.ftruncate(writer, index)
                assert os.lseek(reader, 0, os.SEEK_END) == index

    run_during_calls(resize_and_seek, random.random, *[(second / "log").stat] * 4)


def test_seeking_to_the_end_is_exact_after_each_open(cluster: Cluster) -> None:
    paths = [root / "log" for root in mount_two_masters(cluster)]
    paths[0].touch()

    def write_in_turn() -> None:
        for size in range(300):
            with open_descriptor(paths[size % 2]) as descriptor:
                assert os.lseek(descriptor, 0, os.SEEK_END) == size
                os.write(descriptor, b"x")

    run_during_calls(write_in_turn, random.random, *(path.stat for path in paths * 2))


def test_seeking_to_the_end_of_an_unlinked_file_leaves_the_mount_unused(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open_descriptor(first / "file") as writer, open_descriptor(second / "file") as reader:
        (second / "file").unlink()
        os.write(writer, b"data")
        assert os.lseek(reader, 0, os.SEEK_END) == 4
    assert os.listdir(second) == []
    wait_until(
        lambda: run_command("fusermount3", "-u", second, check=False).returncode == 0,
        "the mount is not busy",
    )


@pytest.mark.needs_root
@pytest.mark.parametrize("has_fence", [True, False])
@pytest.mark.parametrize("fate", ["detached", "bound", "covered"])
def test_mount_stays_current_without_its_mount_point(
    cluster: Cluster, scratch_directory: Path, fate: str, has_fence: bool
) -> None:
    remote_path = cluster.mount_node("master-1").path / "file"
    mount = mount_reader(cluster, "master-2", has_fence=has_fence)
    root = mount.path
    with contextlib.ExitStack() as stack:
        if fate == "bound":
            root = scratch_directory / "bound"
            root.mkdir()
            run_command("mount", "--bind", mount.path, root)
            stack.callback(run_command, "umount", "--lazy", root)
            # A daemon without the fence opens its mount point once, before it reports readiness.
            unmount = partial(run_command, "umount", mount.path, check=False)
            wait_until(lambda: unmount().returncode == 0, "it is unmounted", 0 if has_fence else 5)
        writer = stack.enter_context(open_descriptor(remote_path))
        reader = stack.enter_context(open_descriptor(root / "file"))
        if fate == "detached":
            run_command("umount", "--lazy", root)
        elif fate == "covered":
            run_command("mount", "-t", "tmpfs", "none", root)
            stack.callback(run_command, "umount", root)
        for size in REPLACEMENT_SIZES:
            data = replace_contents(writer, size)
            assert read_with_sendfile(reader) == data
            os.ftruncate(writer, size // 2)
            assert os.lseek(reader, 0, os.SEEK_END) == size // 2
            assert read_with_sendfile(reader) == data[: size // 2]


def test_copying_to_the_end_includes_remote_appends(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    (first / "log").write_bytes(b"x")
    with (
        open_descriptor(first / "log") as writer,
        open_descriptor(second / "log") as source,
        open_descriptor(second / "copy") as destination,
    ):
        for size in range(2, 20):
            os.pwrite(writer, b"x", size - 1)
            offset = 0
            while count := os.copy_file_range(source, destination, MAX_FILE_SIZE, offset, offset):
                offset += count
            assert offset == size


def test_asynchronous_reads_to_the_end_include_remote_appends(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    block = os.urandom(4096)
    (first / "log").write_bytes(block)
    with open_descriptor(first / "log", os.O_WRONLY | os.O_APPEND) as writer:
        with open_descriptor(second / "log", os.O_RDONLY | os.O_DIRECT) as reader:
            for block_count in range(2, 8):
                os.write(writer, block)
                assert read_asynchronously(reader) == block * block_count


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR | os.O_TRUNC, os.O_RDWR | os.O_CREAT])
def test_calls_at_the_cached_size_see_each_remote_append(cluster: Cluster, flags: int) -> None:
    first, second = mount_two_masters(cluster)
    if not flags & os.O_CREAT:
        (first / "log").touch()
    with (
        open_descriptor(second / "log", flags) as source,
        open_descriptor(first / "log") as writer,
        open_descriptor(second / "copy") as destination,
    ):
        check_each_append_is_copied(writer, source, destination)
        os.write(writer, b"yz")
        assert get_unread_byte_count(source) == 2
        assert os.sendfile(destination, source, None, MAX_FILE_SIZE) == 2


def test_asynchronous_read_at_the_cached_size_sees_a_remote_append(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open_descriptor(first / "log") as writer:
        with open_descriptor(second / "log", os.O_RDONLY | os.O_DIRECT) as reader:
            assert read_asynchronously(reader) == b""
            os.write(writer, b"data")
            assert read_asynchronously(reader) == b"data"


@pytest.mark.parametrize("change", ["none", "move", "replace", "link", "unlink"])
def test_file_opened_under_its_directorys_lease_stays_current(
    cluster: Cluster, change: str
) -> None:
    first, second = mount_two_masters(cluster)
    directory = second / "leased"
    directory.mkdir()
    for name in ("log", "other"):
        (directory / name).write_bytes(b"")
    with (
        open_descriptor(first / "leased/log", os.O_WRONLY) as writer,
        open_descriptor(directory / "log", os.O_RDONLY) as source,
        open_descriptor(second / "copy") as destination,
    ):
        if change == "move":
            (directory / "log").rename(second / "moved")
        elif change == "replace":
            (directory / "other").rename(directory / "log")
        elif change == "link":
            (second / "link").hardlink_to(directory / "log")
        elif change == "unlink":
            (directory / "log").unlink()
        check_each_append_is_copied(writer, source, destination)


def test_mounts_that_read_and_append_to_one_file_see_all_appends(cluster: Cluster) -> None:
    paths = [root / "log" for root in mount_two_masters(cluster)]
    paths[0].touch()
    acknowledged: list[int] = []

    def append_and_read(descriptor: int) -> None:
        acknowledged.append(os.write(descriptor, b"x"))
        minimum_size = len(acknowledged)
        data = read_with_sendfile(descriptor)
        assert len(data) >= minimum_size and set(data) == set(b"x")

    with (
        open_descriptor(paths[0], os.O_RDWR | os.O_APPEND) as first,
        open_descriptor(paths[1], os.O_RDWR | os.O_APPEND) as second,
    ):

        def append_repeatedly() -> None:
            for _ in range(200):
                append_and_read(first)

        run_during_calls(append_repeatedly, lambda: append_and_read(second))


def test_remote_append_is_seen_during_an_own_append_of_equal_size(cluster: Cluster) -> None:
    paths = [root / "log" for root in mount_two_masters(cluster)]
    paths[0].touch()
    with (
        open_descriptor(paths[0], os.O_RDWR | os.O_APPEND) as first,
        open_descriptor(paths[1], os.O_RDWR | os.O_APPEND) as second,
        concurrent.futures.ThreadPoolExecutor() as executor,
        open(os.memfd_create("output"), "wb") as output,
    ):

        def append_and_send(writer: int, reader: int, offset: int) -> int:
            os.write(writer, b"x")
            return os.sendfile(output.fileno(), reader, offset, 1)

        for size in range(0, 600, 2):
            counts = executor.map(append_and_send, (first, second), (second, first), (size, size))
            assert list(counts) == [1, 1]


def test_open_during_own_overwrites_sees_remote_appends(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    (first / "log").write_bytes(b"x")
    with (
        open_descriptor(first / "log", os.O_WRONLY | os.O_APPEND) as appender,
        open_descriptor(second / "log", os.O_WRONLY) as overwriter,
    ):

        def append_and_open() -> None:
            for size in range(2, 200):
                os.write(appender, b"x")
                with open_descriptor(second / "log", os.O_RDONLY) as reader:
                    assert get_unread_byte_count(reader) == size

        run_during_calls(append_and_open, *[lambda: os.pwrite(overwriter, b"x", 0)] * 16)


@pytest.mark.parametrize("node_name", ["master-2", "cache-1"])
def test_sendfile_after_an_append_shows_no_padding(cluster: Cluster, node_name: str) -> None:
    """Each append meets a cached last page, and replies to stat that carry the new size."""
    path = cluster.mount_node("master-1").path / "log"
    path.write_bytes(b"x")
    reader_path = cluster.mount_node(node_name).path / "log"
    wait_until(lambda: reader_path.exists() and reader_path.stat().st_size, "the file is visible")
    with (
        open_descriptor(path, os.O_WRONLY | os.O_APPEND) as writer,
        open_descriptor(reader_path, os.O_RDONLY) as reader,
    ):

        def append_and_send() -> None:
            for size in range(1, 201):
                while os.fstat(reader).st_size < size:  # Only a lagging mount repeats it.
                    assert node_name == "cache-1"
                assert read_with_sendfile(reader) == b"x" * size
                os.write(writer, b"x")

        run_during_calls(append_and_send, reader_path.stat, partial(read_with_sendfile, reader))


@pytest.mark.needs_root
@pytest.mark.parametrize("kind", MOUNT_KINDS)
@pytest.mark.parametrize("call", ["fchmod", "link", "fallocate", "clone", "overwrite"])
def test_late_replies_to_own_calls_hide_no_remote_change(
    cluster: Cluster, kind: str, call: str
) -> None:
    path = cluster.mount_node("master-1").path / "log"
    path.write_bytes(b"x")
    root = mount_kind(cluster, kind)
    (root / "source").write_bytes(b"x")
    with (
        open_descriptor(path) as writer,
        open_descriptor(root / "log") as reader,
        open_descriptor(root / "source") as source,
    ):
        calls: dict[str, Callable[[], object]] = {
            "fchmod": partial(os.fchmod, reader, 0o644),
            "link": lambda: os.link(root / "log", root / os.urandom(8).hex()),
            "fallocate": partial(os.posix_fallocate, reader, 0, 1),
            "clone": partial(os.copy_file_range, source, reader, 1, 0, 0),
            "overwrite": partial(os.pwrite, reader, b"x", 0),
        }

        def resize_and_read() -> None:
            for size in range(2, 40):
                os.pwrite(writer, b"x" * 2 * size, 0)
                assert read_with_sendfile(reader) == b"x" * 2 * size
                os.ftruncate(writer, size)
                assert read_with_sendfile(reader) == b"x" * size
                assert os.lseek(reader, 0, os.SEEK_END) == size

        run_during_calls(resize_and_read, calls[call], random.random, random.random)


@pytest.mark.needs_root
@pytest.mark.parametrize("kind", MOUNT_KINDS)
@pytest.mark.parametrize("call", ["fchmod", "ftruncate"])
def test_caller_that_waits_for_a_core_undoes_no_remote_append(
    cluster: Cluster, kind: str, call: str
) -> None:
    path = cluster.mount_node("master-1").path / "log"
    own_path = mount_kind(cluster, kind) / "log"
    with (
        open_descriptor(path, os.O_RDWR | os.O_CREAT | os.O_APPEND) as writer,
        open_descriptor(own_path) as reader,
    ):
        calls: dict[str, Callable[[], object]] = {
            "fchmod": partial(os.fchmod, reader, 0o644),
            "ftruncate": partial(os.ftruncate, reader, 1),
        }
        for _ in range(3):
            calls[call]()  # The next one then needs no other request first.
            change_time = os.fstat(writer).st_ctime_ns
            with starve_caller(cluster.mounts[-1], calls[call]):
                wait_until(lambda: os.fstat(writer).st_ctime_ns != change_time, "the call has run")
                os.write(writer, b"more")
            assert read_with_sendfile(reader) == os.pread(writer, MAX_FILE_SIZE, 0)


@pytest.mark.needs_root
@pytest.mark.parametrize("kind", ["fence", "no_fence"])
@pytest.mark.parametrize("call", ["append", "lseek"])
def test_callers_that_wait_for_the_inode_lock_after_fstat_do_not_deadlock(
    cluster: Cluster, kind: str, call: str
) -> None:
    path = cluster.mount_node("master-1").path / "log"
    own_path = mount_kind(cluster, kind) / "log"
    with (
        open_descriptor(path) as writer,
        open_descriptor(own_path, os.O_RDWR | os.O_APPEND) as descriptor,
    ):

        def make_calls() -> None:
            os.fstat(descriptor)
            os.write(descriptor, b"x") if call == "append" else os.lseek(descriptor, 0, os.SEEK_END)

        def resize_file() -> None:
            for size in range(200):
                os.ftruncate(writer, 4096 + size)
                os.ftruncate(writer, size)

        run_during_calls(resize_file, *[make_calls] * 4)


@pytest.mark.needs_root
def test_truncation_is_seen_with_neither_a_fence_nor_visible_callers(cluster: Cluster) -> None:
    path = cluster.mount_node("master-1").path / "file"
    root = mount_kind(cluster, "pid_namespace_no_fence")
    with open_descriptor(path) as writer, open_descriptor(root / "file") as reader:

        def replace_and_read() -> None:
            for size in 3 * REPLACEMENT_SIZES:
                data = replace_contents(writer, size)
                assert os.lseek(reader, 0, os.SEEK_END) == size
                assert read_with_sendfile(reader) == data

        run_during_calls(replace_and_read, partial(os.fstat, reader), (root / "file").stat)


@pytest.mark.needs_root
def test_anonymous_caller_sees_a_mode_that_changed_with_the_size(cluster: Cluster) -> None:
    """Its own replies are discarded if they change the size, and the kernel checks the mode."""
    path = cluster.mount_node("master-1").path / "file"
    root = mount_kind(cluster, "pid_namespace")
    for size, mode in enumerate([0o755, 0o644, 0o755, 0o644]):
        path.write_bytes(bytes(size % 3))
        path.chmod(mode)
        assert os.access(root / "file", os.X_OK) == (mode == 0o755)


@pytest.mark.needs_root
def test_anonymous_caller_renames_a_file_after_its_own_late_reply(cluster: Cluster) -> None:
    """The view waits for proof of the lseek, and the rename holds the lock that the proof needs."""
    path = cluster.mount_node("master-1").path / "0"
    root = mount_in_pid_namespace(cluster, "cache-1", "--writable")
    with (
        open_descriptor(root / "0") as reader,
        open_descriptor(path, os.O_WRONLY | os.O_APPEND) as writer,
    ):

        def seek_and_rename() -> None:
            for index in range(30):
                os.lseek(reader, 0, os.SEEK_END)
                os.rename(root / str(index), root / str(index + 1))

        run_during_calls(seek_and_rename, partial(os.write, writer, b"x"))


@pytest.mark.needs_root
def test_link_in_the_root_does_not_block_the_refresh_of_its_file(cluster: Cluster) -> None:
    """The link sends a GETATTR under the lock of the root, through which the daemon opens files."""
    path = cluster.mount_node("master-1").path / "old"
    root = mount_kind(cluster, "pid_namespace_no_fence")
    with (
        open_descriptor(root / "old") as reader,
        open_descriptor(path, os.O_WRONLY | os.O_APPEND) as writer,
    ):
        assert (root / "old").exists()
        path.rename(path.with_name("new"))

        def seek_and_link() -> None:
            for index in range(100):
                os.lseek(reader, 0, os.SEEK_END)
                os.link(root / "new", root / str(index))

        run_during_calls(seek_and_link, partial(os.write, writer, b"x"))


def test_copy_uses_the_size_that_fstat_returned(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with (
        open_descriptor(first / "log") as writer,
        open_descriptor(second / "log") as source,
        open_descriptor(second / "copy") as destination,
    ):

        def append_and_copy() -> None:
            for size in range(1, 400):
                os.write(writer, b"x")
                assert os.fstat(source).st_size == size
                assert os.copy_file_range(source, destination, MAX_FILE_SIZE) == 1

        run_during_calls(append_and_copy, random.random, *[(second / "log").stat] * 4)


@pytest.mark.parametrize("read", [read_with_sendfile, read_with_splice])
@pytest.mark.parametrize("link_count", [0, 1, 2])
def test_splicing_sees_each_remote_change(cluster: Cluster, read: Reader, link_count: int) -> None:
    path, mount = cluster.mount_node("master-1").path / "file", cluster.mount_node("master-2")
    path.write_bytes(b"old")
    with open_descriptor(path) as writer, open_descriptor(mount.path / "file") as reader:
        if link_count == 0:
            path.unlink()
        elif link_count == 2:
            path.with_name("link").hardlink_to(path)
        check_changes_reach_the_kernel(writer, reader, mount, read)


def test_sendfile_sees_each_remote_change_during_other_sendfile_calls(cluster: Cluster) -> None:
    path, mount = cluster.mount_node("master-1").path / "file", cluster.mount_node("master-2")
    path.write_bytes(b"old")
    with open_descriptor(path) as writer, open_descriptor(mount.path / "file") as reader:
        run_during_calls(
            partial(check_changes_reach_the_kernel, writer, reader, mount, read_with_sendfile),
            *[partial(read_with_sendfile, reader)] * 2,
        )


@pytest.mark.parametrize("node_name", ["master-2", "cache-1"])
def test_sendfile_passes_a_cached_end_of_file(cluster: Cluster, node_name: str) -> None:
    path = cluster.mount_node("master-1").path / "file"
    path.touch()
    reader_path = cluster.mount_node(node_name).path / "file"
    wait_until(reader_path.exists, "the file is visible")
    with open_descriptor(path) as writer, open_descriptor(reader_path, os.O_RDONLY) as reader:
        for data in (b"old", b"new", b"longer"):
            os.pwrite(writer, data, 0)
            os.utime(writer, (0, 0))
            wait_until(lambda: read_with_sendfile(reader) == data, "sendfile returns the new data")


def test_sendfile_recovers_after_its_lease_has_expired(cluster: Cluster) -> None:
    path = cluster.mount_node("master-1").path / "file"
    path.write_bytes(b"old")
    mount = cluster.mount_node("master-2")
    with open_descriptor(path) as writer, open_descriptor(mount.path / "file") as reader:
        assert read_with_sendfile(reader) == b"old"
        mount.daemon.send_signal(signal.SIGSTOP)
        try:
            os.pwrite(writer, b"new", 0)
        finally:
            mount.daemon.send_signal(signal.SIGCONT)
        wait_until(lambda: read_with_sendfile(reader) == b"new", "sendfile returns the new data")


@pytest.mark.slow
def test_appends_succeed_while_their_leases_lapse(cluster: Cluster) -> None:
    remote_root = cluster.mount_node("master-1").path
    mount = cluster.mount_node("master-2")

    def append_in_turn(name: str) -> None:
        with (
            open_descriptor(remote_root / name, os.O_WRONLY | os.O_APPEND | os.O_CREAT) as remote,
            open_descriptor(mount.path / name, os.O_RDWR | os.O_APPEND) as local,
            concurrent.futures.ThreadPoolExecutor() as executor,
        ):
            os.write(remote, b"x")
            read_with_sendfile(local)  # So the append needs an update.
            executor.submit(os.utime, local).result()  # The update waits for this reply.
            assert os.write(local, b"x") == 1

    def let_leases_expire() -> None:
        with open_descriptor(remote_root / "file") as writer, open_descriptor(mount.path / "file"):
            for _ in range(5):
                append_in_turn("file")
                os.kill(mount.daemon.pid, signal.SIGSTOP)
                try:
                    os.write(writer, b"x")
                finally:
                    os.kill(mount.daemon.pid, signal.SIGCONT)

    run_during_calls(
        let_leases_expire, *(partial(append_in_turn, str(index)) for index in range(16))
    )


def test_sendfile_is_current_after_fstat(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open_descriptor(first / "file") as writer, open_descriptor(second / "file") as reader:
        for data in (b"old", b"new", b"longer"):
            os.pwrite(writer, data, 0)
            assert os.fstat(reader).st_size == len(data)
            assert read_with_sendfile(reader) == data


def test_sendfile_is_current_after_open_despite_an_unchanged_mtime(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    for data in (b"old", b"new", b"longer"):
        (first / "file").write_bytes(data)
        os.utime(first / "file", (0, 0))
        with open_descriptor(second / "file") as reader:
            assert read_with_sendfile(reader) == data


def test_sendfile_is_always_current_with_o_direct(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open_descriptor(second / "file", os.O_RDONLY | os.O_CREAT | os.O_DIRECT) as reader:
        for data in (b"old", b"new", b"longer"):
            (first / "file").write_bytes(data)
            assert read_with_sendfile(reader) == data


def test_killed_daemon_exits_while_it_waits_for_its_own_mount(cluster: Cluster) -> None:
    path = cluster.mount_node("master-1").path / "file"
    with open_descriptor(path) as writer:
        for _ in range(3):
            mount = cluster.mount_node("master-2")
            threading.Timer(0.3, mount.daemon.kill).start()
            with pytest.raises(OSError), open_descriptor(mount.path / "file") as reader:
                while True:
                    os.write(writer, b"x")
                    os.lseek(reader, 0, os.SEEK_END)
                    read_with_sendfile(reader)
            assert mount.daemon.wait(timeout=60) == -signal.SIGKILL
