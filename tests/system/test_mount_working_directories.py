"""The kernel answers `..` and getcwd by itself, also after another mount has moved a directory."""

import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, mark_known_bug, report_wrong_behavior, wait_until
from harness.mount import DENY_FSOPEN
from mount_support import (
    mount_two_masters,
    open_descriptor,
    run_during_calls,
    run_in_processes,
    switch_user,
)
from permission_support import ACCESS_ACL, encode_acl

AT_FDCWD = -100
RENAME_EXCHANGE = 2
USER = 1001


@pytest.fixture(autouse=True)
def restore_working_directory(cluster: Cluster) -> Iterator[None]:
    with contextlib.chdir("/"):
        yield


def create_directories(root: Path, *paths: str) -> None:
    for path in paths:
        (root / path).mkdir(parents=True)


def check_position(local: Path, remote: Path, path: str) -> None:
    """No call may look `path` up on `local` before this, since that alone moves the entry."""
    assert Path.cwd() == local / path
    Path("../marker").touch(exist_ok=False)
    (remote / path).with_name("marker").unlink()


@contextlib.contextmanager
def starve_threads(pid: int, name: str, seconds: float) -> Iterator[None]:
    """Gives the threads of `pid` with `name` almost no processor time for `seconds`."""
    all_cores = os.sched_getaffinity(0)
    end_time = time.monotonic() + seconds

    def schedule_threads(policy: int, cores: set[int]) -> None:
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError, FileNotFoundError):
                if name in (task / "comm").read_text():
                    os.sched_setaffinity(int(task.name), cores)
                    os.sched_setscheduler(int(task.name), policy, os.sched_param(0))

    def occupy_core() -> None:
        os.sched_setaffinity(0, {max(all_cores)})
        while time.monotonic() < end_time:
            pass
        schedule_threads(os.SCHED_OTHER, all_cores)

    schedule_threads(os.SCHED_IDLE, {max(all_cores)})
    processes = [multiprocessing.Process(target=occupy_core) for _ in range(4)]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.join()


def get_txid(cluster: Cluster) -> int:
    return max(node.applied_txid for node in cluster.get_statuses().values())


@pytest.mark.parametrize("command_prefix", [(), DENY_FSOPEN], ids=["detached", "mount_point"])
def test_rename_returns_after_the_working_directory_has_moved(
    cluster: Cluster, command_prefix: tuple[str, ...]
) -> None:
    local = cluster.mount_node("master-1", command_prefix=command_prefix).path
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "old/shot/work", "new/scene", "archive")
    os.chdir(local / "old/shot/work")
    for source, destination, expected_path in [
        ("old/shot/work", "old/work", "old/work"),
        ("old/work", "old/renamed", "old/renamed"),
        ("old", "new/scene/old", "new/scene/old/renamed"),
        ("new", "archive/new", "archive/new/scene/old/renamed"),  # An ancestor since the last move.
        ("archive/new/scene/old/renamed", "top", "top"),
        ("archive", "top/archive", "top"),
    ]:
        (remote / source).rename(remote / destination)
        check_position(local, remote, expected_path)


def test_exchange_moves_the_directory_under_either_name(cluster: Cluster) -> None:
    local, remote = mount_two_masters(cluster)
    create_directories(remote, "left/a/work", "right/b")
    os.chdir(local / "left/a/work")
    names = (AT_FDCWD, bytes(remote / "left/a"), AT_FDCWD, bytes(remote / "right/b"))
    for expected_path in ("right/b/work", "left/a/work"):
        assert ctypes.CDLL(None).renameat2(*names, RENAME_EXCHANGE) == 0
        check_position(local, remote, expected_path)


def test_fchdir_finds_a_directory_that_has_moved_since_its_open(cluster: Cluster) -> None:
    local = cluster.mount_node("master-1").path
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "old/work", "new")
    with open_descriptor(local / "old/work", os.O_RDONLY) as descriptor:
        (remote / "old/work").rename(remote / "new/work")
        os.fchdir(descriptor)
    check_position(local, remote, "new/work")


def test_own_rename_makes_the_mount_follow_the_new_ancestors(cluster: Cluster) -> None:
    local, remote = mount_two_masters(cluster)
    create_directories(remote, "old/work", "new", "archive")
    os.chdir(local / "old/work")
    (local / "old/work").rename(local / "new/work")
    (remote / "new").rename(remote / "archive/new")
    check_position(local, remote, "archive/new/work")


@pytest.mark.parametrize("node_name", ["slave-1", "cache-1"])
def test_lagging_mount_moves_the_directory_before_it_shows_a_later_change(
    cluster: Cluster, node_name: str
) -> None:
    local = cluster.mount_node(node_name).path
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "0/work", "signals")
    wait_until((local / "signals").exists, "the mount shows the directories")
    os.chdir(local / "0/work")
    expected_path = "0/work"
    for index in range(1, 10):
        create_directories(remote, str(index))
        (remote / str(index - 1)).rename(remote / f"{index}/{index - 1}")
        (remote / f"signals/{index}").touch()
        wait_until((local / f"signals/{index}").exists, "the mount shows the later change")
        expected_path = f"{index}/{expected_path}"
        assert Path.cwd() == local / expected_path


