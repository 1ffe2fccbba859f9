"""The names and attributes that the kernel of a strict or writable mount caches under windows."""

import contextlib
import errno
import functools
import multiprocessing
import os
import signal
import stat
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.mount import Mount
from harness.upcalls import UpcallCounter
from mount_support import expect_errno, open_descriptor, switch_user

pytestmark = pytest.mark.needs_root

USER = 1001
CALL_COUNT = 200
MOUNT_KINDS = pytest.mark.parametrize(
    "kind", ["--strict", "--writable"], ids=["strict", "writable"]
)


@pytest.fixture
def upcalls(cluster: Cluster) -> UpcallCounter:
    counter = UpcallCounter()
    if not counter.read_counts():
        pytest.skip("the kernel has no tracepoint for FUSE requests")
    return counter


def mount_pair(cluster: Cluster, kind: str, *directories: str) -> tuple[Path, Mount]:
    """Returns another host's mount, which has created `directories`, and the mount under test."""
    writer = cluster.mount_node("master-1").path
    for directory in directories:
        (writer / directory).mkdir(parents=True)
    mount = cluster.mount_node("cache-1", kind)
    wait_until((mount.path / directories[-1]).exists, "the mount shows the directories")
    return writer, mount


def wait_until_cached(upcalls: UpcallCounter, call: Callable[[], object]) -> None:
    """Returns just after `call` has needed no LOOKUP and no GETATTR."""

    def count_requests() -> int:
        counts = upcalls.read_counts()
        return counts["lookup"] + counts["getattr"]

    def is_cached() -> bool:
        for _ in range(CALL_COUNT):
            request_count = count_requests()
            call()
            if count_requests() == request_count:
                return True
        return False

    wait_until(is_cached, "the kernel answers the call")


@contextlib.contextmanager
def stop_processes(*pids: int) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def repeat_check(check: Callable[[int], object]) -> Iterator[Callable[[int], None]]:
    """Repeats `check` in a process. Its argument is the last that the result was called with."""
    context = multiprocessing.get_context("fork")
    step, checked_step = context.RawValue("i", 0), context.RawValue("i", -1)

    def run_checks() -> None:
        while (current_step := step.value) >= 0:
            check(current_step)
            checked_step.value = current_step

    process = context.Process(target=run_checks)
    process.start()
    try:
        yield lambda value: setattr(step, "value", value)
        wait_until(lambda: checked_step.value == step.value or not process.is_alive(), "it has run")
    finally:
        step.value = -1
        process.join()
    assert process.exitcode == 0


@MOUNT_KINDS
def test_kernel_resolves_deep_paths_for_other_users(
    cluster: Cluster, upcalls: UpcallCounter, kind: str
) -> None:
    writer, mount = mount_pair(cluster, kind, "a/b/c/d/e/f/g/h")
    (writer / "a/file").touch()
    wait_until((mount.path / "a/file").exists, "the mount shows the file")
    with switch_user(USER), open_descriptor(mount.path / "a/file", os.O_RDONLY) as file:
        wait_until_cached(upcalls, (mount.path / "a/b/c/d/e/f/g/h").stat)
        wait_until_cached(upcalls, (mount.path / "a/b/c/d/e/f/g/h/absent").exists)
        wait_until_cached(upcalls, lambda: (mount.path.stat(), os.fstat(file)))


def run_first(function: Callable[[], None]) -> contextlib.AbstractContextManager[None]:
    function()
    return contextlib.nullcontext()


FAULTS: dict[str, Callable[[Mount], contextlib.AbstractContextManager[object]]] = {
    "none": lambda mount: contextlib.nullcontext(),
    "paused_daemon": lambda mount: stop_processes(mount.get_daemon_pid()),
    "paused_supervisor": lambda mount: stop_processes(mount.get_supervisor_pid()),
    "both_paused": lambda mount: stop_processes(mount.get_supervisor_pid(), mount.get_daemon_pid()),
    "killed_daemon": lambda mount: run_first(mount.kill_daemon),
    "killed_supervisor": lambda mount: run_first(mount.kill_supervisor),
}


