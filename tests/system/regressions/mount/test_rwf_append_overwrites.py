"""Appends with pwritev2(RWF_APPEND) from two mounts must not overwrite each other.

Steps: one thread for each of two strict mounts appends 300 records to one file.
- both_flagged: both threads use RWF_APPEND.
- one_flagged: the second thread uses an O_APPEND descriptor, and only its records are checked.
- alternating: one thread uses both mounts in turn, and holds an exclusive flock during each
  call.
Expected: the file holds each record whose write succeeded.
Control: all descriptors have O_APPEND.
"""

import fcntl
import functools
import os

import pytest

from regressions.support.cluster import Cluster, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

RECORD_COUNT = 300


def append_records(
    descriptors: list[tuple[int, int]], label: str, takes_lock: bool = False
) -> list[bytes]:
    """Uses the (descriptor, flags) pairs in turn. Returns the acknowledged records."""
    records = []
    for index in range(RECORD_COUNT):
        descriptor, flags = descriptors[index % len(descriptors)]
        record = f"{label}-{index:05d}\n".encode()
        if takes_lock:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        if try_call(os.pwritev, descriptor, [record], 0, flags) == len(record):
            records.append(record)
        if takes_lock:
            fcntl.flock(descriptor, fcntl.LOCK_UN)
    return records


def check_appends(mode: str, context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    paths = [cluster.mount_node(node) / "log" for node in ("master-1", "master-2")]
    paths[0].touch()
    uses_flag = [not context.is_control, not context.is_control and mode != "one_flagged"]
    descriptors = [
        (os.open(path, os.O_WRONLY), os.RWF_APPEND)
        if is_flagged
        else (os.open(path, os.O_WRONLY | os.O_APPEND), 0)
        for path, is_flagged in zip(paths, uses_flag)
    ]
    if mode == "alternating":
        acknowledged = append_records(descriptors, "a", takes_lock=True)
    else:
        calls = [
            start_call(append_records, [descriptor], label)
            for descriptor, label in zip(descriptors, "ab")
        ]
        first, second = (call.result() for call in calls)
        acknowledged = second if mode == "one_flagged" else first + second
    lost_count = len(set(acknowledged) - set(paths[0].read_bytes().splitlines(keepends=True)))
    return check_behavior(
        lost_count == 0, f"lost_count={lost_count} acknowledged_count={len(acknowledged)}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(mode, functools.partial(check_appends, mode))
        for mode in ("both_flagged", "one_flagged", "alternating")
    ],
    ids=str,
)
def test_rwf_append_overwrites(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