@pytest.mark.needs_root
@pytest.mark.parametrize("thread_name", ["fuse-expire", "path-walk"])
def test_lagging_mount_waits_for_a_slow_move(cluster: Cluster, thread_name: str) -> None:
    local = cluster.mount_node("slave-1")
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "top/0/work", *(f"top/{index}" for index in range(1, 6)), "signals")
    wait_until((local.path / "signals").exists, "the mount shows the directories")
    os.chdir(local.path / "top/0/work")
    parts = ["0", "work"]

    def move_directory(index: int) -> None:
        (local.path / f"top/{index}").stat()  # Its entry must expire before the move.
        (remote / f"top/{index - 1}").rename(remote / f"top/{index}/{index - 1}")
        (remote / f"signals/{index}").touch()
        wait_until((local.path / f"signals/{index}").exists, "the mount shows the later change")
        parts.insert(0, str(index))
        assert Path.cwd() == local.path.joinpath("top", *parts)

    move_directory(1)
    with starve_threads(local.get_daemon_pid(), thread_name, seconds=2):
        for index in range(2, 6):
            move_directory(index)


@contextlib.contextmanager
def run_starved_process() -> Iterator[None]:
    command = [
        "taskset",
        "-c",
        str(max(os.sched_getaffinity(0))),
        "sh",
        "-c",
        "while :; do :; done",
    ]
    with contextlib.ExitStack() as stack:
        processes = [stack.enter_context(subprocess.Popen(command, cwd="/")) for _ in range(8)]
        for process in processes:
            stack.callback(process.kill)
        wait_until(lambda: Path(f"/proc/{processes[0].pid}/comm").read_text() == "sh\n", "sh runs")
        time.sleep(0.2)  # Until it has entered its loop.
        os.sched_setscheduler(processes[0].pid, os.SCHED_IDLE, os.sched_param(0))
        yield


@pytest.mark.needs_root
def test_move_ignores_unrelated_starved_threads(cluster: Cluster) -> None:
    local = cluster.mount_node("slave-1").path
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "0/work", "1", "2", "3", "signals")
    wait_until((local / "signals").exists, "the mount shows the directories")
    os.chdir(local / "0/work")
    with run_starved_process():
        for index in range(1, 4):
            (remote / str(index - 1)).rename(remote / f"{index}/{index - 1}")
            (remote / f"signals/{index}").touch()
            wait_until((local / f"signals/{index}").exists, "the mount shows the later change")
        assert Path.cwd() == local / "3/2/1/0/work"


@mark_known_bug("K36")
@pytest.mark.needs_root
def test_move_ignores_starved_threads_with_unreadable_stacks(cluster: Cluster) -> None:
    prefix = ("setpriv", "--bounding-set=-sys_ptrace")
    local = cluster.mount_node("slave-1", command_prefix=prefix).path
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "old/work", "new", "archive")
    wait_until((local / "archive").exists, "the mount shows the directories")
    command = [*prefix, "sh", "-c", 'cd "$0" && read -r line', str(local / "old/work")]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as shell:

        def wait_for_directory(path: str, timeout: float = 60) -> None:
            link = Path(f"/proc/{shell.pid}/cwd")
            wait_until(lambda: link.readlink() == local / path, f"sh is in {path}", timeout)

        wait_for_directory("old/work")
        (remote / "old/work").rename(remote / "new/work")
        wait_for_directory("new/work")
        with run_starved_process():
            (remote / "new").rename(remote / "archive/new")
            with report_wrong_behavior(TimeoutError):
                wait_for_directory("archive/new/work", timeout=2)


@pytest.mark.needs_root
def test_move_into_a_private_directory_grants_nothing(cluster: Cluster) -> None:
    squashed_config_path = cluster.directory / "clients/read-write/client.toml"
    local = cluster.mount_node("master-1", config_path=squashed_config_path).path
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "work", "private/shared")
    os.setxattr(remote / "private", ACCESS_ACL, encode_acl(f"u::7,u:{USER + 1}:5,g::0,m::5,o::0"))
    (remote / "private/shared").chmod(0o777)
    with switch_user(USER):
        os.chdir(local / "work")
    (remote / "work").rename(remote / "private/shared/work")
    with switch_user(USER):
        assert Path.cwd() == local / "private/shared/work"
        Path("../marker").touch()
        with pytest.raises(PermissionError):
            (local / "private/shared").stat()
    with switch_user(USER + 1):
        (local / "private/shared").stat()
    assert (remote / "private/shared/marker").exists()


def test_directory_moves_while_the_mount_creates_files_in_the_old_parent(cluster: Cluster) -> None:
    local, remote = mount_two_masters(cluster)
    create_directories(remote, "0/work", "1")
    os.chdir(local / "0/work")

    def move_repeatedly() -> None:
        for index in range(20):
            path = f"{1 - index % 2}/work"
            (remote / f"{index % 2}/work").rename(remote / path)
            wait_until(lambda: Path.cwd() == local / path, "the directory has moved")

    def create_and_remove_file() -> None:
        (local / "0/file").touch()
        (local / "0/file").unlink()

    run_during_calls(move_repeatedly, create_and_remove_file)


