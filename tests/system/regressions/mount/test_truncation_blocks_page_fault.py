"""A truncation and a page fault of one file block each other until the client's timeout.

Steps, with no fault, on two mounts by root (case lagging: writable mounts of cache-1 and
slave-1; case strict: mounts of master-1 and master-2), for at most 75 s:
1. On the first mount, two processes repeatedly map one file, store to it and call msync.
2. One process on the first mount and two on the second repeatedly rewrite that file with
   O_TRUNC.

Expected: each iteration takes milliseconds. The case fails if one takes more than 8 s. A store
beyond the end of the file may fail; the stores are made by read(2), so that is EFAULT, not
SIGBUS.
With --control, the rewrites omit O_TRUNC.
"""

import contextlib
import functools
import mmap
import os
import random
import time
from pathlib import Path
from typing import Any, Callable, NoReturn

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("3.13")

LOAD_DURATION, MAX_LATENCY = 75, 8


def rewrite_file(path: Path, flags: int) -> None:
    descriptor = os.open(path, os.O_RDWR | flags)
    try:
        os.write(descriptor, b"x" * random.choice([5, 9_000, 100_000]))
    finally:
        os.close(descriptor)


def store_to_mapping(path: Path) -> None:
    with (
        open(path, "r+b") as file,
        open("/dev/urandom", "rb", buffering=0) as source,
        mmap.mmap(file.fileno(), 0) as mapping,
    ):
        source.readinto(mapping)
        mapping.flush()


def repeat_operation(operation: Callable[[], None], start_times: Any, index: int) -> NoReturn:
    deadline = time.monotonic() + LOAD_DURATION
    while time.monotonic() < deadline:
        start_times[index] = time.monotonic()
        with contextlib.suppress(OSError, ValueError):  # mmap raises ValueError for an empty file.
            operation()
        time.sleep(random.uniform(0, 0.002))
    os._exit(0)


def check_latency(nodes: tuple[str, str], context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1, caches=1)
    first_path, second_path = paths = [cluster.create_mount_point() / "file" for _ in nodes]
    for node, path in zip(nodes, paths):
        cluster.run_client("mount", "--node", node, "--writable", path.parent)
    first_path.write_bytes(b"x")
    cluster.run_client("wait", second_path)
    rewrite = functools.partial(rewrite_file, flags=0 if context.is_control else os.O_TRUNC)
    operations: list[tuple[Any, ...]] = [
        (rewrite, first_path),
        (store_to_mapping, first_path),
        (store_to_mapping, first_path),
        (rewrite, second_path),
        (rewrite, second_path),
    ]
    start_times: Any = memoryview(mmap.mmap(-1, 8 * len(operations))).cast("d")
    pids = []
    for index, (function, path) in enumerate(operations):
        start_times[index] = time.monotonic()
        pids.append(
            os.fork() or repeat_operation(functools.partial(function, path), start_times, index)
        )

    def list_blocked_pids() -> list[int]:
        return [
            pid
            for pid, start_time in zip(pids, start_times)
            if time.monotonic() > start_time + MAX_LATENCY
        ]

    is_blocked = poll_until(list_blocked_pids, LOAD_DURATION)
    time.sleep(0.5)
    wait_channels = [Path(f"/proc/{pid}/wchan").read_text() for pid in list_blocked_pids()]
    return check_behavior(
        not is_blocked, f"processes blocked for over {MAX_LATENCY} s: {wait_channels}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("lagging", functools.partial(check_latency, ("cache-1", "slave-1")), timeout=120),
        Case("strict", functools.partial(check_latency, ("master-1", "master-2")), timeout=120),
    ],
    ids=str,
)
def test_truncation_blocks_page_fault(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
