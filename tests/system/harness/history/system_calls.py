"""Each way to read, write or rename through a mount, as one call. Failures raise OSError."""

import ctypes
import errno
import functools
import mmap
import os
import re
import struct
import threading
from collections.abc import Callable
from pathlib import Path

LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.syscall.restype = ctypes.c_long
SYS_MMAP, SYS_MUNMAP, SYS_MSYNC = 9, 11, 26
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
SYS_FALLOCATE = 285
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OP_READ, IORING_OP_WRITE, IORING_OP_RENAMEAT = 22, 23, 35
IORING_OFF_SQES = 0x10000000
IORING_ENTER_GETEVENTS = 1
AT_FDCWD = -100
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
MS_SYNC = 4

THREAD_STATE = threading.local()
# A child process must not share its parent's ring.
os.register_at_fork(after_in_child=lambda: THREAD_STATE.__dict__.clear())


def check_status(status: int) -> int:
    """`status` is a result, or a negated errno."""
    if status < 0:
        raise OSError(-status, os.strerror(-status))
    return status


def make_system_call(number: int, *arguments: int) -> int:
    """Releases the interpreter's lock, so that other threads run while the call waits."""
    status = LIBC.syscall(*map(ctypes.c_long, (number, *arguments)))
    return check_status(-ctypes.get_errno() if status == -1 else status)


class Ring:
    """An io_uring with one entry."""

    def __init__(self) -> None:
        parameters = (ctypes.c_uint32 * 30)()
        self.descriptor = make_system_call(SYS_IO_URING_SETUP, 1, ctypes.addressof(parameters))
        # The offsets in struct io_uring_params, of words in the shared memory.
        self.submission_tail, self.completion_head, self.completion_tail, self.completions = (
            parameters[index] // 4 for index in (11, 20, 21, 25)
        )
        self.words = memoryview(mmap.mmap(self.descriptor, mmap.PAGESIZE)).cast("i")
        self.entry = mmap.mmap(self.descriptor, 64, offset=IORING_OFF_SQES)

    def run_request(
        self, opcode: int, descriptor: int, offset: int, address: int, length: int
    ) -> int:
        self.entry[:] = struct.pack("B3xiQQi36x", opcode, descriptor, offset, address, length)
        self.words[self.submission_tail] += 1
        make_system_call(SYS_IO_URING_ENTER, self.descriptor, 1, 0, 0, 0, 0)
        head = self.words[self.completion_head]
        while self.words[self.completion_tail] == head:
            try:
                arguments = self.descriptor, 0, 1, IORING_ENTER_GETEVENTS, 0, 0
                make_system_call(SYS_IO_URING_ENTER, *arguments)
            except InterruptedError:
                continue
        status = self.words[self.completions + head % 2 * 4 + 2]
        self.words[self.completion_head] += 1
        return check_status(status)


def get_ring() -> Ring:
    if not hasattr(THREAD_STATE, "ring"):
        THREAD_STATE.ring = Ring()
    ring: Ring = THREAD_STATE.ring
    return ring


@functools.cache
def has_io_uring() -> bool:
    """Containers often forbid it."""
    try:
        get_ring()
    except OSError as error:
        if error.errno not in (errno.EPERM, errno.ENOSYS):
            raise
        return False
    return True


def can_splice_pad_appends() -> bool:
    """True if the kernel splices the cached pages of a FUSE file that has direct I/O."""
    version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:3]))
    return (6, 5) <= version < (7, 4) and not (6, 12, 124) <= version < (6, 13)


def read_with_io_uring(descriptor: int, size: int, offset: int) -> bytes:
    buffer = ctypes.create_string_buffer(size)
    address = ctypes.addressof(buffer)
    size = get_ring().run_request(IORING_OP_READ, descriptor, offset, address, size)
    return buffer.raw[:size]


def write_with_io_uring(descriptor: int, data: bytes, offset: int) -> int:
    buffer = ctypes.create_string_buffer(data)
    address = ctypes.addressof(buffer)
    return get_ring().run_request(IORING_OP_WRITE, descriptor, offset, address, len(data))


