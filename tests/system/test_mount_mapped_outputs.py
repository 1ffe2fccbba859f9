"""A file that is written as linkers do it, through a mapping without a descriptor."""

import contextlib
import ctypes
import errno
import mmap
import multiprocessing
import os
import signal
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, mark_known_bug, run_command, wait_until
from harness.known_bug import check_behavior, report_wrong_behavior
from harness.mount import Mount
from kernel_cache_support import mount_reader, supports_shared_mappings
from mount_support import expect_errno, open_descriptor, run_in_processes

pytestmark = pytest.mark.skipif(not supports_shared_mappings(), reason="needs Linux 6.6")

MIB = 1 << 20
EVICTED_SIZE = 160 * MIB  # The daemon keeps copies of 128 MiB of pages.
MAX_SEARCHED_PAGE_COUNT = 64  # As in mapped_stores.cc.
RENAME_EXCHANGE = 2
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_void_p
MOUNT_KINDS = ["strict", "strict_no_fence", "lagging", "lagging_no_fence"]


def mount_writer(cluster: Cluster, kind: str, *options: str) -> Mount:
    node_name = "cache-1" if kind.startswith("lagging") else "master-1"
    return mount_reader(cluster, node_name, "--writable", *options, has_fence="fence" not in kind)


@contextlib.contextmanager
def store_output(path: Path, data: bytes) -> Iterator[None]:
    """Python's mmap would keep a descriptor, whose close writes the pages back."""
    with open_descriptor(path) as descriptor:
        os.ftruncate(descriptor, len(data))
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        address = LIBC.mmap(None, len(data), protection, mmap.MAP_SHARED, descriptor, 0)
    ctypes.memmove(address, data, len(data))
    try:
        yield
    finally:
        assert LIBC.munmap(ctypes.c_void_p(address), len(data)) == 0


def write_output(path: Path, data: bytes) -> None:
    with store_output(path, data):
        pass


def check_contents(path: Path, data: bytes) -> None:
    actual = path.read_bytes()
    offsets = range(0, max(len(actual), len(data)), MIB)
    assert [at for at in offsets if actual[at : at + MIB] != data[at : at + MIB]] == []


def check_published_output(root: Path, data: bytes) -> None:
    """Requires that the rename of `root`/file fails, or publishes `data`."""
    with contextlib.suppress(OSError):
        os.rename(root / "file", root / "new")
    if (root / "new").exists():
        check_contents(root / "new", data)


def exchange_names(first: Path, second: Path) -> None:
    assert LIBC.renameat2(0, bytes(first), 0, bytes(second), RENAME_EXCHANGE) == 0


# Each gives staging/bin/file the path in its second element.
PUBLICATIONS: dict[str, tuple[Callable[[Path], object], str]] = {
    "rename": (lambda root: os.rename(root / "staging/bin/file", root / "new"), "new"),
    "link": (lambda root: os.link(root / "staging/bin/file", root / "new"), "new"),
    "ancestor": (lambda root: os.rename(root / "staging", root / "new"), "new/bin/file"),
    "exchange": (lambda root: exchange_names(root / "old", root / "staging"), "old/bin/file"),
}


@pytest.mark.parametrize("kind", MOUNT_KINDS)
def test_new_name_shows_all_stores(cluster: Cluster, kind: str) -> None:
    writer, reader = mount_writer(cluster, kind).path, cluster.mount_node("master-2").path
    for name, (publish, new_path) in PUBLICATIONS.items():
        root, data = writer / name, os.urandom(2 * MIB + 1)
        (root / "staging/bin").mkdir(parents=True)
        (root / "old").mkdir()
        with store_output(root / "staging/bin/file", data):
            publish(root)
            check_contents(reader / name / new_path, data)


