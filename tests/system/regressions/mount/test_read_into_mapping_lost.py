"""Data that read(2) has put into a shared mapping is lost if the mapped file's pages are dropped
meanwhile.

Steps: on one strict mount, copy a file of 32 MiB by pread into a MAP_SHARED mapping of the
destination, in pieces of 1 MiB, and call msync. Meanwhile, every 5 ms,
- local_open: another process opens the destination read-only and closes it;
- remote_write: another mount writes one byte in the destination's last page, which the copy does
  not touch.
Expected: if all calls succeed, the destination equals the source.
With --control, each piece is read into private memory and then stored to the mapping.
"""

import functools
import mmap
import os
import signal
import time

import pytest

from regressions.support.cluster import MIB
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster

COPY_SIZE = 32 * MIB


def check_copy(context: Context, case_name: str) -> str:
    cluster = start_cluster(context)
    first, second = mount_strict(cluster), mount_strict(cluster, node="master-2")
    expected = os.urandom(COPY_SIZE)
    (second / "source").write_bytes(expected)
    (second / "destination").touch()
    os.truncate(second / "destination", COPY_SIZE + PAGE_SIZE)
    if (other_pid := os.fork()) == 0:
        for _ in range(10000):
            if case_name == "local_open":
                descriptor = os.open(first / "destination", os.O_RDONLY)
            else:
                descriptor = os.open(second / "destination", os.O_WRONLY)
                os.pwrite(descriptor, b"x", COPY_SIZE)
            os.close(descriptor)
            time.sleep(0.005)
        os._exit(0)
    source, destination = os.open(first / "source", os.O_RDONLY), os.open(
        first / "destination", os.O_RDWR
    )
    mapping = mmap.mmap(destination, COPY_SIZE)
    for offset in range(0, COPY_SIZE, MIB):
        if context.is_control:
            mapping[offset : offset + MIB] = os.pread(source, MIB, offset)
        else:
            assert os.preadv(source, [memoryview(mapping)[offset : offset + MIB]], offset) == MIB
    mapping.flush()
    os.fsync(destination)
    os.kill(other_pid, signal.SIGKILL)
    contents = (second / "destination").read_bytes()
    wrong_count = sum(
        contents[offset : offset + PAGE_SIZE] != expected[offset : offset + PAGE_SIZE]
        for offset in range(0, COPY_SIZE, PAGE_SIZE)
    )
    return check_behavior(
        wrong_count == 0,
        f"all calls succeeded; {wrong_count} of {COPY_SIZE // PAGE_SIZE} pages are wrong",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_copy, case_name=name), timeout=120)
        for name in ("local_open", "remote_write")
    ],
    ids=str,
)
def test_read_into_mapping_lost(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
