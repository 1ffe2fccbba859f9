"""`rm --recursive '[old]'` removes /old instead of /[old], and exits with 0.

Steps: create /old and /[old], and remove the second by the operand `[old]` (with --control,
`/[old]`).
Expected: /old stays. If the exit status is 0, /[old] is gone.
"""

import pytest

from regressions.support.copying import read_files, start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_removal(context: Context) -> str:
    cluster = start_cluster(context)
    mount = write_files(
        cluster.mount_node(), {"old/keep.psd": "keep", "[old]/remove.psd": "remove"}
    )
    result = cluster.run_client(
        "rm", "--recursive", "/[old]" if context.is_control else "[old]", check=False
    )
    paths = list(read_files(mount))
    return check_behavior(
        paths == ["old/keep.psd"] or (result.status != 0 and len(paths) == 2),
        f"{result}, remaining_paths={paths}",
    )


@pytest.mark.parametrize("case", [Case("bracket_operand", check_removal)], ids=str)
def test_rm_bracket_operand(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
