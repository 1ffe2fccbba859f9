"""The state and the resource use of a process, read from /proc."""

import contextlib
import os
import re
from pathlib import Path


def read_process_counter(pid: int, file_name: str, label: str) -> int:
    """Returns the number after `label` in /proc/`pid`/`file_name`."""
    text = Path(f"/proc/{pid}/{file_name}").read_text()
    return int(re.findall(rf"^{label}:\s+(\d+)", text, re.MULTILINE)[0])


def get_resident_bytes(pid: int) -> int:
    return read_process_counter(pid, "status", "VmRSS") * 1024


def get_cpu_seconds(pid: int) -> float:
    """Returns the time that all threads have spent in user and kernel mode."""
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def list_processes(*names: str, argument: str) -> list[int]:
    """Returns the running processes that have one of `names`, and `argument` among their own."""
    pids = []
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (directory / "comm").read_text(errors="replace").rstrip() in names:
                if os.fsencode(argument) in (directory / "cmdline").read_bytes().split(b"\0"):
                    pids.append(int(directory.name))
    return pids


def has_exited(pid: int) -> bool:
    """True once every thread of the process has ended, so that its files are closed."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True
    return "State:\tZ" in status and "Threads:\t1\n" in status
