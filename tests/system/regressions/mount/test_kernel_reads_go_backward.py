"""On a strict mount, a read must not return an older state than an earlier read of the same
thread.

Steps, with no fault: a writer process keeps raising a counter in a file, or the file's size. A
reader process gets the value with one call, and then again with another:
- sendfile_contents: pread and then sendfile, with the writer on another mount;
- fstat_size: pread and then fstat, while ftruncate on the same mount extends the file.
Expected: the second value is never lower than the first.
Control: the second call is a pread too.
"""

import functools
import multiprocessing
import os
import time
from pathlib import Path
from typing import Any, Callable

import pytest

from harness import mark_known_bug
from regressions.support.containers import read_with_sendfile
from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

LOAD_DURATION, MAX_VIOLATION_COUNT, MAX_SIZE = 15, 5, 1 << 19


def write_counter(descriptor: int, value: int) -> None:
    os.pwrite(descriptor, value.to_bytes(8, "big"), 0)


def read_counter(descriptor: int, read_file: Callable[..., Any] = os.pread) -> int:
    return int.from_bytes(read_file(descriptor, 8, 0), "big")


def read_size(descriptor: int) -> int:
    return len(os.pread(descriptor, MAX_SIZE, 0))


def raise_values(path: Path, set_value: Callable[..., Any]) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    for value in range(1, MAX_SIZE):
        set_value(descriptor, value)
        time.sleep(0.001)


def compare_reads(
    mount_count: int,
    set_value: Callable[..., Any],
    get_first: Callable[..., Any],
    get_second: Callable[..., Any],
    context: Context,
) -> str:
    cluster = Cluster(context).start_nodes()
    paths = [cluster.mount_node(f"master-{index + 1}") / "file" for index in range(mount_count)]
    paths[0].touch()
    multiprocessing.get_context("fork").Process(
        target=raise_values, args=(paths[0], set_value)
    ).start()
    descriptor, violations = os.open(paths[-1], os.O_RDONLY), []
    deadline = time.monotonic() + LOAD_DURATION
    pair_count = 0
    while True:
        pair_count += 1
        first, second = get_first(descriptor), (get_first if context.is_control else get_second)(
            descriptor
        )
        if second < first:
            violations.append((first, second))
        if len(violations) == MAX_VIOLATION_COUNT or time.monotonic() > deadline:
            assert first > 0, "the writer made no change"
            return check_behavior(not violations, f"{violations=} {pair_count=} last_value={first}")


CASES = {
    "sendfile_contents": (
        2,
        write_counter,
        read_counter,
        lambda file: read_counter(file, read_with_sendfile),
    ),
    "fstat_size": (1, os.ftruncate, read_size, lambda file: os.fstat(file).st_size),
}


@pytest.mark.parametrize(
    "case",
    [Case(name, functools.partial(compare_reads, *arguments)) for name, arguments in CASES.items()],
    ids=str,
)
def test_kernel_reads_go_backward(case: Case, is_control: bool) -> None:
    run_case(case, is_control)


def compare_mounts(
    set_value: Callable[..., Any],
    get_first: Callable[[int], int],
    get_second: Callable[[int], int],
    context: Context,
) -> str:
    """The first call is on another mount. An fstat uses a write-only file of the writer's."""
    cluster = Cluster(context).start_nodes()
    own_path, other_path = (cluster.mount_node(f"master-{index}") / "file" for index in (1, 2))
    own_path.touch()
    multiprocessing.get_context("fork").Process(
        target=raise_values, args=(own_path, set_value)
    ).start()
    if set_value is os.ftruncate:
        files = os.open(other_path, os.O_RDONLY), os.open(own_path, os.O_WRONLY)
    else:
        files = os.open(own_path, os.O_RDONLY), os.open(other_path, os.O_RDONLY)
    deadline = time.monotonic() + LOAD_DURATION
    while True:
        first = get_first(files[0])
        second = get_first(files[0]) if context.is_control else get_second(files[1])
        if second < first or time.monotonic() > deadline:
            return check_behavior(second >= first, f"{first=} {second=}")


@mark_known_bug("2.15")
@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(compare_mounts, *arguments[1:]))
        for name, arguments in CASES.items()
    ],
    ids=str,
)
def test_kernel_reads_follow_another_mount(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
