"""Runs the command in its arguments with fsopen failing, as it does without CAP_SYS_ADMIN.

A daemon then mounts through fusermount3 and has no fence, and yet root may use that mount.
"""

import ctypes
import errno
import os
import struct
import sys

SYS_FSOPEN = 430
PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
RETURN_ERRNO, RETURN_ALLOW = 0x00050000, 0x7FFF0000
INSTRUCTIONS = (
    (LOAD_WORD, 0, 0, 0),  # The number of the call.
    (JUMP_IF_EQUAL, 0, 1, SYS_FSOPEN),
    (RETURN, 0, 0, RETURN_ERRNO | errno.EPERM),
    (RETURN, 0, 0, RETURN_ALLOW),
)


def main() -> None:
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in INSTRUCTIONS))
    program = struct.pack("HP", len(INSTRUCTIONS), ctypes.addressof(code))
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) != 0:
        raise OSError(ctypes.get_errno(), "cannot install the seccomp filter")
    os.execv(sys.argv[1], sys.argv[1:])


if __name__ == "__main__":
    main()