@pytest.mark.parametrize(
    ("kind", "size"),
    [("strict", EVICTED_SIZE), ("lagging", 24 * MIB), ("lagging_no_fence", 24 * MIB)],
)
def test_snapshot_after_munmap_is_complete(cluster: Cluster, kind: str, size: int) -> None:
    if tuple(map(int, os.uname().release.split(".")[:2])) < (6, 16):
        pytest.skip("munmap waits for the write-back only from Linux 6.16 on")
    root, data = cluster.mount_node("master-2").path, os.urandom(size)
    write_output(mount_writer(cluster, kind).path / "file", data)
    cluster.run_client_command("snapshot", "create", "build")
    check_contents(root / ".snapshots/build/file", data)


@mark_known_bug("snapshot_passes_stores")
def test_snapshot_includes_stores_to_a_mapped_file(cluster: Cluster) -> None:
    root, data = mount_writer(cluster, "strict").path, os.urandom(mmap.PAGESIZE)
    with store_output(root / "file", data):
        cluster.run_client_command("snapshot", "create", "build")
    with report_wrong_behavior():
        check_contents(root / ".snapshots/build/file", data)


@pytest.mark.parametrize("kind", ["strict", "lagging_no_fence"])
def test_terminated_daemon_commits_the_stores(cluster: Cluster, kind: str) -> None:
    mount, data = mount_writer(cluster, kind), os.urandom(2 * MIB)
    with store_output(mount.path / "file", data):
        mount.daemon.terminate()
        assert mount.daemon.wait() == 0
    check_contents(cluster.mount_node("master-2").path / "file", data)


def test_unmounted_daemon_commits_the_stores_that_it_answered_early(cluster: Cluster) -> None:
    """Another host's append makes the mount drop its pages without waiting for their commits."""
    mount, data = mount_writer(cluster, "strict"), os.urandom(32 * MIB)
    other_path = cluster.mount_node("master-2").path / "file"
    with store_output(mount.path / "file", data), other_path.open("ab") as file:
        file.write(b"end")
    run_command("fusermount3", "-u", mount.path)
    assert mount.daemon.wait() == 0
    check_contents(other_path, data + b"end")


def test_rename_without_a_quorum_publishes_no_incomplete_file(
    start_cluster: ClusterFactory,
) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    root, data = mount_writer(cluster, "strict").path, os.urandom(mmap.PAGESIZE)
    with store_output(root / "file", data):
        cluster.kill_nodes("master-2", "master-3")
    cluster.recover_nodes("master-2", "master-3")
    check_published_output(root, data)


@pytest.mark.parametrize("publication", ["rename", "link", "ancestor"])
def test_new_name_reports_a_failed_write_back_once(
    start_cluster: ClusterFactory, publication: str
) -> None:
    """The file has no hole, so no page fault fails."""
    cluster = start_cluster(masters=3, slaves=0, caches=0, capacity="32MiB")
    root = mount_writer(cluster, "strict").path
    (root / "staging/bin").mkdir(parents=True)
    (root / "other").mkdir()
    (root / "staging/bin/file").write_bytes(os.urandom(20 * MIB))
    cluster.run_client_command("snapshot", "create", "old")
    write_output(root / "staging/bin/file", os.urandom(20 * MIB))
    os.rename(root / "other", root / "unrelated")
    publish, new_path = PUBLICATIONS[publication]
    with expect_errno(errno.ENOSPC):
        publish(root)
    assert not (root / new_path).exists()
    publish(root)


def test_rename_reports_the_stores_that_a_restart_has_lost(cluster: Cluster) -> None:
    mount, data = mount_writer(cluster, "strict"), os.urandom(mmap.PAGESIZE)
    with store_output(mount.path / "file", data):
        mount.kill_daemon()
        wait_until(lambda: os.path.exists(mount.path / "file"), "the next daemon answers")
    check_published_output(mount.path, data)


def create_large_subtree(root: Path) -> None:
    for index in range(MAX_SEARCHED_PAGE_COUNT + 1):
        (root / str(index)).mkdir(parents=True)


