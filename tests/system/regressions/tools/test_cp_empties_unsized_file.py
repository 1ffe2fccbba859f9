"""`cp` must not report an empty copy of a file whose st_size is 0 but that has contents.

Steps: `quorumfs cp /proc/version quorumfs:/version`.
Expected: an equal copy, as with `cp -a`, or a failure.
Control: the source is a regular file with the same contents.
"""

from pathlib import Path

import pytest

from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import start_cluster


def copy_unsized_file(context: Context) -> str:
    cluster = start_cluster(context)
    source = Path("/proc/version")
    expected = source.read_bytes()
    if context.is_control:
        source = context.directory / "version"
        source.write_bytes(expected)
    result = cluster.run_client("cp", source, "quorumfs:/version", check=context.is_control)
    if result.status != 0:
        return f"the copy was refused: {result}"
    contents = (cluster.mount_node() / "version").read_bytes()
    return check_behavior(
        contents == expected, f"{result} size={len(contents)} expected_size={len(expected)}"
    )


@pytest.mark.parametrize("case", [Case("copy_unsized_file", copy_unsized_file)], ids=str)
def test_cp_empties_unsized_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
