"""The write-back of a store to a shared mapping must not undo a later change of the file's
metadata.

Steps: fill a file through MAP_SHARED. Then set its modification time (modification_time), or its
file capabilities (capabilities), through the descriptor. Then msync, munmap, fsync and close it.
Expected: another mount shows the time or the capabilities, as on ext4.
Control: msync precedes the change of the metadata.
"""

import mmap
import os
import struct
from pathlib import Path
from typing import Callable

import pytest

from regressions.support.cluster import try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import create_mounts

CONTENTS = b"contents" * 1024
MODIFICATION_TIME = 1_600_000_000
CAPABILITY_NAME = "security.capability"
CAPABILITY_VALUE = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)  # cap_net_raw=ep


def create_mapped_file(context: Context, set_metadata: Callable[[int], None]) -> Path:
    """Returns the file's path in a second mount."""
    writer_mount, reader_mount = create_mounts(context, 2)
    descriptor = os.open(writer_mount / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, len(CONTENTS))
    with mmap.mmap(descriptor, len(CONTENTS)) as mapping:
        mapping[:] = CONTENTS
        if context.is_control:
            mapping.flush()
        set_metadata(descriptor)
        mapping.flush()
    os.fsync(descriptor)
    os.close(descriptor)
    check_behavior((reader_mount / "output").read_bytes() == CONTENTS, "the contents differ")
    return reader_mount / "output"


def set_modification_time(context: Context) -> str:
    path = create_mapped_file(
        context, lambda descriptor: os.utime(descriptor, (MODIFICATION_TIME,) * 2)
    )
    modification_time = path.stat().st_mtime
    return check_behavior(
        modification_time == MODIFICATION_TIME,
        f"mtime={modification_time:.0f} expected={MODIFICATION_TIME}",
    )


def set_capabilities(context: Context) -> str:
    path = create_mapped_file(
        context, lambda descriptor: os.setxattr(descriptor, CAPABILITY_NAME, CAPABILITY_VALUE)
    )
    value = try_call(os.getxattr, path, CAPABILITY_NAME)
    return check_behavior(
        value == CAPABILITY_VALUE,
        f"{CAPABILITY_NAME}={value if isinstance(value, str) else value.hex()}",
    )


@pytest.mark.parametrize(
    "case",
    [Case("modification_time", set_modification_time), Case("capabilities", set_capabilities)],
    ids=str,
)
def test_write_back_undoes_metadata(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
