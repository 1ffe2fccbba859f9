"""Files that are renamed into a directory that all mounts keep changing, and are then modified.

Each change sets a flag of its file, and nothing clears one. The result of a change or of a read has
the value of each flag that it can tell. The key of an operation is the file's inode number.
"""

import collections
import contextlib
import errno
import math
import os
import random
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import BinaryIO

from harness.history.open_files import Descriptor
from harness.history.operation import Operation, record_call
from harness.history.system_calls import (
    DATA_READS,
    RENAME_EXCHANGE,
    punch_hole,
    rename_with_flags,
)
from mount_support import switch_user
from permission_support import ACCESS_ACL, encode_acl

USER = 1001  # May read a file through its group, until the flag `private` is set.
PAGE_SIZE = 4096
FILE_SIZE = 4 * PAGE_SIZE
# A recall suspends the leases on its directory, so the workers move on after this many seconds.
DIRECTORY_LIFETIME = 0.5
# The kernel answers these in part, so they need to show only the acknowledged changes.
KERNEL_READS = ("io_uring", "aio", "sendfile", "splice", "lseek")

Flags = dict[str, bool]


def get_descriptor_path(descriptor: int) -> Path:
    return Path(f"/proc/self/fd/{descriptor}")


def publish_file(path: Path) -> None:
    temporary_path = path.with_name(f"temporary-{random.getrandbits(64)}")
    file = Descriptor(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    assert os.write(file.number, b"o" * (FILE_SIZE - PAGE_SIZE) + b"c" * PAGE_SIZE) == FILE_SIZE
    os.fchown(file.number, 0, USER)
    os.fchmod(file.number, 0o640)
    temporary_path.rename(path)


def clone_last_page(descriptor: int) -> None:
    source = Descriptor(get_descriptor_path(descriptor), os.O_RDONLY)
    offsets = FILE_SIZE - PAGE_SIZE, 2 * PAGE_SIZE
    assert os.copy_file_range(source.number, descriptor, PAGE_SIZE, *offsets) == PAGE_SIZE


# The flag that each change sets. Each takes a descriptor that is open for writing.
FILE_CHANGES: dict[str, tuple[str, Callable[[int], object]]] = {
    "overwrite": ("written", lambda file: os.pwrite(file, b"w", 0)),
    "punch": ("punched", lambda file: punch_hole(file, PAGE_SIZE, PAGE_SIZE)),
    "clone": ("cloned", clone_last_page),
    "append": ("extended", lambda file: os.pwrite(file, b"\0", FILE_SIZE)),
    "truncate": ("extended", lambda file: os.ftruncate(file, FILE_SIZE + 1)),
    "fallocate": ("extended", lambda file: os.posix_fallocate(file, 0, FILE_SIZE + 1)),
    "chmod": ("private", lambda file: os.fchmod(file, 0o600)),
    "chown": ("private", lambda file: os.fchown(file, 0, 0)),
    "acl": (
        "private",
        lambda file: os.setxattr(file, ACCESS_ACL, encode_acl(f"u::6,u:{USER}:0,g::4,m::4,o::0")),
    ),
    "utime": ("touched", lambda file: os.utime(file, (1, 1))),
}
# Each takes the path of the file, and the path of a file in another directory.
NAME_CHANGES: dict[str, Callable[[Path, Path], object]] = {
    "replace": lambda path, _: publish_file(path),
    "unlink": lambda path, _: path.unlink(),
    "rename": lambda path, _: path.rename(path.with_name("renamed")),
    "move": os.rename,
    "exchange": lambda path, other: rename_with_flags(other, path, RENAME_EXCHANGE),
    "link": lambda path, other: os.link(path, other.with_name(f"link-{random.getrandbits(64)}")),
}


def read_data_flags(call: str, descriptor: int) -> Flags:
    data = DATA_READS[call](descriptor, FILE_SIZE + 1, 0)
    assert len(data) >= FILE_SIZE, f"call={call} size={len(data)}"
    flags = {"extended": len(data) > FILE_SIZE}
    for index, flag in enumerate(("written", "punched", "cloned")):
        flags[flag] = not data.startswith(b"o", index * PAGE_SIZE)
    return flags


def read_status_flags(descriptor: int) -> Flags:
    status = os.fstat(descriptor)
    return {
        "extended": status.st_size > FILE_SIZE,
        "touched": status.st_atime == 1,
        "unlinked": status.st_nlink == 0,
    }


def open_as_user(descriptor: int) -> Flags:
    with switch_user(USER):
        try:
            Descriptor(get_descriptor_path(descriptor), os.O_RDONLY)
        except OSError as error:
            if error.errno != errno.EACCES:
                raise
            return {"private": True}
    return {"private": False}


READS: dict[str, Callable[[int], Flags]] = {
    **{call: partial(read_data_flags, call) for call in DATA_READS},
    "lseek": lambda file: {"extended": os.lseek(file, 0, os.SEEK_END) > FILE_SIZE},
    "open": open_as_user,
    "fstat": read_status_flags,
}


class RenamedFileWorker:
    """Needs a process of its own, because it switches users."""

    def __init__(self, mount_path: Path, output: BinaryIO) -> None:
        self.mount_path, self.output = mount_path, output
        self.template = Operation(str(mount_path), "renamed-files", "", "")
        self.open_files = collections.deque[tuple[int, Descriptor]](maxlen=2)

    def run_random_call(self) -> None:
        index = int(time.time() / DIRECTORY_LIFETIME)
        path, other_path = (self.mount_path / str(each) / "entry" for each in (index, index - 1))
        weights_by_call: dict[Callable[[], object], float] = {
            lambda: path.parent.mkdir(): 3,
            lambda: publish_file(path): 3,
            lambda: random.choice(list(NAME_CHANGES.values()))(path, other_path): 0.1,
            lambda: self._open_file(path): 10,
        }
        if self.open_files:
            weights_by_call |= {self._change_file: 0.6, self._read_file: 80}
        with contextlib.suppress(OSError):
            random.choices(list(weights_by_call), list(weights_by_call.values()))[0]()

    def _open_file(self, path: Path) -> None:
        file = Descriptor(path, os.O_RDONLY)
        self.open_files.append((os.fstat(file.number).st_ino, file))

    def _change_file(self) -> None:
        call, (flag, change) = random.choice(list(FILE_CHANGES.items()))

        def set_flag(descriptor: int) -> Flags:
            file = Descriptor(get_descriptor_path(descriptor), os.O_WRONLY)
            change(file.number)
            return {flag: True}

        self._record_call("set", call, set_flag)

    def _read_file(self) -> None:
        self._record_call("read", *random.choice(list(READS.items())))

    def _record_call(self, kind: str, call: str, function: Callable[[int], Flags]) -> None:
        inode, file = random.choice(self.open_files)
        operation = self.template.derive_call(kind, str(inode), call, None)
        record_call(self.output, operation, lambda: function(file.number))


def check_flags(history: list[Operation]) -> Iterator[str]:
    """P3: a read shows each flag that an earlier change has set, or an earlier read has shown."""
    successes = [operation for operation in history if operation.has_result]
    # The first end of an operation that has shown the flag, and of a change that has set it.
    shown_times = collections.defaultdict[tuple[str, str], float](lambda: math.inf)
    set_times = shown_times.copy()
    for operation in successes:
        for flag, is_set in operation.result.items():
            key = operation.key, flag
            if not is_set:
                times = set_times if operation.call in KERNEL_READS else shown_times
                if times[key] < operation.start_time:
                    yield f"flag={flag} was set at time={times[key]}: {operation}"
            elif operation.call not in KERNEL_READS:
                shown_times[key] = min(shown_times[key], operation.end_time)
                if operation.is_mutation:
                    set_times[key] = min(set_times[key], operation.end_time)
