"""Shared functions for tests of the calls that the kernel answers from its cache."""

import ctypes
import fcntl
import os
import struct
import termios

MAX_FILE_SIZE = 1 << 20
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = range(206, 210)
# Successive sizes of one file: equal, larger and smaller, within a page and across pages.
REPLACEMENT_SIZES = (3, 3, 6, 0, 2, 300_000, 300_000, 4096, 700_000, 1)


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
    syscall = ctypes.CDLL(None).syscall
    context, one, event = ctypes.c_ulong(), ctypes.c_long(1), (ctypes.c_int64 * 4)()
    buffer = ctypes.create_string_buffer(4096)
    data = b""
    assert syscall(SYS_IO_SETUP, one, ctypes.byref(context)) == 0
    try:
        while True:
            # A struct iocb for IOCB_CMD_PREAD.
            fields = (descriptor, ctypes.addressof(buffer), len(buffer), len(data))
            request = ctypes.create_string_buffer(struct.pack("20xI3Q16x", *fields))
            assert syscall(SYS_IO_SUBMIT, context, one, ctypes.byref(ctypes.pointer(request))) == 1
            assert syscall(SYS_IO_GETEVENTS, context, one, one, event, None) == 1
            size = event[2]
            if size <= 0:
                return data
            data += buffer.raw[:size]
    finally:
        syscall(SYS_IO_DESTROY, context)


def get_unread_byte_count(descriptor: int) -> int:
    return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), "little")


def replace_contents(descriptor: int, size: int) -> bytes:
    """Returns the new contents. The mtime stays zero, so it does not reveal the change."""
    data = os.urandom(size)
    os.pwrite(descriptor, data, 0)
    os.ftruncate(descriptor, size)
    os.utime(descriptor, (0, 0))
    return data