def test_own_rename_on_a_lagging_mount_is_followed(cluster: Cluster) -> None:
    local = cluster.mount_node("slave-1", "--writable").path
    remote = cluster.mount_node("master-2").path
    create_directories(local, "old/work", "new", "archive")
    os.chdir(local / "old/work")
    (local / "old/work").rename(local / "new/work")
    assert Path.cwd() == local / "new/work"
    (remote / "new").rename(remote / "archive/new")
    Path("own-change").touch()
    check_position(local, remote, "archive/new/work")


def test_paused_mount_does_not_block_the_rename_and_catches_up(cluster: Cluster) -> None:
    local = cluster.mount_node("master-1")
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "old/work", "new")
    os.chdir(local.path / "old/work")
    pid = local.get_daemon_pid()
    os.kill(pid, signal.SIGSTOP)
    (remote / "old/work").rename(remote / "new/work")
    os.kill(pid, signal.SIGCONT)
    wait_until(lambda: Path.cwd() == local.path / "new/work", "the directory has moved")
    (remote / "new").rename(remote / "old/new")
    check_position(local.path, remote, "old/new/work")


def test_restarted_daemon_finds_the_working_directories(cluster: Cluster) -> None:
    local = cluster.mount_node("master-1")
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "old/work", "new")
    os.chdir(local.path / "old/work")
    local.kill_daemon()
    (remote / "old/work").rename(remote / "new/work")
    wait_until(lambda: Path.cwd() == local.path / "new/work", "the directory has moved")
    (remote / "new").rename(remote / "old/new")
    check_position(local.path, remote, "old/new/work")


def test_mounts_that_move_each_others_working_directories_finish(cluster: Cluster) -> None:
    roots = mount_two_masters(cluster)
    create_directories(roots[0], "0/0", "0/1", "1", "2", "3")
    barrier = multiprocessing.Barrier(2, timeout=60)

    def move_other_directory(index: int) -> None:
        root = roots[index]
        os.chdir(root / f"0/{index}")
        for step in range(3):
            barrier.wait()
            (root / f"{step}/{1 - index}").rename(root / f"{step + 1}/{1 - index}")
        wait_until(lambda: Path.cwd() == root / f"3/{index}", "the directory has moved")

    run_in_processes(lambda: move_other_directory(0), lambda: move_other_directory(1))


def test_repeated_visits_and_listings_take_no_commit_each(cluster: Cluster) -> None:
    local = cluster.mount_node("master-1").path
    remote = cluster.mount_node("master-2").path
    count = 300
    create_directories(remote, "work", *(f"tree/{index}" for index in range(count)))
    start_txid = get_txid(cluster)
    for index in range(count):
        assert os.listdir(local / f"tree/{index}") == []
        os.chdir(local / "work")
        os.chdir("/")
    assert get_txid(cluster) - start_txid < count // 2


@pytest.mark.slow
def test_directory_is_followed_while_it_is_used_and_released_afterwards(cluster: Cluster) -> None:
    local = cluster.mount_node("master-1")
    remote = cluster.mount_node("master-2").path
    create_directories(remote, "left", "kept", "new")
    os.chdir(local.path / "left")
    with open_descriptor(Path("."), os.O_PATH) as descriptor:
        os.chdir(local.path / "kept")
        names = ["left", "still-left"]

        def is_released() -> bool:
            (remote / names[0]).rename(remote / names[1])
            names.reverse()
            return os.readlink(f"/proc/self/fd/{descriptor}") != str(local.path / names[0])

        wait_until(is_released, "the mount no longer follows the directory that was left")
    (remote / "kept").rename(remote / "new/kept")
    check_position(local.path, remote, "new/kept")


@pytest.mark.slow
def test_idle_mount_stops_renewing_when_no_process_is_in_it(cluster: Cluster) -> None:
    root = cluster.mount_node("master-1").path
    create_directories(root, "work")
    os.chdir(root / "work")
    os.chdir("/")

    def is_quiet() -> bool:
        start_txid = get_txid(cluster)
        time.sleep(3)  # Nine renewals, or one heartbeat.
        return get_txid(cluster) - start_txid <= 3

    wait_until(is_quiet, "only heartbeats are committed")


def test_locks_on_a_directory_conflict_within_one_mount(cluster: Cluster) -> None:
    path = cluster.mount_node("master-1").path / "directory"
    path.mkdir()
    with open_descriptor(path, os.O_RDONLY) as first, open_descriptor(path, os.O_RDONLY) as second:
        fcntl.flock(first, fcntl.LOCK_EX)
        with pytest.raises(BlockingIOError):
            fcntl.flock(second, fcntl.LOCK_SH | fcntl.LOCK_NB)
        fcntl.flock(first, fcntl.LOCK_UN)
        fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
