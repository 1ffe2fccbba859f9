"""A writev of 600 bytes must be one atomic change, however many buffers it has.

Steps: two mounts each append 200 lines of 600 bytes to one file. Each line is one writev of 300
buffers.
Expected: 400 intact lines, as on ext4.
Control: each writev has 200 buffers.
"""

import os
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import start_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import create_mounts

pytestmark = mark_known_bug("2.26")

LINE_SIZE, LINE_COUNT = 600, 200
LINES = [letter * (LINE_SIZE - 1) + b"\n" for letter in (b"a", b"b")]


def append_lines(path: Path, line: bytes, buffer_count: int) -> int:
    """Returns the number of bytes written. All buffers lie within two memory pages."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    buffer_size = LINE_SIZE // buffer_count
    buffers = [
        memoryview(line)[offset : offset + buffer_size]
        for offset in range(0, LINE_SIZE, buffer_size)
    ]
    return sum(os.writev(descriptor, buffers) for _ in range(LINE_COUNT))


def append_from_two_mounts(context: Context) -> str:
    mounts = create_mounts(context, 2)
    (mounts[0] / "log").touch()
    buffer_count = 200 if context.is_control else 300
    calls = [
        start_call(append_lines, mount / "log", line, buffer_count)
        for mount, line in zip(mounts, LINES)
    ]
    assert all(call.result() == LINE_SIZE * LINE_COUNT for call in calls)
    intact_count = sum(
        line in LINES for line in (mounts[0] / "log").read_bytes().splitlines(keepends=True)
    )
    return check_behavior(
        intact_count == 2 * LINE_COUNT, f"{intact_count} of {2 * LINE_COUNT} lines are intact"
    )


@pytest.mark.parametrize("case", [Case("append_from_two_mounts", append_from_two_mounts)], ids=str)
def test_small_writev_is_split(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
