"""A store that is repeated after a failed msync is never written, and the second msync succeeds.

Steps: map a file with MAP_SHARED, store a record, and call msync while the volume is full or has
no quorum. That msync fails. End the fault, store the whole record again, and call msync.
Expected: if the second msync succeeds, another mount reads the record.
With --control there is no fault.
"""

import contextlib
import functools
import mmap
import os
from pathlib import Path
from typing import Iterator

import pytest

from regressions.support.cluster import MIB, try_call, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster, stop_majority

RECORD = b"new!" + os.urandom(
    16 * PAGE_SIZE - 4
)  # Incompressible, so that a full volume refuses it.


@contextlib.contextmanager
def fill_volume(mount_point: Path) -> Iterator[None]:
    path = mount_point / "filler"
    with open(path, "wb", buffering=0) as file:
        for size in (MIB, PAGE_SIZE):
            while try_call(file.write, os.urandom(size)) == size:
                pass
    yield
    os.truncate(path, 0)
    wait_until(
        lambda: try_call(path.write_bytes, os.urandom(MIB)) == MIB,
        "the volume has space",
        timeout=60,
    )


def check_repeated_store(context: Context, fault_name: str) -> str:
    cluster = start_cluster(context, "--capacity", "32MiB")
    first, second = mount_strict(cluster), mount_strict(cluster)
    descriptor = os.open(first / "data", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, len(RECORD))
    mapping = mmap.mmap(descriptor, len(RECORD))
    assert mapping[:] == bytes(len(RECORD))
    fault = fill_volume(second) if fault_name == "full_volume" else stop_majority(cluster)
    with contextlib.nullcontext() if context.is_control else fault:
        mapping[:] = RECORD
        first_result = try_call(mapping.flush) or "success"
    wait_until(
        lambda: try_call((first / "probe").write_bytes, b"x") == 1, "the mount accepts writes"
    )
    mapping[:] = RECORD
    second_result = try_call(mapping.flush) or try_call(os.fsync, descriptor) or "success"
    contents = (second / "data").read_bytes()
    return check_behavior(
        second_result != "success" or contents == RECORD,
        f"first msync={first_result}, second msync={second_result}, other mount reads "
        f"{contents[:4]!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_repeated_store, fault_name=name), timeout=150)
        for name in ("full_volume", "no_quorum")
    ],
    ids=str,
)
def test_repeated_store_lost(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
