"""A listing through the i386 ABI must return each name once, also across a daemon restart.

Steps: open a directory of 300 files with the i386 open, and read 4 KiB of entries with the i386
getdents64. Kill the daemon with SIGKILL, wait for the next one, and read the remaining entries.
Expected: each name once, or an error.
Control: the daemon is not killed.
"""

import ctypes
import mmap
import os
import platform
import struct

import pytest

from regressions.support.cluster import create_directory
from regressions.support.containers import restart_daemon
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

FILE_COUNT = 300
MAP_32BIT = 0x40
SYS_OPEN, SYS_GETDENTS64 = 5, 220
PATH_OFFSET, BUFFER_OFFSET, BUFFER_SIZE = 256, 4096, 4096
# push rbx; mov eax, edi; mov ebx, esi; xchg rdx, rcx; int 0x80; pop rbx; ret
SYSTEM_CALL_CODE = bytes.fromhex("5389f889f34887cacd805bc3")


def parse_names(entries: bytes) -> list[bytes]:
    names = []
    while entries:
        (record_size,) = struct.unpack_from("H", entries, 16)
        names.append(entries[19:record_size].split(b"\0")[0])
        entries = entries[record_size:]
    return names


def check_listing(context: Context) -> str:
    mount_point = mount_strict(start_cluster(context))
    directory = create_directory(mount_point / "directory")
    for index in range(FILE_COUNT):
        os.mknod(directory / f"file-{index}")
    memory = mmap.mmap(
        -1,
        BUFFER_OFFSET + BUFFER_SIZE,
        flags=mmap.MAP_PRIVATE | MAP_32BIT,
        prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC,
    )
    memory.write(SYSTEM_CALL_CODE.ljust(PATH_OFFSET, b"\0") + bytes(directory))
    address = ctypes.addressof(ctypes.c_char.from_buffer(memory))
    call_i386 = ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_long] * 4)(address)
    descriptor = call_i386(SYS_OPEN, address + PATH_OFFSET, os.O_DIRECTORY, 0)
    assert descriptor >= 0, f"open returned {descriptor}"
    names: list[bytes] = []
    while (size := call_i386(SYS_GETDENTS64, descriptor, address + BUFFER_OFFSET, BUFFER_SIZE)) > 0:
        if not names and not context.is_control:
            restart_daemon(context, mount_point)
        names += parse_names(memory[BUFFER_OFFSET:][:size])
    unique_count = len(set(names))
    return check_behavior(
        len(names) == unique_count and (size < 0 or unique_count == FILE_COUNT + 2),
        f"name_count={len(names)} {unique_count=} last_result={size}",
    )


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the i386 ABI needs x86-64")
@pytest.mark.parametrize("case", [Case("getdents64", check_listing)], ids=str)
def test_restart_repeats_32_bit_listing(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
