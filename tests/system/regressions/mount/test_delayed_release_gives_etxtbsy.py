"""execve of a closed file fails with ETXTBSY while another file's mapping is written back.

Steps, on one mount with no fault, for 15 s:
1. One process repeatedly stores to every second page of a 64 MiB mapping, and calls msync.
2. Another process repeatedly copies a program to a new file, closes that, and runs it.

Expected: the program always runs.
With --control, step 1 stores to only 16 pages.
"""

import collections
import mmap
import os
import shutil
import subprocess
import time

import pytest

from regressions.support.cluster import try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster

DURATION = 15
FILE_SIZE = 64 << 20


def check_exec_during_write_back(context: Context) -> str:
    directory = mount_strict(start_cluster(context))
    deadline = time.monotonic() + DURATION
    if os.fork() == 0:
        descriptor = os.open(directory / "database", os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, FILE_SIZE)
        mapping = mmap.mmap(descriptor, FILE_SIZE)
        while time.monotonic() < deadline:
            for offset in range(0, 32 * PAGE_SIZE if context.is_control else FILE_SIZE, 8192):
                mapping[offset] ^= 1
            mapping.flush()
        os._exit(0)
    results: collections.Counter[object] = collections.Counter()
    while time.monotonic() < deadline:
        program = directory / f"program-{results.total()}"
        shutil.copy("/bin/true", program)
        results[try_call(subprocess.call, [program])] += 1
    return check_behavior(set(results) == {0}, f"results of execve: {dict(results)}")


@pytest.mark.parametrize("case", [Case("exec", check_exec_during_write_back)], ids=str)
def test_delayed_release_gives_etxtbsy(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
