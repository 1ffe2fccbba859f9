"""An asynchronous read into a shared mapping of the same mount must not deadlock the daemon.

Steps, on one strict mount: a process copies `source` into a MAP_SHARED mapping of `destination`
with io_submit. Another process repeats open and close of `destination`.
Expected: every call returns, and the mount still answers a stat of another name.
With --control, the read goes to private memory, from which the process stores to the mapping.
"""

import ctypes
import functools
import mmap
import os
import struct
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, poll_until, start_call
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount, Worker, find_blocked_worker, read_kernel_stack

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = (
    (206, 208, 209) if os.uname().machine == "x86_64" else (0, 4, 2)
)
IOCB_CMD_PREAD = 0
FILE_SIZE = 16384
LOAD_DURATION = 10
CALL_TIMEOUT = 25


@functools.cache
def prepare_copy(root: Path) -> tuple[ctypes.c_ulong, int, mmap.mmap]:
    aio_context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(aio_context)) == 0
    return (
        aio_context,
        os.open(root / "source", os.O_RDONLY),
        mmap.mmap(os.open(root / "destination", os.O_RDWR), 0),
    )


def copy_file(root: Path, uses_private_buffer: bool) -> None:
    aio_context, source, mapping = prepare_copy(root)
    buffer: bytearray | mmap.mmap = bytearray(FILE_SIZE) if uses_private_buffer else mapping
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    control_block = ctypes.c_char_p(
        struct.pack("16xHhIQQq16x", IOCB_CMD_PREAD, 0, source, address, FILE_SIZE, 0)
    )
    count = ctypes.c_long(1)
    assert LIBC.syscall(SYS_IO_SUBMIT, aio_context, count, ctypes.byref(control_block)) == 1
    assert (
        LIBC.syscall(
            SYS_IO_GETEVENTS, aio_context, count, count, ctypes.create_string_buffer(32), None
        )
        == 1
    )
    if uses_private_buffer:
        mapping[:] = buffer


def open_destination(root: Path) -> None:
    os.close(os.open(root / "destination", os.O_RDONLY))


def run_scenario(context: Context) -> str:
    mount = Mount(Cluster(context).start_nodes("--masters", 3))
    (mount.path / "source").write_bytes(os.urandom(FILE_SIZE))
    (mount.path / "destination").write_bytes(bytes(FILE_SIZE))
    workers = [
        Worker(LOAD_DURATION, copy_file, mount.path, context.is_control),
        Worker(LOAD_DURATION, open_destination, mount.path),
    ]
    is_blocked = find_blocked_worker(workers, CALL_TIMEOUT) is not None
    answers_stat = poll_until(start_call(os.stat, mount.path / "other").done, 3)
    return check_behavior(
        not is_blocked and answers_stat and not any(worker.has_failed.value for worker in workers),
        f"copy_count={workers[0].call_count.value} is_blocked={is_blocked} "
        f"answers_stat={answers_stat} event loop: {read_kernel_stack(mount.daemon.pid, 4)}",
    )


@pytest.mark.parametrize("case", [Case("async_read", run_scenario)], ids=str)
def test_async_read_deadlocks_daemon(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