@MOUNT_KINDS
def test_remote_rename_ends_the_cached_names_during_each_fault(
    cluster: Cluster, upcalls: UpcallCounter, kind: str
) -> None:
    """Even a lagging mount must resolve these opens as the masters do, since `rm -rf` uses them."""
    writer, mount = mount_pair(cluster, kind, *(f"{name}/staging" for name in FAULTS))

    def list_names(directory: Path) -> list[str]:
        names = []
        for name in ("staging", "42"):
            with (
                contextlib.suppress(FileNotFoundError),
                open_descriptor(directory / name, os.O_PATH) as descriptor,
            ):
                os.fstat(descriptor)
                names.append(name)
        return names

    for name, inject_fault in FAULTS.items():
        directory = mount.path / name

        def check_names(step: int) -> None:
            assert list_names(directory) == ["42"] or step == 0

        with repeat_check(check_names) as set_step:
            wait_until_cached(upcalls, lambda: list_names(directory))
            with inject_fault(mount):
                (writer / name / "staging").rename(writer / name / "42")
                set_step(1)
            check_names(1)


def test_reply_that_a_paused_daemon_has_chosen_gets_no_timeout(
    cluster: Cluster, upcalls: UpcallCounter
) -> None:
    """The daemon writes it after the change and stops again, while the supervisor stays paused."""
    writer, mount = mount_pair(cluster, "--strict", "directory")
    daemon_pid = mount.get_daemon_pid()
    command = ["strace", "-qq", "--trace=writev", "--inject=writev:delay_enter=600s"]
    with open_descriptor(mount.path / "directory", os.O_PATH) as directory:

        def check_mode(step: int) -> None:
            assert stat.S_IMODE(os.fstat(directory).st_mode) == 0o700 or step == 0

        with repeat_check(check_mode) as set_step, stop_processes(mount.get_supervisor_pid()):
            wait_until_cached(upcalls, lambda: os.fstat(directory))
            with subprocess.Popen([*command, f"-p{daemon_pid}"], stderr=subprocess.PIPE) as tracer:
                try:
                    assert tracer.stderr is not None
                    if tracer.stderr.read(6) != b"writev":
                        pytest.skip("strace cannot attach to the daemon")
                    (writer / "directory").chmod(0o700)
                    set_step(1)
                    with stop_processes(daemon_pid):
                        tracer.kill()
                        time.sleep(0.3)  # A timeout in that reply would now answer the next call.
                finally:
                    tracer.kill()


@contextlib.contextmanager
def delay_requests(
    daemon_pid: int, change: Callable[[], object], signal_number: int = signal.SIGCONT
) -> Iterator[None]:
    """Stops the daemon, and sends it `signal_number` after `change`."""

    def change_and_resume() -> None:
        try:
            change()
        finally:
            os.kill(daemon_pid, signal_number)

    os.kill(daemon_pid, signal.SIGSTOP)
    thread = threading.Timer(0.1, change_and_resume)
    thread.start()
    try:
        yield
    finally:
        thread.join()


@MOUNT_KINDS
def test_changes_through_cached_names_lose_their_races(
    cluster: Cluster, upcalls: UpcallCounter, kind: str
) -> None:
    """The kernel finds each directory without a request, before another host moves it."""
    writer, mount = mount_pair(cluster, kind, "first/source", "second/source", "third/source")
    daemon_pid = mount.get_daemon_pid()

    def replace_directory() -> None:
        (writer / "second/source").rename(writer / "second/moved")
        (writer / "second/source").mkdir()

    source = mount.path / "second/source"
    with open_descriptor(source, os.O_RDONLY) as moved:
        wait_until_cached(upcalls, source.stat)
        with delay_requests(daemon_pid, replace_directory):
            source.rmdir()
        os.mkdir("inner", dir_fd=moved)
    assert os.listdir(writer / "second") == ["moved"]

    for name, signal_number in (("first", signal.SIGCONT), ("third", signal.SIGKILL)):
        source = mount.path / name / "source"
        rename = functools.partial(os.rename, writer / name / "source", writer / name / "new")
        wait_until_cached(upcalls, source.stat)
        with delay_requests(daemon_pid, rename, signal_number), expect_errno(errno.ENOENT):
            source.rename(source.with_name("new"))


@MOUNT_KINDS
def test_working_directory_that_sent_no_request_is_followed(
    cluster: Cluster, upcalls: UpcallCounter, kind: str
) -> None:
    writer, mount = mount_pair(cluster, kind, "directory/inner")
    with open_descriptor(mount.path / "directory/inner", os.O_PATH) as inner, contextlib.chdir("/"):
        wait_until_cached(upcalls, lambda: os.fstat(inner))
        os.fchdir(inner)
        (writer / "directory").rename(writer / "moved")
        # Under load, the rename may stop waiting for the daemon before that has found this process.
        link = Path("/proc/self/cwd")
        wait_until(lambda: link.readlink() == mount.path / "moved/inner", "the kernel has moved it")
