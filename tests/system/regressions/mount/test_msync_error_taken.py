"""Another process's close consumes the error of a failed write-back, so msync reports lost
stores as durable.

Steps: map a file with MAP_SHARED and store a record. While the volume is full, run `cat` on the
file in the same mount: its open writes the dirty pages back, which fails. Free the space. Call
msync, fsync and close.
Expected: one of those calls fails, or another mount reads the record.
With --control, `cat` does not run.
"""

import mmap
import os

import pytest

from regressions.support.cluster import MIB, run_command, try_call, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster

RECORD = b"new!" + os.urandom(
    16 * PAGE_SIZE - 4
)  # Incompressible, so that a full volume refuses it.


def check_error_delivery(context: Context) -> str:
    cluster = start_cluster(context, "--capacity", "32MiB")
    first, second = mount_strict(cluster), mount_strict(cluster)
    path, filler_path = first / "data", second / "filler"
    # The reader is forked first, so that it inherits no descriptor of the file.
    read_end, write_end = os.pipe()
    if (reader_pid := os.fork()) == 0:
        os.read(read_end, 1)
        os._exit(0 if context.is_control else run_command("cat", path, check=False).status)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, len(RECORD))
    mapping = mmap.mmap(descriptor, len(RECORD))
    with open(filler_path, "wb", buffering=0) as filler:
        for size in (MIB, PAGE_SIZE):
            while try_call(filler.write, os.urandom(size)) == size:
                pass
    mapping[:] = RECORD
    os.write(write_end, b"x")
    reader_status = os.waitstatus_to_exitcode(os.waitpid(reader_pid, 0)[1])
    os.truncate(filler_path, 0)
    wait_until(
        lambda: try_call(filler_path.write_bytes, os.urandom(MIB)) == MIB,
        "the volume has space",
        timeout=60,
    )
    result = (
        try_call(mapping.flush)
        or try_call(os.fsync, descriptor)
        or try_call(mapping.close)
        or try_call(os.close, descriptor)
        or "success"
    )
    contents = (second / "data").read_bytes()
    return check_behavior(
        result != "success" or contents == RECORD,
        f"cat status={reader_status}; msync, fsync and close={result}; other mount reads "
        f"{contents[:4]!r}",
    )


@pytest.mark.parametrize(
    "case", [Case("msync_error_taken", check_error_delivery, timeout=150)], ids=str
)
def test_msync_error_taken(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
