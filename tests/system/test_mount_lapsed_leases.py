"""The calls that the kernel answers, while the daemon is paused, dead or without a quorum."""

import contextlib
import errno
import mmap
import multiprocessing
import os
import resource
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest

from harness import Cluster, pause_daemon, wait_until
from harness.mount import Mount
from harness.network import RoutedCluster
from harness.process import read_process_counter
from kernel_cache_support import (
    Reader,
    get_unread_byte_count,
    make_copier,
    mount_reader,
    read_asynchronously,
    read_with_sendfile,
    read_with_splice,
    start_call,
    start_read,
)
from mount_support import mount_in_pid_namespace, open_descriptor

pytestmark = pytest.mark.needs_root

OLD_CONTENTS = {"empty": b"", "grown": b"old", "same": b"older", "shrunk": b"the oldest"}
NEW_CONTENTS = b"newer"
SESSION_TIMEOUT = 15
WRITE_CALL_NUMBER = "1"  # On x86-64.


@contextlib.contextmanager
def open_cached_files(writer: Path, reader: Path) -> Iterator[list[tuple[int, int]]]:
    """Yields the two mounts' descriptors of each of OLD_CONTENTS, with the pages cached."""
    with contextlib.ExitStack() as stack:
        files = []
        for name, contents in OLD_CONTENTS.items():
            (writer / name).write_bytes(contents)
            pair = [os.open(root / name, os.O_RDWR) for root in (writer, reader)]
            for descriptor in pair:
                stack.callback(os.closerange, descriptor, descriptor + 1)  # It ignores EIO.
            assert read_with_sendfile(pair[1]) == contents
            files.append((pair[0], pair[1]))
        yield files


def rewrite_files(files: list[tuple[int, int]]) -> None:
    for writer, _ in files:
        os.pwrite(writer, NEW_CONTENTS, 0)
        os.ftruncate(writer, len(NEW_CONTENTS))


def list_readers(output: int) -> list[Reader]:
    return [read_with_sendfile, read_with_splice, read_asynchronously, make_copier(output)]


def check_reads_wait(
    mount: Mount, files: list[tuple[int, int]], outage: contextlib.AbstractContextManager[object]
) -> None:
    """Rewrites the files during `outage`. Each read must wait for its end, and then be current."""
    with open_descriptor(mount.path / "output") as output:
        with outage:
            rewrite_files(files)
            reads = {
                (read, descriptor): start_read(partial(read, descriptor))
                for read in list_readers(output)
                for _, descriptor in files
            }
            assert not any(future.done() for future in reads.values())
        for (read, descriptor), future in reads.items():
            # The fence denies a copy that may have ended at the old size.
            is_denied = isinstance(future.exception(), PermissionError) and read.__name__ == "copy"
            assert is_denied or future.result() == NEW_CONTENTS
        # The fence may stay raised for a moment.
        for read, descriptor in reads:
            wait_until(lambda: not start_read(partial(read, descriptor)).exception(), "no denial")
            assert read(descriptor) == NEW_CONTENTS
            assert os.lseek(descriptor, 0, os.SEEK_END) == len(NEW_CONTENTS)


def test_reads_wait_for_a_paused_daemon(cluster: Cluster) -> None:
    writer, mount = cluster.mount_node("master-1").path, cluster.mount_node("master-2")
    with open_cached_files(writer, mount.path) as files:
        check_reads_wait(mount, files, pause_daemon(mount))


def test_fence_holds_only_a_grown_file_for_callers_that_it_cannot_see(cluster: Cluster) -> None:
    """Such a caller may be in a copy that has read the old size, until the file is closed."""
    writer, root = cluster.mount_node("master-1").path, mount_in_pid_namespace(cluster, "master-2")
    with open_cached_files(writer, root) as files:
        grown_reader, (same_writer, same_reader) = files[1][1], files[2]
        with pause_daemon(cluster.mounts[1]):
            rewrite_files(files)
        assert read_with_sendfile(same_reader) == NEW_CONTENTS
        time.sleep(1)
        with open_descriptor(root / "grown") as reopened:
            assert read_with_sendfile(reopened) == read_with_sendfile(same_reader) == NEW_CONTENTS
        with open_descriptor(root / "output") as output, pytest.raises(PermissionError):
            make_copier(output)(grown_reader)

        # The fence is now lowered for single files, and must rise for those too.
        with pause_daemon(cluster.mounts[1]):
            os.pwrite(same_writer, b"!", len(NEW_CONTENTS))
            with open(os.devnull, "wb") as sink:
                read = start_read(partial(os.sendfile, sink.fileno(), same_reader, 5, 1))
        assert isinstance(read.exception(), PermissionError)


@pytest.mark.parametrize("has_fence", [True, False])
def test_reads_wait_for_a_quorum(routed_cluster: RoutedCluster, has_fence: bool) -> None:
    writer = routed_cluster.mount_node("master-1").path
    mount = mount_reader(routed_cluster, "master-2", has_fence=has_fence)

    # A later child would close the output file, whose lock a waiting copy holds on older kernels.
    context = multiprocessing.get_context("fork")
    has_outage_ended = context.Event()

    def heal_network() -> None:
        has_outage_ended.wait()
        routed_cluster.heal_network()

    healer = context.Process(target=heal_network, daemon=True)
    healer.start()

    @contextlib.contextmanager
    def isolate_mount() -> Iterator[None]:
        routed_cluster.isolate_nodes("master-2", includes_clients=True)
        try:
            yield
        finally:
            has_outage_ended.set()
            healer.join()

    with open_cached_files(writer, mount.path) as files:
        check_reads_wait(mount, files, isolate_mount())


