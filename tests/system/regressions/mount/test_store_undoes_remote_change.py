"""An earlier store to a shared mapping undoes another host's later truncation or write.

Steps: mount A maps a file of 64 KiB with MAP_SHARED, and stores 4 bytes without msync.
Afterwards, mount B
- truncation: truncates the file to 0;
- rewrite: replaces the contents with open(O_TRUNC) and a write of 12 bytes;
- overwrite: writes over the stored bytes, and calls fsync.
No call overlaps another, and A never touches the mapping again.
Expected: both mounts read what B has left, as on a local filesystem. A store never extends a
file.
With --control, A calls msync after its store.
"""

import functools
import mmap
import os
import time

import pytest

from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

FILE_SIZE, STORE_OFFSET = 65536, 60000


def check_remote_change(context: Context, change_name: str) -> str:
    cluster = start_cluster(context)
    first_path, second_path = (
        mount_strict(cluster, node=node) / "data" for node in ("master-1", "master-2")
    )
    first_path.write_bytes(b"o" * FILE_SIZE)
    mapping = mmap.mmap(os.open(first_path, os.O_RDWR), FILE_SIZE)
    mapping[STORE_OFFSET : STORE_OFFSET + 4] = b"AAAA"
    if context.is_control:
        mapping.flush()
    time.sleep(0.5)
    if change_name == "truncation":
        expected = b""
        os.truncate(second_path, 0)
    elif change_name == "rewrite":
        expected = b"new contents"
        second_path.write_bytes(expected)
    else:
        expected = b"o" * STORE_OFFSET + b"BBBB" + b"o" * (FILE_SIZE - STORE_OFFSET - 4)
        descriptor = os.open(second_path, os.O_WRONLY)
        os.pwrite(descriptor, b"BBBB", STORE_OFFSET)
        os.fsync(descriptor)
    time.sleep(0.5)
    contents = second_path.read_bytes()
    return check_behavior(
        contents == first_path.read_bytes() == expected,
        f"size={len(contents)} expected_size={len(expected)}; at offset={STORE_OFFSET}: "
        f"{contents[STORE_OFFSET:STORE_OFFSET + 4]!r}, expected "
        f"{expected[STORE_OFFSET:STORE_OFFSET + 4]!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_remote_change, change_name=name))
        for name in ("truncation", "rewrite", "overwrite")
    ],
    ids=str,
)
def test_store_undoes_remote_change(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
