"""More than 256 asynchronous writes must not deadlock with the drop of dirty pages.

One process repeatedly stores to 1,024 pages of a shared mapping and takes a lock, which drops them.
Another keeps 512 writes to the rest of that file in flight, with io_submit and O_DIRECT.
Expected: every call returns and succeeds.
With --control, it keeps 32 writes in flight.
"""

import ctypes
import fcntl
import mmap
import os
import struct
from pathlib import Path

import pytest

from kernel_cache_support import SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SETUP, SYS_IO_SUBMIT
from regressions.support.blocked_calls import Mount, Worker, find_blocked_worker, read_kernel_stack
from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

MAPPED_SIZE = 1024 * mmap.PAGESIZE
WRITE_SIZE = 512
LOAD_DURATION = 4
CALL_TIMEOUT = 25


def store_and_lock(path: Path) -> None:
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), MAPPED_SIZE) as mapping:
        for offset in range(0, MAPPED_SIZE, mmap.PAGESIZE):
            mapping[offset] ^= 1
        fcntl.flock(file, fcntl.LOCK_SH)


def submit_writes(descriptor: int, write_count: int) -> None:
    syscall = ctypes.CDLL(None).syscall
    context, count = ctypes.c_ulong(), ctypes.c_long(write_count)
    buffer = ctypes.create_string_buffer(WRITE_SIZE)
    # Each is a struct iocb for IOCB_CMD_PWRITE.
    fields = (1, descriptor, ctypes.addressof(buffer), WRITE_SIZE)
    requests = [
        ctypes.create_string_buffer(struct.pack("16xH2xI3Q16x", *fields, offset))
        for offset in range(MAPPED_SIZE, MAPPED_SIZE + write_count * WRITE_SIZE, WRITE_SIZE)
    ]
    pointers = (ctypes.c_void_p * write_count)(*map(ctypes.addressof, requests))
    events = (ctypes.c_int64 * (4 * write_count))()
    assert syscall(SYS_IO_SETUP, count, ctypes.byref(context)) == 0
    try:
        assert syscall(SYS_IO_SUBMIT, context, count, pointers) == write_count
        assert syscall(SYS_IO_GETEVENTS, context, count, count, events, None) == write_count
        assert set(events[2::4]) == {WRITE_SIZE}
    finally:
        syscall(SYS_IO_DESTROY, context)


def check_calls_return(context: Context, node: str) -> str:
    cluster = Cluster(context).start_nodes("--masters", 1, slaves=1)
    path = Mount(cluster, "--node", node, "--writable").path / "file"
    path.write_bytes(bytes(2 * MAPPED_SIZE))
    descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
    workers = [
        Worker(LOAD_DURATION, store_and_lock, path),
        Worker(LOAD_DURATION, submit_writes, descriptor, 32 if context.is_control else 512),
    ]
    blocked = find_blocked_worker(workers, CALL_TIMEOUT)
    return check_behavior(
        not blocked and not any(worker.has_failed.value for worker in workers),
        f"call_counts={[worker.call_count.value for worker in workers]} "
        f"blocked={blocked and read_kernel_stack(blocked.pid, 4)}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("strict", lambda context: check_calls_return(context, "master-1")),
        Case("lagging", lambda context: check_calls_return(context, "slave-1")),
    ],
    ids=str,
)
def test_async_writes_deadlock(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
