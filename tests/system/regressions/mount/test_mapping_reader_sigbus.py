"""Without any fault, a reader of a mapping gets SIGBUS inside the file, and another host's write
fails after 10 s.

Steps: a file always has at least 12,000 bytes. For up to 140 s, two processes on mount A load
bytes below that size from a shared mapping, and a third calls ftruncate with sizes from 12,000
to 21,000. Mount B does the same, and writes beyond 12,000.
Expected: no process gets SIGBUS, and no call fails.
With --control, B only writes below 12,000, so it never changes the size.
"""

import mmap
import os
import random
import signal
import time
from pathlib import Path
from typing import Callable

import pytest

from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

MIN_SIZE, SIZE_RANGE, DURATION = 12000, 9000, 140


def start_loop(path: Path, deadline: float, make_call: Callable[[int, mmap.mmap], object]) -> int:
    """Returns the PID of a process that repeats `make_call` until `deadline`, or exits with
    its errno."""
    if pid := os.fork():
        return pid
    try:
        random.seed()
        descriptor = os.open(path, os.O_RDWR)
        mapping = mmap.mmap(descriptor, MIN_SIZE, prot=mmap.PROT_READ)
        while time.monotonic() < deadline:
            make_call(descriptor, mapping)
    except OSError as error:
        os._exit(error.errno)
    os._exit(0)


def check_readers(context: Context) -> str:
    cluster = start_cluster(context)
    first_path, second_path = (
        mount_strict(cluster, node=node) / "data" for node in ("master-1", "master-2")
    )
    first_path.write_bytes(bytes(MIN_SIZE))
    start_time = time.monotonic()
    deadline = start_time + (DURATION / 4 if context.is_control else DURATION)

    def load_bytes(_: int, mapping: mmap.mmap) -> bytes:
        return mapping[::5000]

    def truncate_file(descriptor: int, _: mmap.mmap) -> None:
        os.ftruncate(descriptor, MIN_SIZE + random.randrange(SIZE_RANGE))

    def write_bytes(descriptor: int, mapping: mmap.mmap) -> None:
        if not context.is_control:
            truncate_file(descriptor, mapping)
        offset = 0 if context.is_control else MIN_SIZE + random.randrange(SIZE_RANGE)
        os.pwrite(descriptor, b"z" * random.randrange(1, SIZE_RANGE), offset)

    loops = [
        (first_path, load_bytes),
        (first_path, load_bytes),
        (first_path, truncate_file),
        (second_path, write_bytes),
    ]
    names = {start_loop(path, deadline, function): function.__name__ for path, function in loops}
    while names:
        pid, status = os.wait()
        name, code = names.pop(pid), os.waitstatus_to_exitcode(status)
        cause = signal.Signals(-code).name if code < 0 else os.strerror(code)
        check_behavior(
            code == 0, f"{name} failed after {time.monotonic() - start_time:.1f} s: {cause}"
        )
    return "no SIGBUS and no error"


@pytest.mark.parametrize(
    "case", [Case("mapping_reader_sigbus", check_readers, timeout=175)], ids=str
)
def test_mapping_reader_sigbus(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
