"""Repeating an interrupted `cp` to a new name exits with 0, but leaves the first copy partial
and with mode 0700.

Steps: interrupt `cp build quorumfs:/42` with SIGTERM, and run the same command again, as
docs/copying.md advises.
With --control, the source operand is `build/.`.

Expected: the second run completes /42, or fails.
"""

import os
import stat

import pytest

from regressions.support.copying import pause_when, start_cluster, write_bulk_files
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_COUNT = 20_000


def check_repeated_copy(context: Context) -> str:
    cluster = start_cluster(context)
    destination, source = cluster.mount_node() / "42", context.directory / "build"
    write_bulk_files(source, FILE_COUNT)
    arguments = ["cp", f"{source}/." if context.is_control else source, "quorumfs:/42"]
    process = cluster.start_client(*arguments)
    with pause_when(process, destination.exists):
        process.terminate()
    assert process.wait(30) != 0
    result = cluster.run_client(*arguments, check=False)
    file_count = sum(entry.is_file() for entry in os.scandir(destination))
    mode = stat.S_IMODE(destination.stat().st_mode)
    return check_behavior(
        result.status != 0 or (file_count, mode) == (FILE_COUNT, 0o755),
        f"second run: {result}, /42 has {file_count} of {FILE_COUNT} files, mode={mode:04o}, "
        f"has_nested_copy={(destination / 'build').exists()}",
    )


@pytest.mark.parametrize("case", [Case("repeated_copy", check_repeated_copy)], ids=str)
def test_repeated_cp_stays_partial(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