@pytest.mark.parametrize("appends_during_outage", [False, True])
def test_append_offset_is_exact_after_an_outage(
    cluster: Cluster, appends_during_outage: bool
) -> None:
    path = mount_reader(cluster, "master-2", has_fence=False).path / "log"
    masters = cluster.get_node_names("master")
    with open(path, "a+b", buffering=0) as log, open(path, "rb", buffering=0) as reader:
        # FIONREAD shows the low 32 bits of the kernel's size. Unlike stat, it does not refresh it.
        get_kernel_size = partial(get_unread_byte_count, reader.fileno())
        size = log.write(b"first")
        for name in masters:
            cluster.pause_node(name)
        wait_until(lambda: get_kernel_size() == 0, "the size is inflated")
        append = None
        if appends_during_outage:
            append = start_call(partial(log.write, b"second"), [WRITE_CALL_NUMBER])
        for name in masters:
            cluster.resume_node(name)
        if append:
            size += append.result()
            assert log.tell() == size
        wait_until(lambda: get_kernel_size() == size, "the size is restored")
        size += log.write(b"last")
        assert log.tell() == size


@pytest.mark.slow
def test_calls_at_the_end_of_a_file_fail_once_it_is_lost_with_the_session(cluster: Cluster) -> None:
    writer = cluster.mount_node("master-1").path
    mounts = [mount_reader(cluster, "master-2", has_fence=each) for each in (True, False)]
    (writer / "file").write_bytes(b"")
    with contextlib.ExitStack() as stack:
        readers = [os.open(mount.path / "file", os.O_RDONLY) for mount in mounts]
        for reader in readers:
            stack.callback(os.closerange, reader, reader + 1)
        with pause_daemon(mounts[0]), pause_daemon(mounts[1]):
            (writer / "file").write_bytes(b"new")
            (writer / "file").unlink()
            time.sleep(SESSION_TIMEOUT + 5)
        for mount, reader in zip(mounts, readers):
            (mount.path / "output").write_bytes(b"")
            with open_descriptor(mount.path / "output") as output:
                for read in list_readers(output):
                    with pytest.raises(OSError):
                        read(reader)


def test_fence_leaves_mapped_pages_usable(cluster: Cluster) -> None:
    writer, mount = cluster.mount_node("master-1").path, cluster.mount_node("master-2")
    with open_cached_files(writer, mount.path) as files:
        with mmap.mmap(files[1][1], 0, mmap.MAP_PRIVATE) as mapping:
            assert mapping[:] == b"old"
            with pause_daemon(mount):
                rewrite_files(files[:1])  # It returns once the leases have lapsed.
                assert mapping[:] == b"old"


@pytest.mark.parametrize("has_fence", [True, False])
def test_old_handles_show_nothing_after_a_restart(cluster: Cluster, has_fence: bool) -> None:
    writer = cluster.mount_node("master-1").path
    mount = mount_reader(cluster, "master-2", has_fence=has_fence)
    expected_errnos = (errno.EIO, errno.EPERM) if has_fence else (errno.EIO,)
    with open_cached_files(writer, mount.path) as files:
        mount.kill_daemon()
        rewrite_files(files)
        with open_descriptor(mount.path / "output") as output:
            for name, (_, descriptor) in zip(OLD_CONTENTS, files):
                targets: list[int | Path] = [descriptor, mount.path / name]
                for target in targets:
                    try:
                        os.stat(target)  # Neither may give the old handle a size.
                    except OSError as stat_error:
                        assert (target, stat_error.errno) == (descriptor, errno.EIO)
                    for read in list_readers(output):
                        with pytest.raises(OSError) as error:
                            read(descriptor)
                        assert error.value.errno in expected_errnos
                with open_descriptor(mount.path / name) as reopened:
                    assert read_with_sendfile(reopened) == NEW_CONTENTS


@pytest.mark.slow
@pytest.mark.parametrize("has_fence", [True, False])
def test_outage_costs_no_request_for_each_open_file(
    cluster: Cluster, is_full_size: bool, has_fence: bool
) -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    file_count = min(100_000 if is_full_size else 2000, hard_limit - 200)
    writer = cluster.mount_node("master-1").path
    mount = mount_reader(cluster, "master-2", has_fence=has_fence)
    pid = mount.daemon.pid  # Its main thread reads each request and each caller's state.
    count_requests = partial(read_process_counter, pid, f"task/{pid}/io", "syscr")
    with contextlib.ExitStack() as stack:
        readers = [
            stack.enter_context(open_descriptor(mount.path / str(index)))
            for index in range(file_count)
        ]
        initial_count = count_requests()
        with pause_daemon(mount):
            (writer / "0").write_bytes(b"new")  # It returns once the leases have lapsed.
        wait_until(lambda: read_with_sendfile(readers[0]) == b"new", "the mount is current")
        for index in range(1, 20):
            (writer / str(index)).write_bytes(b"new")
            assert read_with_sendfile(readers[index]) == b"new"
        assert count_requests() - initial_count < file_count
        peak_size = 1024 * read_process_counter(mount.daemon.pid, "status", "VmHWM")
        assert peak_size < (128 << 20) + 2048 * file_count