def rename_with_io_uring(source: Path, destination: Path) -> None:
    buffers = [ctypes.create_string_buffer(bytes(path)) for path in (destination, source)]
    new_path, old_path = map(ctypes.addressof, buffers)
    get_ring().run_request(IORING_OP_RENAMEAT, AT_FDCWD, new_path, old_path, AT_FDCWD)


def rename_with_flags(source: Path, destination: Path, flags: int) -> None:
    if LIBC.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(destination), flags) != 0:
        raise OSError(ctypes.get_errno(), f"cannot rename {source} to {destination}")


def punch_hole(descriptor: int, offset: int, size: int) -> None:
    mode = FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
    make_system_call(SYS_FALLOCATE, descriptor, mode, offset, size)


def read_with_aio(descriptor: int, size: int, offset: int) -> bytes:
    if not hasattr(THREAD_STATE, "aio_context"):
        THREAD_STATE.aio_context = ctypes.c_long()
        make_system_call(SYS_IO_SETUP, 1, ctypes.addressof(THREAD_STATE.aio_context))
    context = THREAD_STATE.aio_context.value
    buffer, event = ctypes.create_string_buffer(size), (ctypes.c_int64 * 4)()
    # A struct iocb for IOCB_CMD_PREAD.
    fields = struct.pack("20xI3Q16x", descriptor, ctypes.addressof(buffer), size, offset)
    request = ctypes.create_string_buffer(fields)
    requests = ctypes.pointer(request)
    make_system_call(SYS_IO_SUBMIT, context, 1, ctypes.addressof(requests))
    while True:
        try:
            make_system_call(SYS_IO_GETEVENTS, context, 1, 1, ctypes.addressof(event), 0)
            return buffer.raw[: check_status(event[2])]
        except InterruptedError:
            continue


def read_with_sendfile(descriptor: int, size: int, offset: int) -> bytes:
    with open(os.memfd_create("output"), "rb", buffering=0) as output:
        size = os.sendfile(output.fileno(), descriptor, offset, size)
        return os.pread(output.fileno(), size, 0)


def read_with_splice(descriptor: int, size: int, offset: int) -> bytes:
    read_end, write_end = os.pipe()
    with open(read_end, "rb", buffering=0) as pipe, open(write_end, "wb", buffering=0):
        size = os.splice(descriptor, write_end, size, offset)  # type: ignore[attr-defined]
        return pipe.read(size) if size else b""


class SharedMapping:
    """The kernel makes each access, so that a failed page fault is EFAULT and not SIGBUS."""

    def __init__(self, descriptor: int, size: int, is_writable: bool) -> None:
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
        arguments = size, protection, mmap.MAP_SHARED, descriptor, 0
        self.address, self.size = make_system_call(SYS_MMAP, 0, *arguments), size

    def store_bytes(self, data: bytes, offset: int) -> None:
        with open(os.memfd_create("input"), "r+b", buffering=0) as file:
            file.write(data)
            assert os.preadv(file.fileno(), [self._get_view(len(data), offset)], 0) == len(data)

    def load_bytes(self, size: int, offset: int) -> bytes:
        with open(os.memfd_create("output"), "r+b", buffering=0) as file:
            if file.write(self._get_view(size, offset)) < size:
                raise OSError(errno.EFAULT, f"a page fault failed: offset={offset} size={size}")
            return os.pread(file.fileno(), size, 0)

    def sync_pages(self) -> None:
        make_system_call(SYS_MSYNC, self.address, self.size, MS_SYNC)

    def close(self) -> None:
        make_system_call(SYS_MUNMAP, self.address, self.size)

    def _get_view(self, size: int, offset: int) -> memoryview:
        return memoryview((ctypes.c_char * size).from_address(self.address + offset))


DATA_READS: dict[str, Callable[[int, int, int], bytes]] = {
    "pread": os.pread,
    "io_uring": read_with_io_uring,
    "aio": read_with_aio,
    "sendfile": read_with_sendfile,
    "splice": read_with_splice,
}
SIZE_READS: dict[str, Callable[[int], int]] = {
    "fstat": lambda descriptor: os.fstat(descriptor).st_size,
    "lseek": lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
}
