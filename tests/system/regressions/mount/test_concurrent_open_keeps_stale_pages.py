"""sendfile returns overwritten bytes if its open overlaps another process's open with O_RDWR.

Steps, with no fault and no mapping, up to 1,000 times:
1. Mount A overwrites a file, which mount B has closed. The write returns.
2. Four processes on strict mount B open the file with O_RDWR at once. Each reads it with sendfile,
   and closes it.

Expected: every sendfile returns the bytes of step 1.
With --control, the processes open the file with O_RDONLY.
"""

import multiprocessing
import os
import time

import pytest

from regressions.support.containers import read_with_sendfile
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster


ROUND_COUNT = 1000
READER_COUNT = 4


def make_contents(round_index: int) -> bytes:
    return b"%08d" % round_index * 1024


def check_concurrent_opens(context: Context) -> str:
    cluster = start_cluster(context)
    writer_path = mount_strict(cluster) / "data"
    reader_path = mount_strict(cluster, node="master-2") / "data"
    writer_path.write_bytes(make_contents(0))
    barrier = multiprocessing.Barrier(READER_COUNT + 1, timeout=30)
    stale_counts = multiprocessing.Array("i", READER_COUNT)

    def read_rounds(reader_index: int) -> None:
        for round_index in range(ROUND_COUNT):
            barrier.wait()
            descriptor = os.open(reader_path, os.O_RDONLY if context.is_control else os.O_RDWR)
            if read_with_sendfile(descriptor) != make_contents(round_index):
                stale_counts[reader_index] += 1
            os.close(descriptor)
            barrier.wait()

    for index in range(READER_COUNT):
        multiprocessing.Process(target=read_rounds, args=(index,)).start()
    writer = os.open(writer_path, os.O_WRONLY)
    for round_index in range(ROUND_COUNT):
        time.sleep(0.002)  # Lets the RELEASE requests of the last round arrive.
        os.pwrite(writer, make_contents(round_index), 0)
        barrier.wait()
        barrier.wait()
        stale_count = sum(stale_counts[index] for index in range(READER_COUNT))
        check_behavior(not stale_count, f"{stale_count} stale reads in round_index={round_index}")
    return f"no stale read in {ROUND_COUNT} rounds"


@pytest.mark.parametrize("case", [Case("concurrent_open", check_concurrent_opens)], ids=str)
def test_concurrent_open_keeps_stale_pages(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
