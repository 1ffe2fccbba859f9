"""Shared functions for tests of the calls that the kernel answers from its cache."""

import concurrent.futures
import contextlib
import ctypes
import fcntl
import itertools
import os
import struct
import termios
import threading
from collections.abc import Callable, Container
from pathlib import Path
from typing import TypeVar

from harness import Cluster, wait_until
from harness.mount import DENY_FSOPEN, Mount
from mount_support import mount_in_pid_namespace

T = TypeVar("T")
Reader = Callable[[int], bytes]

MAX_FILE_SIZE = 1 << 20
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = range(206, 210)
# sendfile, splice, copy_file_range, io_submit and io_getevents.
READ_CALL_NUMBERS = {str(number) for number in (40, 275, 326, SYS_IO_SUBMIT, SYS_IO_GETEVENTS)}
# Successive sizes of one file: equal, larger and smaller, within a page and across pages.
REPLACEMENT_SIZES = (3, 3, 6, 0, 2, 300_000, 300_000, 4096, 700_000, 1)
MOUNT_KINDS = ["fence", "no_fence", "pid_namespace", "pid_namespace_no_fence"]


def read_with_sendfile(descriptor: int) -> bytes:
    with open(os.memfd_create("output"), "rb") as output:
        os.sendfile(output.fileno(), descriptor, 0, MAX_FILE_SIZE)
        return os.pread(output.fileno(), MAX_FILE_SIZE, 0)


def read_with_splice(descriptor: int) -> bytes:
    splice = os.splice  # type: ignore[attr-defined]
    data = b""
    read_end, write_end = os.pipe()
    with open(read_end, "rb", buffering=0) as pipe, open(write_end, "wb"):
        while size := splice(descriptor, write_end, MAX_FILE_SIZE, offset_src=len(data)):
            data += pipe.read(size)
    return data


def read_asynchronously(descriptor: int) -> bytes:
    syscall = ctypes.CDLL(None, use_errno=True).syscall
    context, one, event = ctypes.c_ulong(), ctypes.c_long(1), (ctypes.c_int64 * 4)()
    buffer = ctypes.create_string_buffer(4096)
    data = b""
    assert syscall(SYS_IO_SETUP, one, ctypes.byref(context)) == 0
    try:
        while True:
            # A struct iocb for IOCB_CMD_PREAD.
            fields = (descriptor, ctypes.addressof(buffer), len(buffer), len(data))
            request = ctypes.create_string_buffer(struct.pack("20xI3Q16x", *fields))
            if syscall(SYS_IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) != 1:
                raise OSError(ctypes.get_errno(), "io_submit failed")
            assert syscall(SYS_IO_GETEVENTS, context, one, one, event, None) == 1
            size = event[2]
            if size < 0:
                raise OSError(-size, os.strerror(-size))
            if size == 0:
                return data
            data += buffer.raw[:size]
    finally:
        syscall(SYS_IO_DESTROY, context)


def make_copier(output: int) -> Reader:
    """Returns a reader that uses copy_file_range, to a region of `output` for each call."""
    offsets = itertools.count(0, MAX_FILE_SIZE)

    def copy(descriptor: int) -> bytes:
        base, size = next(offsets), 0
        while count := os.copy_file_range(descriptor, output, MAX_FILE_SIZE, size, base + size):
            size += count
        return os.pread(output, size, base)

    return copy


def supports_shared_mappings() -> bool:
    return tuple(map(int, os.uname().release.split(".")[:2])) >= (6, 6)


def get_unread_byte_count(descriptor: int) -> int:
    return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), "little")


def replace_contents(descriptor: int, size: int) -> bytes:
    """Returns the new contents. The mtime stays zero, so it does not reveal the change."""
    data = os.urandom(size)
    os.pwrite(descriptor, data, 0)
    os.ftruncate(descriptor, size)
    os.utime(descriptor, (0, 0))
    return data


def mount_reader(cluster: Cluster, node_name: str, *options: str, has_fence: bool = True) -> Mount:
    return cluster.mount_node(node_name, *options, command_prefix=() if has_fence else DENY_FSOPEN)


def mount_kind(cluster: Cluster, kind: str) -> Path:
    if kind == "pid_namespace":
        return mount_in_pid_namespace(cluster, "master-2")
    if kind == "pid_namespace_no_fence":
        prefix = ("unshare", "--pid", "--kill-child", *DENY_FSOPEN)
        return cluster.mount_node("master-2", command_prefix=prefix).path
    return mount_reader(cluster, "master-2", has_fence=kind == "fence").path


def start_read(read: Callable[[], T]) -> concurrent.futures.Future[T]:
    return start_call(read, READ_CALL_NUMBERS)


def start_call(
    function: Callable[[], T], call_numbers: Container[str]
) -> concurrent.futures.Future[T]:
    """Runs `function` on a thread, and returns once it has ended or waits in `call_numbers`."""
    future: concurrent.futures.Future[T] = concurrent.futures.Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except OSError as error:
            future.set_exception(error)

    thread = threading.Thread(target=run_function, daemon=True)
    thread.start()

    def is_blocked() -> bool:
        with contextlib.suppress(OSError):
            call = Path(f"/proc/self/task/{thread.native_id}/syscall").read_text()
            return call.split()[0] in call_numbers
        return False

    wait_until(lambda: future.done() or is_blocked(), "the call has finished or is blocked")
    return future
