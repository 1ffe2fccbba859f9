"""Counts the FUSE requests of this thread and its child processes, with a kernel tracepoint."""

import ctypes
import fcntl
import os
import struct

from harness.command import run_command

SYS_PERF_EVENT_OPEN = 298  # On x86-64.
PERF_TYPE_TRACEPOINT = 2
PERF_ATTR_SIZE = 64
PERF_ATTR_INHERIT = 1 << 1
PERF_FLAG_FD_CLOEXEC = 8
PERF_EVENT_IOC_SET_FILTER = 0x40082406

OPCODES = {
    "lookup": 1,
    "getattr": 3,
    "setattr": 4,
    "open": 14,
    "read": 15,
    "write": 16,
    "release": 18,
    "setxattr": 21,
    "getxattr": 22,
    "flush": 25,
    "readdir": 28,
}


def read_tracepoint_id() -> int | None:
    """Returns None without root, or if the kernel lacks the tracepoint."""
    root = "/sys/kernel/tracing"
    script = f"mount -t tracefs none {root}; cat {root}/events/fuse/fuse_request_send/id"
    result = run_command("unshare", "--mount", "sh", "-c", script, check=False)
    return int(result.stdout) if result.returncode == 0 else None


def open_counter(tracepoint_id: int, condition: str) -> int:
    """Returns a descriptor that counts the events whose fields satisfy `condition`."""
    attributes = struct.pack(
        "IIQ24xQ16x", PERF_TYPE_TRACEPOINT, PERF_ATTR_SIZE, tracepoint_id, PERF_ATTR_INHERIT
    )
    this_thread, any_cpu, no_group = map(ctypes.c_long, (0, -1, -1))
    descriptor: int = ctypes.CDLL(None, use_errno=True).syscall(
        SYS_PERF_EVENT_OPEN, attributes, this_thread, any_cpu, no_group, PERF_FLAG_FD_CLOEXEC
    )
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"perf_event_open failed: tracepoint_id={tracepoint_id}")
    fcntl.ioctl(descriptor, PERF_EVENT_IOC_SET_FILTER, condition.encode() + b"\0")
    return descriptor


class UpcallCounter:
    """Processes that start later inherit the counters, so create it after any daemon."""

    def __init__(self) -> None:
        conditions = {name: f"opcode == {opcode}" for name, opcode in OPCODES.items()}
        conditions["other"] = " && ".join(f"opcode != {opcode}" for opcode in OPCODES.values())
        tracepoint_id = read_tracepoint_id()
        self._descriptors = {
            name: open_counter(tracepoint_id, condition)
            for name, condition in conditions.items()
            if tracepoint_id is not None
        }

    def read_counts(self) -> dict[str, int]:
        """Returns the requests so far by type, or nothing if the tracepoint is unavailable."""
        return {
            name: struct.unpack("Q", os.read(descriptor, 8))[0]
            for name, descriptor in self._descriptors.items()
        }
