"""Names that are in use while they change."""

import contextlib
import errno
import functools
import multiprocessing
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.mount import Mount
from mount_support import expect_errno, open_descriptor, run_in_processes, switch_user

# O_PATH sends no request after the last lookup.
OPEN_PATH = "os.close(os.open(sys.argv[1], os.O_PATH))"
OPEN_REPEATEDLY = f"while True:\n with contextlib.suppress(OSError): {OPEN_PATH}"
# Each listing reaches the daemon, and gives the entry a new timeout.
LIST_REPEATEDLY = f"{OPEN_REPEATEDLY}\n os.listdir(os.path.dirname(sys.argv[1]))"


def use_repeatedly(mount: Mount, path: str) -> None:
    wait_until((mount.path / path).exists, f"{path} is visible")
    for _ in range(10):
        os.close(os.open(mount.path / path, os.O_PATH))


@contextlib.contextmanager
def run_scripts(script: str, *paths: Path) -> Iterator[None]:
    """Runs one process for each path, and enters the block when each has opened its path."""
    source = f"import contextlib, os, sys, time\n{OPEN_PATH}\nprint(flush=True)\n{script}"
    with contextlib.ExitStack() as stack:
        for path in paths:
            process = subprocess.Popen([sys.executable, "-c", source, path], stdout=subprocess.PIPE)
            stack.enter_context(process)
            stack.callback(process.kill)
            assert process.stdout is not None and process.stdout.readline()
        yield


def can_resolve(path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError), open_descriptor(path, os.O_PATH):
        return True
    return False


@contextlib.contextmanager
def pause_before_next_reply(mount: Mount) -> Iterator[None]:
    """Stops the daemon after it has chosen a reply, and before the kernel receives it."""
    command = ["strace", "-qq", "--trace=writev", "--inject=writev:delay_enter=600s"]
    with subprocess.Popen([*command, f"-p{mount.daemon.pid}"], stderr=subprocess.PIPE) as tracer:
        try:
            assert tracer.stderr is not None
            if tracer.stderr.read(6) != b"writev":
                pytest.skip("strace cannot attach to the daemon")
            yield
        finally:
            tracer.kill()


@pytest.mark.parametrize("pauses_daemon", [False, True], ids=["running", "paused"])
def test_view_after_a_rename_lacks_the_old_name(cluster: Cluster, pauses_daemon: bool) -> None:
    writer = cluster.mount_node("master-1").path
    reader = cluster.mount_node("cache-1", "--writable")
    with open_descriptor(reader.path / "marker") as marker:
        for name in map(str, range(4)):
            (writer / name).mkdir()
            use_repeatedly(reader, name)
            with run_scripts(LIST_REPEATEDLY, reader.path / name):
                with pause_before_next_reply(reader) if pauses_daemon else contextlib.nullcontext():
                    (writer / name).rename(writer / f"moved-{name}")
                os.write(marker, b"x")  # The view includes this write, and so the rename.
                assert not can_resolve(reader.path / name)


@pytest.mark.parametrize("node_name", ["master-2", "cache-1"])
def test_old_name_of_a_directory_is_absent_while_its_entry_moves(
    cluster: Cluster, node_name: str
) -> None:
    """Before Linux 6.14, a revalidation sends the name that its entry has by then."""
    round_count, reader_count = 60, 6
    writer = cluster.mount_node("master-1").path
    reader = cluster.mount_node(node_name).path
    (writer / "0").mkdir()
    barrier = multiprocessing.get_context("fork").Barrier(reader_count + 1, timeout=60)

    def rename_directory() -> None:
        for index in range(round_count):
            os.getxattr(reader, "quorumfs.newest_txid")
            assert (reader / str(index)).exists()
            (writer / str(index)).rename(writer / str(index + 1))
            os.getxattr(reader, "quorumfs.newest_txid")
            barrier.wait()
            barrier.wait()

    def check_names(is_new_name: bool) -> None:
        results = []
        for index in range(round_count):
            barrier.wait()
            results.append((reader / str(index + is_new_name)).exists())
            barrier.wait()
        assert results.count(not is_new_name) == 0

    readers = [functools.partial(check_names, index % 2 == 0) for index in range(reader_count)]
    run_in_processes(rename_directory, *readers)


def test_own_changes_of_entries_in_use_succeed(cluster: Cluster) -> None:
    mount = cluster.mount_node("cache-1", "--writable")
    source, destination = mount.path / "source", mount.path / "destination"
    source.mkdir()
    destination.mkdir()
    with run_scripts(OPEN_REPEATEDLY, source, destination):
        for _ in range(10):
            for path in (source, destination):
                path.mkdir(exist_ok=True)
                use_repeatedly(mount, path.name)
            source.rename(destination)
            use_repeatedly(mount, destination.name)
            destination.rmdir()
            assert not can_resolve(source) and not can_resolve(destination)


@pytest.mark.parametrize("change", ["chmod", "rename"])
def test_own_change_ends_the_search_permission_at_once(cluster: Cluster, change: str) -> None:
    mount = cluster.mount_node("cache-1", "--writable")
    (mount.path / "parent").mkdir(0o755 if change == "chmod" else 0o700)
    used_path = "parent/child" if change == "chmod" else "child"
    (mount.path / used_path).mkdir()
    with open_descriptor(mount.path, os.O_RDONLY) as root_descriptor:
        use_repeatedly(mount, used_path)
        if change == "chmod":
            (mount.path / "parent").chmod(0o700)
        else:
            (mount.path / "child").rename(mount.path / "parent/child")
        with switch_user(1000), expect_errno(errno.EACCES):
            os.stat("parent/child", dir_fd=root_descriptor)
