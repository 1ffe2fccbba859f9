"""Cluster-wide locks, and signals that arrive during blocked calls."""

import contextlib
import errno
import fcntl
import functools
import os
import signal
import struct
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from harness import Cluster, run_command, wait_until
from mount_support import (
    expect_errno,
    kill_sequencer_and_first_master,
    mount_two_masters,
    open_descriptor,
    run_in_processes,
)

LockFunction = Callable[[int, int], object]
TRY_EXCLUSIVE = fcntl.LOCK_EX | fcntl.LOCK_NB

with_both_lock_families = pytest.mark.parametrize("set_lock", [fcntl.flock, fcntl.lockf])


@contextlib.contextmanager
def expect_interruption() -> Iterator[None]:
    """Uses SIGALRM, so it belongs in a child process."""

    def raise_error(*_: object) -> None:
        raise InterruptedError

    signal.signal(signal.SIGALRM, raise_error)
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    with pytest.raises(InterruptedError):
        yield


@with_both_lock_families
def test_lock_protects_a_counter(cluster: Cluster, set_lock: LockFunction) -> None:
    roots = mount_two_masters(cluster)
    (roots[0] / "counter").write_text("0")

    def increment_counter(root: Path) -> None:
        for _ in range(20):
            with open_descriptor(root / "counter") as descriptor:
                set_lock(descriptor, fcntl.LOCK_EX)
                os.pwrite(descriptor, b"%d" % (int(os.pread(descriptor, 20, 0)) + 1), 0)

    run_in_processes(*(functools.partial(increment_counter, root) for root in roots * 4))
    assert (roots[1] / "counter").read_text() == "160"


@with_both_lock_families
def test_signal_interrupts_a_lock_wait(cluster: Cluster, set_lock: LockFunction) -> None:
    first, second = mount_two_masters(cluster)

    def wait_for_lock() -> None:
        with open_descriptor(second / "file") as descriptor, expect_interruption():
            set_lock(descriptor, fcntl.LOCK_SH)

    with open_descriptor(first / "file") as holder:
        set_lock(holder, fcntl.LOCK_EX)
        run_in_processes(wait_for_lock)
        set_lock(holder, fcntl.LOCK_UN)
        set_lock(holder, fcntl.LOCK_EX)  # Blocks if the interrupted waiter is still queued.


@with_both_lock_families
def test_relocking_holder_does_not_starve_waiters(cluster: Cluster, set_lock: LockFunction) -> None:
    first, second = mount_two_masters(cluster)
    waiter_count = 7
    (first / "file").touch()

    def relock_repeatedly() -> None:
        with open_descriptor(first / "file") as descriptor:
            set_lock(descriptor, fcntl.LOCK_EX)
            (first / "waiters").mkdir()
            wait_until(lambda: len(os.listdir(first / "waiters")) == waiter_count, "all wait")
            for _ in range(50):
                time.sleep(0.1)
                set_lock(descriptor, fcntl.LOCK_UN)
                set_lock(descriptor, fcntl.LOCK_EX)
                if os.fstat(descriptor).st_size == waiter_count:
                    break
            assert os.fstat(descriptor).st_size == waiter_count

    def lock_once() -> None:
        with open_descriptor(second / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
            wait_until((second / "waiters").exists, "the lock is held")
            (second / f"waiters/{os.getpid()}").touch()
            set_lock(descriptor, fcntl.LOCK_EX)
            os.write(descriptor, b"x")

    run_in_processes(relock_repeatedly, *[lock_once] * waiter_count)


@with_both_lock_families
def test_lock_wait_outlasts_timeout_and_takeover(cluster: Cluster, set_lock: LockFunction) -> None:
    first, second = mount_two_masters(cluster)

    def hold_lock() -> None:
        with open_descriptor(second / "file") as descriptor:
            set_lock(descriptor, fcntl.LOCK_EX)
            (second / "locked").touch()
            time.sleep(11)  # The client's request timeout is 10 s.
            kill_sequencer_and_first_master(cluster)
            os.write(descriptor, b"finished")

    def wait_for_lock() -> None:
        wait_until((first / "locked").exists, "the lock is held")
        with open_descriptor(first / "file") as descriptor:
            set_lock(descriptor, fcntl.LOCK_EX)
            assert os.read(descriptor, 100) == b"finished"

    run_in_processes(hold_lock, wait_for_lock)


def test_closing_any_descriptor_releases_range_locks(cluster: Cluster) -> None:
    first, second = mount_two_masters(cluster)
    with open_descriptor(first / "file") as holder, open_descriptor(second / "file") as other:
        fcntl.lockf(holder, TRY_EXCLUSIVE, 10, 0)
        fcntl.lockf(other, TRY_EXCLUSIVE, 10, 10)
        with expect_errno(errno.EAGAIN):
            fcntl.lockf(other, TRY_EXCLUSIVE, 1, 9)
        (first / "file").read_bytes()
        fcntl.lockf(other, TRY_EXCLUSIVE, 1, 9)


def test_last_close_releases_descriptor_locks_at_once(cluster: Cluster) -> None:
    path = cluster.mount_node().path / "file"
    whole_file = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    for _ in range(20):
        with open_descriptor(path) as holder:
            fcntl.flock(holder, TRY_EXCLUSIVE)
            fcntl.fcntl(holder, fcntl.F_OFD_SETLK, whole_file)
            os.close(os.dup(holder))
            with open_descriptor(path) as other, expect_errno(errno.EAGAIN):
                fcntl.fcntl(other, fcntl.F_OFD_SETLK, whole_file)


def test_mount_without_a_cluster_can_be_interrupted_and_unmounted(cluster: Cluster) -> None:
    mount = cluster.mount_node()
    cluster.stop_all_nodes()

    def look_up_file() -> None:
        with expect_interruption():
            (mount.path / "file").stat()

    run_in_processes(look_up_file)
    assert "request failed" not in mount.log_path.read_text()  # It did not reach its timeout.
    run_command("fusermount3", "-u", mount.path)
    assert mount.daemon.wait(timeout=30) == 0
