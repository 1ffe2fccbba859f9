"""ACLs, and processes with any credentials."""

import ctypes
import dataclasses
import enum
import errno
import multiprocessing
import os
import struct
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TypeVar, cast

ACCESS_ACL = "system.posix_acl_access"
DEFAULT_ACL = "system.posix_acl_default"

# The tag of an entry with and without an ID.
ACL_TAGS = {"u": (0x02, 0x01), "g": (0x08, 0x04), "m": (0, 0x10), "o": (0, 0x20)}
NO_ID = 0xFFFFFFFF

CLONE_NEWUSER = 0x10000000
PR_SET_KEEPCAPS = 8
CAPABILITY_VERSION = 0x20080522
LIBC = ctypes.CDLL(None, use_errno=True)

T = TypeVar("T")


class Capability(enum.IntFlag):
    CHOWN = 1 << 0
    DAC_OVERRIDE = 1 << 1
    DAC_READ_SEARCH = 1 << 2
    FOWNER = 1 << 3
    FSETID = 1 << 4
    SYS_ADMIN = 1 << 21
    MKNOD = 1 << 27
    SETFCAP = 1 << 31


ALL_CAPABILITIES = sum(Capability)


@dataclasses.dataclass(frozen=True)
class Credentials:
    uid: int
    gid: int
    groups: tuple[int, ...] = ()
    capabilities: int = 0
    # If set, the process enters a user namespace that maps these uids and gids to themselves.
    mapped_ids: range | None = None


def encode_acl(text: str) -> bytes:
    """Encodes entries such as "u::6,u:1001:4,g::0,m::4,o::0", whose access is an octal digit."""
    value = struct.pack("<I", 2)
    for entry in text.split(","):
        kind, entry_id, access = entry.split(":")
        tag = ACL_TAGS[kind][entry_id == ""]
        value += struct.pack("<HHI", tag, int(access), int(entry_id or NO_ID))
    return value


def read_acls(path: Path) -> dict[str, bytes]:
    names = set(os.listxattr(path, follow_symlinks=False)) & {ACCESS_ACL, DEFAULT_ACL}
    return {name: os.getxattr(path, name) for name in names}


def get_outcome(function: Callable[[], object]) -> object:
    """Returns the result of `function`, or the name of its errno."""
    try:
        return function()
    except OSError as error:
        return errno.errorcode[error.errno]


def check_libc_result(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def assume_credentials(credentials: Credentials, parent: Connection) -> None:
    check_libc_result(LIBC.prctl(PR_SET_KEEPCAPS, 1, 0, 0, 0))
    os.setgroups(credentials.groups)
    os.setresgid(*[credentials.gid] * 3)
    os.setresuid(*[credentials.uid] * 3)
    if credentials.mapped_ids:
        set_capabilities(Capability.SYS_ADMIN)  # Some hosts forbid unprivileged namespaces.
        check_libc_result(LIBC.unshare(CLONE_NEWUSER))
        parent.send(None)
        parent.recv()
    set_capabilities(credentials.capabilities)


def set_capabilities(mask: int) -> None:
    header = (ctypes.c_uint32 * 2)(CAPABILITY_VERSION, 0)
    check_libc_result(LIBC.capset(header, (ctypes.c_uint32 * 6)(mask, mask)))


def run_with_credentials(credentials: Credentials, function: Callable[[], T]) -> T:
    """Returns what `function` returns in a child process."""
    child, parent = multiprocessing.Pipe()

    def run_child() -> None:
        assume_credentials(credentials, parent)
        parent.send(function())

    process = multiprocessing.get_context("fork").Process(target=run_child)
    process.start()
    parent.close()
    with child:
        if ids := credentials.mapped_ids:
            child.recv()
            for name in ("uid_map", "gid_map"):
                Path(f"/proc/{process.pid}/{name}").write_text(f"{ids[0]} {ids[0]} {len(ids)}")
            child.send(None)
        result = child.recv()
    process.join()
    return cast(T, result)
