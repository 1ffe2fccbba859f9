"""The holder of a write lease (F_SETLEASE) must be able to read its file.

Steps: on a new mount made by root, open a file, take a write lease, and read the file three
times. bind_mount: the same through a new bind mount.
Expected: the reads succeed, as on ext4. F_SETLEASE may be refused.
Control: no lease is taken.
"""

import fcntl
import os
import signal

import pytest

from harness import mark_known_bug
from regressions.support.cluster import create_directory, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import create_mounts

pytestmark = mark_known_bug("5.2", "bind_mount")

CONTENTS = b"contents"


def read_leased_file(context: Context, uses_bind_mount: bool = False) -> str:
    (mount,) = create_mounts(context, 1)
    if uses_bind_mount:
        run_command("mount", "--bind", mount, mount := create_directory(context.directory / "bind"))
    (mount / "file").write_bytes(CONTENTS)
    signals = []
    signal.signal(signal.SIGIO, lambda number, _: signals.append(number))
    descriptor = os.open(mount / "file", os.O_RDWR)
    if not context.is_control:
        try_call(fcntl.fcntl, descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    results = [try_call(os.pread, descriptor, len(CONTENTS), 0) for _ in range(3)]
    return check_behavior(
        results == [CONTENTS] * 3, f"results={results} sigio_count={len(signals)}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("read_leased_file", read_leased_file),
        Case("bind_mount", lambda context: read_leased_file(context, True)),
    ],
    ids=str,
)
def test_fence_denies_lease_holder(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
