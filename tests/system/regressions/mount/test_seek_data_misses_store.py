"""SEEK_DATA reports a hole where the same process has stored through a shared mapping, so a
sparse copy omits the data.

Steps: map an empty sparse file of 1 MiB with MAP_SHARED, store one byte, and call
lseek(SEEK_DATA) from offset 0.
Expected: the result is at or before that byte.
With --control, msync follows the store.
"""

import mmap
import os

import pytest

from regressions.support.cluster import MIB, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

STORE_OFFSET = 500000


def check_seek(context: Context) -> str:
    descriptor = os.open(mount_strict(start_cluster(context)) / "data", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, MIB)
    mapping = mmap.mmap(descriptor, MIB)
    mapping[STORE_OFFSET] = 1
    if context.is_control:
        mapping.flush()
    result = try_call(os.lseek, descriptor, 0, os.SEEK_DATA)
    return check_behavior(
        isinstance(result, int) and result <= STORE_OFFSET,
        f"SEEK_DATA={result}; pread at offset={STORE_OFFSET}: "
        f"{os.pread(descriptor, 1, STORE_OFFSET)!r}",
    )


@pytest.mark.parametrize("case", [Case("seek_data_misses_store", check_seek)], ids=str)
def test_seek_data_misses_store(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
