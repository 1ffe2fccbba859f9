"""A mount outlives its daemon and its supervisor, and ends without leaving either behind."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness import Cluster, ClusterFactory, pause_daemon, run_command, wait_until
from harness.history.system_calls import read_with_splice
from harness.mount import Mount, find_daemon_pid, find_supervisor_pid, is_mounted
from harness.process import get_cpu_seconds, read_process_counter
from kernel_cache_support import supports_shared_mappings, read_with_sendfile
from mount_support import expect_errno, open_descriptor, run_in_processes

pytestmark = pytest.mark.needs_root

PTRACE_SEIZE = 0x4206
WAIT_ALL = 0x40000000  # __WALL


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    return start_cluster(masters=3, slaves=1, caches=0)


@pytest.fixture
def bind_point(cluster: Cluster, scratch_directory: Path) -> Iterator[Path]:
    path = scratch_directory / "bind"
    path.mkdir()
    yield path
    run_command("umount", "--lazy", "--no-canonicalize", path, check=False)


def wait_for_exit(mount: Mount) -> None:
    wait_until(
        lambda: not find_daemon_pid(mount.path) and not find_supervisor_pid(mount.path),
        "the daemon and the supervisor have exited",
    )


def start_blocked_process(*command: str | Path) -> subprocess.Popen[str]:
    """Returns once the process waits for the reply to a FUSE request."""
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    wait_channel = Path(f"/proc/{process.pid}/wchan")
    samples: list[bool] = []

    def stays_blocked() -> bool:
        samples.append(wait_channel.read_text().startswith(("request_wait", "fuse_", "__fuse")))
        return samples[-10:] == [True] * 10

    wait_until(stays_blocked, f"{command} waits for the mount")
    return process


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSEGV])
def test_dead_daemon_is_replaced_under_the_same_mount(
    cluster: Cluster, bind_point: Path, signal_number: int
) -> None:
    mount = cluster.mount_node()
    run_command("mount", "--bind", mount.path, bind_point)
    for round_number in range(3):
        (mount.path / "file").write_text(f"round {round_number}")
        mount.kill_daemon(signal_number)
        assert (bind_point / "file").read_text() == f"round {round_number}"
    assert mount.daemon.wait() == -signal_number


# After the second delay, the new daemon opens its first file just before its first lease term ends.
@pytest.mark.parametrize("open_delay", [0, 0.87])
def test_handles_of_a_dead_daemon_fail_and_reach_no_other_file(
    cluster: Cluster, open_delay: float
) -> None:
    mount = cluster.mount_node()
    old_file = os.open(mount.path / "old", os.O_RDWR | os.O_CREAT)
    old_directory = os.open(mount.path, os.O_RDONLY)
    os.write(old_file, b"old")
    mount.kill_daemon()
    assert (mount.path / "old").stat().st_size == 3
    open_time = time.monotonic() + open_delay

    def read_fails_with_eio() -> bool:
        with pytest.raises(OSError) as failure:
            os.pread(old_file, 3, 0)
        return failure.value.errno == errno.EIO

    wait_until(read_fails_with_eio, "the fence is lowered, so that it causes no EPERM")
    time.sleep(max(0, open_time - time.monotonic()))
    with open_descriptor(mount.path / "new") as new_file, os.scandir(mount.path):
        os.write(new_file, b"new")
        calls: list[Callable[[], object]] = [
            lambda: os.pread(old_file, 3, 0),
            lambda: os.pwrite(old_file, b"bad", 0),
            lambda: os.ftruncate(old_file, 0),
            lambda: os.close(old_file),
        ]
        for call in calls:
            with expect_errno(errno.EIO):
                call()
        assert sorted(os.listdir(old_directory)) == ["new", "old"]
        os.close(old_directory)
        assert os.pread(new_file, 9, 0) == b"new"
    assert (mount.path / "old").read_text() == "old"


def test_fstat_during_a_lookup_leaves_no_old_size_in_a_dead_daemons_handle(
    cluster: Cluster,
) -> None:
    path, mount = cluster.mount_node().path / "file", cluster.mount_node()
    path.write_bytes(b"old")
    os.link(path, path.with_name("link"))
    descriptor = os.open(mount.path / "file", os.O_RDONLY)
    mount.kill_daemon()
    os.listdir(mount.path)
    time.sleep(1.5)

    def stat_during_lookup() -> None:
        core, *other_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(mount.get_daemon_pid(), other_cores or [core])
        os.sched_setaffinity(0, [core])
        with pause_daemon(mount):
            if (child := os.fork()) == 0:
                os.open(mount.path / "link", os.O_PATH)
                os._exit(0)
            time.sleep(0.3)
            with contextlib.suppress(PermissionError):
                os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        end_time = time.monotonic() + 0.1
        while time.monotonic() < end_time:
            pass  # The lookup is answered, but its caller cannot run.
        with contextlib.suppress(OSError):
            os.fstat(descriptor)
        os.waitpid(child, 0)

    run_in_processes(stat_during_lookup)
    path.write_bytes(b"oldnew")
    time.sleep(3)
    (mount.path / "other").write_bytes(b"other")
    assert (mount.path / "other").read_bytes() == b"other"  # Lowers the fence.
    with pytest.raises(OSError):
        read_with_splice(descriptor, 1, 3)
    with contextlib.suppress(OSError):
        os.close(descriptor)


def test_call_in_flight_fails_with_eio(cluster: Cluster) -> None:
    mount = cluster.mount_node()
    (mount.path / "lock").touch()
    with open_descriptor(cluster.mount_node().path / "lock") as holder:
        os.lockf(holder, os.F_LOCK, 0)
        script = f"import os; os.lockf(os.open('{mount.path}/lock', os.O_RDWR), os.F_LOCK, 0)"
        waiter = start_blocked_process("/usr/bin/python3", "-c", script)
        mount.kill_daemon()
        assert "Input/output error" in waiter.communicate(timeout=60)[1]


def test_query_in_flight_is_answered_by_the_next_daemon(cluster: Cluster) -> None:
    mount = cluster.mount_node(None, "--hard")
    (cluster.mount_node().path / "file").touch()
    cluster.kill_nodes("master-1", "master-2")
    time.sleep(1.5)  # The leases end.
    query = start_blocked_process("stat", mount.path / "file")
    mount.kill_daemon()
    cluster.start_all_nodes()
    assert query.communicate(timeout=120)[1] == ""


@pytest.mark.parametrize("node_name", ["master-1", "slave-1"])
def test_listing_continues_after_a_restart(cluster: Cluster, node_name: str) -> None:
    names = [f"{index:0250}" for index in range(300)]
    directory = cluster.mount_node().path
    for name in names:
        (directory / name).touch()
    mount = cluster.mount_node(node_name)
    cluster.run_client_command("wait", mount.path)
    with os.scandir(mount.path) as entries:
        first_name = next(entries).name
        mount.kill_daemon()
        assert sorted([first_name, *(entry.name for entry in entries)]) == names


def test_working_directories_survive_in_the_tree_and_in_snapshots(cluster: Cluster) -> None:
    mount = cluster.mount_node()
    (mount.path / "work").mkdir()
    for name in ("first", "second"):
        (mount.path / "work/file").write_text(name)
        cluster.run_client_command("snapshot", "create", name)
    (mount.path / "work/file").write_text("live")
    expected_texts = {mount.path / "work": "live", mount.path / ".snapshots/first/work": "first"}
    shells = {
        directory: subprocess.Popen(
            ["sh", "-c", "read _; cat file; /bin/pwd"],
            cwd=directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        for directory in expected_texts
    }
    mount.kill_daemon()
    assert (mount.path / ".snapshots/second/work/file").read_text() == "second"
    for directory, text in expected_texts.items():
        assert (directory / "file").read_text() == text
        assert shells[directory].communicate("\n")[0] == f"{text}{directory}\n"


def test_restarted_daemon_keeps_the_kind_of_mount(cluster: Cluster) -> None:
    path = cluster.mount_node().path / "file"
    path.write_text("old")
    cluster.run_client_command("snapshot", "create", "before")
    path.write_text("new")
    cluster.wait_for_equal_digests()
    snapshot, lagging = cluster.mount_node(None, "--snapshot=before"), cluster.mount_node("slave-1")
    snapshot.kill_daemon()
    assert (snapshot.path / "file").read_text() == "old"
    cluster.kill_nodes("master-1", "master-2")
    lagging.kill_daemon()
    assert (lagging.path / "file").stat().st_size == 3


def test_acknowledged_writes_survive_kills_under_load(cluster: Cluster) -> None:
    mount = cluster.mount_node()
    acknowledged_names: list[str] = []
    is_finished = False

    def write_files(prefix: int) -> None:
        index = 0
        while not is_finished:
            index += 1
            name = f"{prefix}-{index}"
            try:
                (mount.path / name).write_text(name)
                acknowledged_names.append(name)
                assert (mount.path / name).read_text() == name
            except OSError as error:
                # A read that waits at the fence is denied.
                assert error.errno in (errno.EIO, errno.EPERM)

    with ThreadPoolExecutor() as pool:
        writers = [pool.submit(write_files, prefix) for prefix in range(4)]
        try:
            for _ in range(5):
                target_count = len(acknowledged_names) + 20
                wait_until(lambda: len(acknowledged_names) >= target_count, "the writers go on")
                mount.kill_daemon()
        finally:
            is_finished = True
        for writer in writers:
            writer.result()
    assert all((mount.path / name).read_text() == name for name in acknowledged_names)


def test_call_waits_for_a_killed_daemon_that_is_slow_to_exit(cluster: Cluster) -> None:
    mount = cluster.mount_node()
    # A traced thread outlasts its process until the tracer reaps it.
    thread_id = sorted(
        map(int, os.listdir(f"/proc/{mount.daemon.pid}/task")), key=mount.daemon.pid.__eq__
    )[0]
    if ctypes.CDLL(None).ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
        pytest.skip("ptrace cannot attach to the daemon")
    mount.daemon.kill()
    with ThreadPoolExecutor() as executor:
        time.sleep(0.5)
        call = executor.submit((mount.path / "directory").mkdir)
        time.sleep(0.5)
        os.waitpid(thread_id, WAIT_ALL)
        call.result()


def test_crash_loop_backs_off_and_fails_calls_until_it_ends(cluster: Cluster) -> None:
    config_path = cluster.directory / "copy.toml"
    shutil.copy(cluster.config_path, config_path)
    mount = cluster.mount_node(config_path=config_path)
    (mount.path / "file").write_text("contents")
    config_path.unlink()
    mount.daemon.kill()
    wait_until(lambda: "the daemon has died" in mount.log_path.read_text(), "it has exited")
    with expect_errno(errno.EIO):
        (mount.path / "file").read_text()
    assert 3 < mount.log_path.read_text().count("the daemon has died") < 10
    shutil.copy(cluster.config_path, config_path)
    wait_until(lambda: os.access(mount.path / "file", os.R_OK), "a daemon serves again")
    assert (mount.path / "file").read_text() == "contents"


def test_restart_ends_a_wait_for_the_own_bind_mount(cluster: Cluster, bind_point: Path) -> None:
    mount = cluster.mount_node(command_prefix=("env", f"LD_LIBRARY_PATH={bind_point}/lib"))
    (mount.path / "file").touch()
    run_command("mount", "--bind", mount.path, bind_point)
    mount.daemon.kill()
    mount.daemon.wait()
    wait_until(
        lambda: run_command("stat", mount.path / "file", check=False).returncode == 0,
        "a daemon serves again",
    )


def test_daemon_and_supervisor_replace_each_other(cluster: Cluster) -> None:
    mount = cluster.mount_node()
    for _ in range(2):
        with open_descriptor(mount.path / "file") as descriptor:
            mount.kill_supervisor()
            os.write(descriptor, b"contents")
        mount.kill_daemon()
        assert (mount.path / "file").read_text() == "contents"


def test_processes_exit_when_the_last_bind_mount_goes(cluster: Cluster, bind_point: Path) -> None:
    mount = cluster.mount_node()
    run_command("mount", "--bind", mount.path, bind_point)
    run_command("umount", mount.path)
    mount.kill_daemon()
    (bind_point / "file").write_text("contents")
    assert (bind_point / "file").read_text() == "contents"
    run_command("umount", bind_point)
    wait_for_exit(mount)


@pytest.mark.parametrize("paused_process", ["daemon", "supervisor"])
def test_unmount_needs_neither_process(cluster: Cluster, paused_process: str) -> None:
    mount = cluster.mount_node()
    (mount.path / "file").write_text("contents")
    assert (mount.path / "file").read_text() == "contents"
    pid = mount.daemon.pid if paused_process == "daemon" else mount.get_supervisor_pid()
    os.kill(pid, signal.SIGSTOP)
    run_command("umount", "--no-canonicalize", mount.path, timeout=60)  # Without a stat.
    os.kill(pid, signal.SIGCONT)
    assert mount.daemon.wait(timeout=60) == 0
    wait_for_exit(mount)


@pytest.mark.parametrize("receiver", ["daemon", "restarted daemon", "supervisor"])
def test_sigterm_ends_the_mount_and_reads_of_cached_pages(cluster: Cluster, receiver: str) -> None:
    mount = cluster.mount_node()
    (mount.path / "file").write_text("contents")
    if receiver == "restarted daemon":
        mount.kill_daemon()
    descriptor = os.open(mount.path / "file", os.O_RDONLY)
    assert read_with_sendfile(descriptor) == b"contents"
    pid = mount.get_supervisor_pid() if receiver == "supervisor" else mount.get_daemon_pid()
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_mounted(mount.path), "the mount is gone")
    wait_until(lambda: not find_daemon_pid(mount.path), "the daemon has exited")
    with pytest.raises(OSError):
        read_with_sendfile(descriptor)
    with pytest.raises(OSError):
        os.close(descriptor)
    wait_for_exit(mount)
    assert mount.daemon.wait() == (-signal.SIGKILL if receiver == "restarted daemon" else 0)


def test_sigterm_leaves_another_mount_at_the_same_path(cluster: Cluster, bind_point: Path) -> None:
    mount = cluster.mount_node()
    run_command("mount", "--move", mount.path, bind_point)
    run_command("mount", "-t", "tmpfs", "tmpfs", mount.path)
    mount.daemon.terminate()
    assert mount.daemon.wait(timeout=60) == 0
    assert not is_mounted(bind_point)
    wait_for_exit(mount)
    run_command("umount", mount.path)


def test_supervisor_is_small_and_sleeps_while_the_mount_is_used(cluster: Cluster) -> None:
    mount = cluster.mount_node()
    pid = mount.get_supervisor_pid()
    wait_until(lambda: "poll" in Path(f"/proc/{pid}/wchan").read_text(), "the supervisor waits")
    wake_count = read_process_counter(pid, "status", "voluntary_ctxt_switches")
    cpu_seconds = get_cpu_seconds(pid)
    for index in range(100):
        (mount.path / str(index)).mkdir()
    assert read_process_counter(pid, "status", "voluntary_ctxt_switches") <= wake_count + 2
    assert get_cpu_seconds(pid) <= cpu_seconds + 0.02
    assert read_process_counter(pid, "status", "RssAnon") < 16 * 1024


def test_locks_of_a_dead_daemon_end_before_its_session_expires(cluster: Cluster) -> None:
    mount, other = cluster.mount_node(), cluster.mount_node()
    for _ in range(2):
        holder = os.open(mount.path / "lock", os.O_RDWR | os.O_CREAT)
        fcntl.flock(holder, fcntl.LOCK_EX)
        start_time = time.monotonic()
        mount.kill_daemon()
        with open_descriptor(other.path / "lock") as waiter:
            fcntl.flock(waiter, fcntl.LOCK_EX)
        # A session expires 15 s after its last heartbeat.
        assert time.monotonic() - start_time < 8
        with expect_errno(errno.EIO):
            os.close(holder)


def test_restarted_daemon_refuses_another_cluster(
    cluster: Cluster, start_cluster: ClusterFactory
) -> None:
    other_cluster = start_cluster(masters=1, slaves=0, caches=0)
    link = cluster.directory.with_name("link")
    link.symlink_to(cluster.directory)
    mount = cluster.mount_node(config_path=link / "client.toml")
    link.unlink()
    link.symlink_to(other_cluster.directory)
    mount.daemon.kill()
    wait_until(lambda: "another volume" in mount.log_path.read_text(), "it is refused")
    with expect_errno(errno.EROFS):  # As on any mount that reaches no master of its volume.
        (mount.path / "directory").mkdir()


def test_fence_holds_reads_through_a_bind_mount_and_a_new_supervisor(
    cluster: Cluster, bind_point: Path
) -> None:
    mount, path = cluster.mount_node(), cluster.mount_node().path / "file"
    path.write_text("old")
    run_command("mount", "--bind", mount.path, bind_point)
    run_command("umount", mount.path)
    with open_descriptor(bind_point / "file", os.O_RDONLY) as reader, ThreadPoolExecutor() as pool:
        for text in ("new", "longer"):
            assert read_with_sendfile(reader) == path.read_bytes()
            mount.kill_supervisor()
            mount.daemon.send_signal(signal.SIGSTOP)
            try:
                path.write_text(text)
                read = pool.submit(read_with_sendfile, reader)
                assert not wait([read], timeout=1).done
            finally:
                mount.daemon.send_signal(signal.SIGCONT)
            assert read.result() == text.encode()


def test_fence_holds_reads_without_the_supervisor_while_the_quorum_is_lost(
    cluster: Cluster,
) -> None:
    mount = cluster.mount_node()
    (mount.path / "file").write_text("contents")
    with open_descriptor(mount.path / "file", os.O_RDONLY) as reader:
        assert read_with_sendfile(reader) == b"contents"
        os.kill(mount.get_supervisor_pid(), signal.SIGSTOP)
        cluster.kill_nodes("master-1", "master-2")
        time.sleep(1)  # The lease term.
        with pytest.raises(OSError):
            read_with_sendfile(reader)


@pytest.mark.parametrize("ending", ["daemon killed", "forced unmount"])
def test_cached_pages_are_not_served_after_their_daemon(cluster: Cluster, ending: str) -> None:
    mount, path = cluster.mount_node(), cluster.mount_node().path / "file"
    path.write_text("old")
    reader = os.open(mount.path / "file", os.O_RDONLY)
    assert read_with_sendfile(reader) == b"old"
    if ending == "daemon killed":
        mount.kill_daemon()
    else:
        run_command("umount", "--force", "--lazy", mount.path)
    path.write_text("new")
    with pytest.raises(OSError):
        read_with_sendfile(reader)
    if ending == "daemon killed":
        with open_descriptor(mount.path / "file", os.O_RDONLY) as new_reader:
            assert read_with_sendfile(new_reader) == b"new"
        path.write_text("newest")
        with pytest.raises(OSError):
            read_with_sendfile(reader)
    with contextlib.suppress(OSError):
        os.close(reader)


def test_restarted_lagging_mount_does_not_go_backward(cluster: Cluster) -> None:
    mount = cluster.mount_node("slave-1")
    cluster.stop_node("slave-1")
    (cluster.mount_node().path / "file").touch()
    wait_until((mount.path / "file").exists, "the mount shows the file through a master")
    cluster.kill_nodes("master-1", "master-2", "master-3")
    cluster.start_node("slave-1")
    mount.kill_daemon()
    with expect_errno(errno.EIO):
        (mount.path / "file").stat()


@pytest.mark.parametrize("node_name", ["master-1", "slave-1"])
def test_file_is_usable_while_a_dead_daemons_handle_stays_open(
    cluster: Cluster, bind_point: Path, node_name: str
) -> None:
    remote_path = cluster.mount_node().path / "file"
    remote_path.write_bytes(b"old")
    mount = cluster.mount_node(node_name, "--writable")
    cluster.run_client_command("wait", mount.path)
    (bind_path := bind_point / "file").touch()
    run_command("mount", "--bind", mount.path / "file", bind_path)
    old_reader = os.open(bind_path, os.O_RDONLY)
    try:
        for _ in range(2):
            assert bind_path.read_bytes() == remote_path.read_bytes()
            mount.kill_daemon()
            with open_descriptor(bind_path, os.O_WRONLY | os.O_APPEND) as appender:
                os.write(appender, b"-appended")
                assert os.lseek(appender, 0, os.SEEK_CUR) == remote_path.stat().st_size
            with open_descriptor(bind_path, os.O_RDONLY) as new_reader:
                assert read_with_sendfile(new_reader) == remote_path.read_bytes()
            old_size = remote_path.stat().st_size
            remote_path.write_bytes(b"n" * (old_size + 1))
            cluster.run_client_command("wait", mount.path)
            for offset in (0, old_size):
                with pytest.raises(OSError):
                    read_with_splice(old_reader, 1, offset)
    finally:
        with contextlib.suppress(OSError):
            os.close(old_reader)
        run_command("umount", "--lazy", "--no-canonicalize", bind_path)


@pytest.mark.skipif(not supports_shared_mappings(), reason="MAP_SHARED needs Linux 6.6")
def test_mapping_cannot_store_under_the_lock_of_a_dead_daemon(cluster: Cluster) -> None:
    remote_path, mount = cluster.mount_node().path / "file", cluster.mount_node()
    remote_path.write_bytes(b"old")

    def store_after_restart() -> None:
        old_file = os.open(mount.path / "file", os.O_RDWR)
        fcntl.flock(old_file, fcntl.LOCK_EX)
        old_mapping = mmap.mmap(old_file, 3)
        mount.kill_daemon()
        new_mapping = mmap.mmap(os.open(mount.path / "file", os.O_RDWR), 3)
        assert new_mapping[:] == b"old"
        old_mapping[:] = b"bad"
        with pytest.raises(OSError):
            old_mapping.flush()

    run_in_processes(store_after_restart)
    assert remote_path.read_bytes() == b"old"
