"""With --writeback, a lookup of a file lowers the kernel's size, so appends of one process
overwrite each other.

Steps: on one mount with --writeback, one thread opens a file with O_WRONLY and appends 20
records. After each, it calls access(2) on the file's name. It then calls fsync and close.
- rwf_append: each append is a pwritev2 with RWF_APPEND. Expected: the file holds all 20 records.
- append_offset: the descriptor has O_APPEND. Expected: lseek(SEEK_CUR) shows the end of each
  record.
With --control, access(2) is not called.
"""

import os

import pytest

from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

RECORD_SIZE = 10
RECORDS = [b"record %02d\n" % index for index in range(20)]


def check_appends(context: Context, open_flags: int, write_flags: int) -> str:
    path = mount_strict(start_cluster(context), "--writeback") / "log"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | open_flags)
    offsets = []
    for record in RECORDS:
        assert os.pwritev(descriptor, [record], -1, write_flags) == RECORD_SIZE
        offsets.append(os.lseek(descriptor, 0, os.SEEK_CUR))
        if not context.is_control:
            assert os.access(path, os.F_OK)
    os.fsync(descriptor)
    os.close(descriptor)
    records = path.read_bytes().splitlines(keepends=True)
    expected_offsets = [RECORD_SIZE * (index + 1) for index in range(len(RECORDS))]
    return check_behavior(
        records == RECORDS and offsets == expected_offsets,
        f"the file holds {len(records)} of {len(RECORDS)} records; first offsets={offsets[:6]}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("rwf_append", lambda context: check_appends(context, 0, os.RWF_APPEND)),
        Case("append_offset", lambda context: check_appends(context, os.O_APPEND, 0)),
    ],
    ids=str,
)
def test_writeback_append_lost(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
