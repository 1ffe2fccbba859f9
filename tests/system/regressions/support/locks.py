"""Range locks on a whole file."""

import fcntl
import os
import struct

FLOCK_STRUCT = struct.Struct("hhqqi4x")


def set_read_lock(descriptor: int) -> None:
    """Sets an open file description lock, which lasts until the last close of `descriptor`."""
    request = FLOCK_STRUCT.pack(fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, request)


def has_range_lock(descriptor: int) -> bool:
    """Returns whether F_GETLK reports a conflict for a write lock."""
    request = FLOCK_STRUCT.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
    lock_type: int = FLOCK_STRUCT.unpack(fcntl.fcntl(descriptor, fcntl.F_GETLK, request))[0]
    return lock_type != fcntl.F_UNLCK
