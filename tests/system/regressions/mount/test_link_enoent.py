"""On one mount without any fault, link fails with ENOENT for a file that always exists.

Steps: for up to 60 s, one process repeats link and unlink of a second name of a file. Nobody
removes the first name. Another process repeatedly opens the file read-only and closes it.
Expected: every link succeeds, and the link count that the kernel has cached is never zero. With
fs.protected_hardlinks=0, link checks that count without a request.
With --control, the other process calls stat instead of open.
"""

import ctypes
import os
import time

import pytest

from regressions.support.cluster import try_call
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

DURATION = 60
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, STATX_NLINK = 0x1000, 0x4000, 0x4


def get_cached_link_count(descriptor: int) -> int:
    fields = (ctypes.c_uint32 * 64)()
    assert LIBC.statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, fields) == 0
    return int(fields[4])


def check_links(context: Context) -> str:
    directory = mount_strict(start_cluster(context))
    path, link_path = directory / "data", directory / "link"
    path.write_bytes(b"contents")
    deadline = time.monotonic() + (DURATION / 4 if context.is_control else DURATION)
    if os.fork() == 0:
        while time.monotonic() < deadline:
            if context.is_control:
                os.stat(path)
            else:
                os.close(os.open(path, os.O_RDONLY))
        os._exit(0)
    link_count, descriptor = 0, os.open(path, os.O_PATH)
    while time.monotonic() < deadline:
        link_count += 1
        error = try_call(os.link, path, link_path)
        check_behavior(error is None, f"link number {link_count} failed with {error}")
        os.unlink(link_path)
        check_behavior(get_cached_link_count(descriptor) > 0, f"no link after unlink {link_count}")
    return f"{link_count} links succeeded"


@pytest.mark.parametrize("case", [Case("link_enoent", check_links)], ids=str)
def test_link_enoent(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
