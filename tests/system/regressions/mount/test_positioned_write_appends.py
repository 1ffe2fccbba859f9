"""pwritev2(RWF_NOAPPEND) on an O_APPEND descriptor must write at its offset. Needs Linux 6.9.

musl implements every pwrite with this flag.

Steps: open a file with O_APPEND, append a header and a record, update the header with
RWF_NOAPPEND, and fsync.
Expected: the header is updated and the size is unchanged, or the call fails and the file is
unchanged. Control: the descriptor has no O_APPEND.
"""

import os

import pytest

from regressions.support.cluster import try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import create_mounts

RWF_NOAPPEND = 0x20
OLD_HEADER, NEW_HEADER, RECORD = b"count=0;", b"count=1;", b"record"


def update_header(context: Context) -> str:
    writer_mount, reader_mount = create_mounts(context, 2)
    descriptor = os.open(
        writer_mount / "log", os.O_WRONLY | os.O_CREAT | (0 if context.is_control else os.O_APPEND)
    )
    os.write(descriptor, OLD_HEADER + RECORD)
    result = try_call(os.pwritev, descriptor, [NEW_HEADER], 0, RWF_NOAPPEND)
    os.fsync(descriptor)
    os.close(descriptor)
    contents = (reader_mount / "log").read_bytes()
    expected = (OLD_HEADER if isinstance(result, str) else NEW_HEADER) + RECORD
    return check_behavior(
        contents == expected, f"result={result} contents={contents!r} expected={expected!r}"
    )


@pytest.mark.parametrize("case", [Case("update_header", update_header)], ids=str)
def test_positioned_write_appends(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
