"""An earlier store to a shared mapping must not undo another host's later write or truncation.

Steps: host A stores to its mapping of a 64 KiB file, and makes no further call. One second later
host B replaces the contents (open with O_TRUNC, write, fsync, close) or overwrites the stored
bytes (pwrite, fsync). There is no fault.
Expected, as on a local filesystem: the file holds exactly what B wrote. In the control, A calls
msync first.
"""

import mmap
import os
import time

import pytest

from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_SIZE, STORE_OFFSET, STORED = 65536, 40000, b"old store"


def check_later_change(context: Context, open_mode: str, expected: bytes) -> str:
    cluster = Cluster(context).start_nodes()
    mapper, other = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    (other / "file").write_bytes(b"." * FILE_SIZE)
    with open(mapper / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[STORE_OFFSET : STORE_OFFSET + len(STORED)] = STORED
        if context.is_control:
            mapping.flush()
        time.sleep(1)
        with open(other / "file", open_mode, buffering=0) as writer:
            writer.write(expected)
            os.fsync(writer.fileno())
    contents = (other / "file").read_bytes()
    return check_behavior(
        contents == expected,
        f"size={len(contents)} expected_size={len(expected)} "
        f"bytes_at_store_offset={contents[STORE_OFFSET:STORE_OFFSET + len(STORED)]!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("truncation", lambda context: check_later_change(context, "wb", b"new contents\n")),
        Case("overwrite", lambda context: check_later_change(context, "r+b", b"N" * FILE_SIZE)),
    ],
    ids=str,
)
def test_old_store_undoes_change(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
