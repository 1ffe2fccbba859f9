"""A sendfile from the last page of a file of 2^63 - 1 bytes deadlocks with another host's write.

1. One strict mount truncates a file to 2^63 - 1 bytes, and then writes its first byte for 5 s.
2. Meanwhile another strict mount repeats sendfile of 100 bytes from the file's last page.

Expected: all calls return, and all writes succeed. A refusal of that size with EFBIG is right
too. The control uses a file that is one page shorter.
"""

import os
import time
from typing import Any, Callable

import pytest

from regressions.support.cluster import Cluster, poll_until, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

PAGE_SIZE = 4096


def read_last_page(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    writer = os.open(cluster.mount_node("master-1") / "file", os.O_CREAT | os.O_WRONLY)
    file_size = 2**63 - 1 - (PAGE_SIZE if context.is_control else 0)
    if try_call(os.ftruncate, writer, file_size) == "EFBIG":
        return f"file_size={file_size} is refused"
    reader = os.open(cluster.mount_node("master-2") / "file", os.O_RDONLY)
    deadline = time.monotonic() + 5

    def repeat_call(function: Callable[..., Any], *arguments: Any) -> str:
        while time.monotonic() < deadline:
            function(*arguments)
        return "finished"

    last_page_offset = file_size - file_size % PAGE_SIZE
    loops = [
        start_call(
            repeat_call,
            os.sendfile,
            os.open(os.devnull, os.O_WRONLY),
            reader,
            last_page_offset,
            100,
        ),
        start_call(repeat_call, os.pwrite, writer, b"x", 0),
    ]
    poll_until(lambda: all(loop.done() for loop in loops), 30)
    results = [loop.result() if loop.done() else "blocked" for loop in loops] + [
        try_call(os.pwrite, writer, b"x", 0)
    ]
    return check_behavior(
        results == ["finished", "finished", 1],
        "after 30 s: sendfile={} writes={} later_write={}".format(*results),
    )


@pytest.mark.parametrize("case", [Case("read_last_page", read_last_page)], ids=str)
def test_last_page_deadlock(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
