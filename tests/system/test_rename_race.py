"""Races between mounts that involve the kernel, which the simulator does not have."""

import collections
import concurrent.futures
import contextlib
import ctypes
import multiprocessing
import os
import random
import signal
import socket
import threading
import time
from pathlib import Path

import pytest

from harness import BINARY, Cluster, pause_daemon, run_command, wait_until
from mount_support import mount_in_pid_namespace, run_during_calls

ROUND_COUNT = 500


def rename_path(method: str, source: Path, destination: Path) -> None:
    if method == "libc":
        return os.rename(source, destination)
    library = ctypes.CDLL(str(BINARY.with_name("librename_calls.so")))
    status = getattr(library, f"rename_with_{method}")(bytes(source), bytes(destination))
    if status != 0:
        raise OSError(-status, os.strerror(-status))


def skip_unless_supported(method: str, directory: Path) -> None:
    process = multiprocessing.get_context("fork").Process(
        target=rename_path, args=(method, directory, directory)
    )
    process.start()
    process.join()
    if process.exitcode != 0:
        pytest.skip(f"the kernel does not support the method {method}")


@pytest.mark.slow
@pytest.mark.parametrize("is_directory", [False, True], ids=["file", "directory"])
@pytest.mark.parametrize(
    ("method", "is_anonymous"),
    [("libc", False), ("libc", True), ("io_uring", False), ("32_bit_abi", False)],
    ids=["same_namespace", "other_namespace", "io_uring", "32_bit_abi"],
)
def test_one_of_several_equal_renames_succeeds(
    cluster: Cluster, is_directory: bool, method: str, is_anonymous: bool
) -> None:
    skip_unless_supported(method, cluster.directory)
    roots = [
        mount_in_pid_namespace(cluster, name) if is_anonymous else cluster.mount_node(name).path
        for name in cluster.get_node_names("master")
    ]
    run_command("mkdir" if is_directory else "touch", roots[0] / "0")
    barrier = threading.Barrier(len(roots), timeout=60)

    def list_successful_rounds(root: Path) -> list[int]:
        indexes = []
        for index in range(ROUND_COUNT):
            barrier.wait()
            time.sleep(random.uniform(0, 0.003))
            with contextlib.suppress(FileNotFoundError):
                rename_path(method, root / str(index), root / str(index + 1))
                indexes.append(index)
        return indexes

    def count_successes() -> None:
        counts = collections.Counter[int]()
        with concurrent.futures.ThreadPoolExecutor(len(roots)) as executor:
            for indexes in executor.map(list_successful_rounds, roots):
                counts.update(indexes)
        assert [index for index in range(ROUND_COUNT) if counts[index] != 1] == []

    # Other threads' lookups arrive between the two lookups of a rename.
    (roots[0] / "other").mkdir()
    run_during_calls(count_successes, *((root / "other").stat for root in roots))


@pytest.mark.needs_root
@pytest.mark.parametrize("method", ["libc", "io_uring", "32_bit_abi"])
def test_rename_onto_a_hard_link_keeps_both_names_and_their_socket(
    cluster: Cluster, method: str
) -> None:
    skip_unless_supported(method, cluster.directory)
    root = cluster.mount_node().path
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind(str(root / "first"))
        server.listen()
        os.link(root / "first", root / "second")
        rename_path(method, root / "first", root / "second")
        assert sorted(os.listdir(root)) == ["first", "second"]
        client.connect(str(root / "second"))


@pytest.mark.needs_root
def test_rename_whose_lookups_span_a_daemon_restart_has_an_effect(cluster: Cluster) -> None:
    remote, mount = cluster.mount_node().path, cluster.mount_node("master-1", "--hard")
    (remote / "source").touch()
    (remote / "directory").mkdir()
    masters = [cluster.get_pid(name) for name in cluster.get_node_names("master")]
    wait_channel = Path(f"/proc/{threading.get_native_id()}/wchan")

    def restart_daemon_after_remote_rename() -> None:
        try:
            wait_until(lambda: is_waiting_for_reply(wait_channel), "the second lookup waits")
            with contextlib.suppress(ProcessLookupError), pause_daemon(mount):
                signal_processes(masters, signal.SIGCONT)
                (remote / "source").rename(remote / "directory/file")
                mount.kill_daemon()
        finally:
            signal_processes(masters, signal.SIGCONT)

    for _ in range(10):  # Leases then answer each request but the lookup of the destination.
        (mount.path / "source").stat()
        (mount.path / "directory").stat()
        time.sleep(0.01)
    signal_processes(masters, signal.SIGSTOP)
    wait_until(lambda: all(map(has_stopped, masters)), "the masters have stopped")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        restart = executor.submit(restart_daemon_after_remote_rename)
        with pytest.raises(FileNotFoundError):
            (mount.path / "source").rename(mount.path / "directory/file")
        restart.result()
    assert os.listdir(mount.path / "directory") == ["file"]


def signal_processes(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        os.kill(pid, signal_number)


def has_stopped(pid: int) -> bool:
    return all(") T " in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat"))


def is_waiting_for_reply(wait_channel: Path) -> bool:
    """Returns true if the thread waits for a FUSE reply in each of several samples."""
    for _ in range(10):
        if not wait_channel.read_text().startswith(("request_wait", "fuse_", "__fuse")):
            return False
        time.sleep(0.01)
    return True