@pytest.mark.parametrize("size", ["small", "large"])
def test_unrelated_rename_keeps_the_loss_of_a_restart(cluster: Cluster, size: str) -> None:
    mount, data = mount_writer(cluster, "strict"), os.urandom(mmap.PAGESIZE)
    (mount.path / "other").mkdir()
    if size == "large":
        create_large_subtree(mount.path / "other")
    with store_output(mount.path / "file", data):
        mount.kill_daemon()
        wait_until(lambda: os.path.exists(mount.path / "file"), "the next daemon answers")
    if size == "large":
        with contextlib.suppress(OSError):  # An incomplete search reports the loss once.
            os.rename(mount.path / "other", mount.path / "unrelated")
    if (mount.path / "other").exists():
        os.rename(mount.path / "other", mount.path / "unrelated")
    check_published_output(mount.path, data)


@mark_known_bug("large_rename_misses_lost_stores", "large_subtree")
@pytest.mark.parametrize("case", ["hard_link", "remote_move", "large_subtree"])
def test_rename_reports_a_loss_in_another_directory(
    start_cluster: ClusterFactory, case: str
) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0, capacity="32MiB")
    root, other_root = mount_writer(cluster, "strict").path, cluster.mount_node("master-2").path
    depth = MAX_SEARCHED_PAGE_COUNT if case == "large_subtree" else 1
    new_path = Path("staging", *["bin"] * depth, "file")
    (root / new_path).parent.mkdir(parents=True)
    (root / "work").mkdir()
    (root / "work/file").write_bytes(os.urandom(20 * MIB))
    if case == "hard_link":
        os.link(root / "work/file", root / new_path)
    cluster.run_client_command("snapshot", "create", "old")
    write_output(root / "work/file", os.urandom(20 * MIB))
    if case != "hard_link":
        os.rename(other_root / "work/file", other_root / new_path)
    try:
        os.rename(root / "staging", root / "new")
    except OSError as error:
        assert error.errno == errno.ENOSPC
    check_behavior(not (root / "new").exists(), "the rename has published an incomplete file")
    os.rename(root / "staging", root / "new")


def test_holes_that_exceed_the_free_space_are_refused(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0, capacity="32MiB")
    root, data = mount_writer(cluster, "strict").path, os.urandom(40 * MIB)
    with open_descriptor(root / "sparse") as descriptor:
        with expect_errno(errno.ENOSPC):
            os.posix_fallocate(descriptor, 0, len(data))
        os.posix_fallocate(descriptor, 0, MIB)
        os.ftruncate(descriptor, 1024 * MIB)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[-1] = 1
            mapping.flush()

    def run_linker() -> None:
        signal.signal(signal.SIGBUS, signal.SIG_DFL)
        write_output(root / "file", data)

    linker = multiprocessing.get_context("fork").Process(target=run_linker)
    linker.start()
    linker.join()
    assert linker.exitcode == -signal.SIGBUS
    with open(root / "sparse", "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as m:
        assert m[: len(data)] == bytes(len(data))


@pytest.mark.parametrize("kind", MOUNT_KINDS)
def test_renames_run_beside_truncations_of_a_mapped_file(cluster: Cluster, kind: str) -> None:
    root = mount_writer(cluster, kind).path
    (root / "0").mkdir()
    (root / "file").write_bytes(bytes(mmap.PAGESIZE))

    def store_and_truncate() -> None:
        with open_descriptor(root / "file") as descriptor, mmap.mmap(descriptor, 0) as mapping:
            for value in range(1, 41):
                mapping[value] = value
                os.ftruncate(descriptor, mmap.PAGESIZE * (1 + value % 3))
            mapping.flush()

    def rename_repeatedly() -> None:
        for index in range(40):
            os.rename(root / str(index), root / str(index + 1))
            os.link(root / "file", root / f"link-{index}")

    run_in_processes(store_and_truncate, rename_repeatedly)
    assert (root / "file").read_bytes()[:41] == bytes(range(41))
