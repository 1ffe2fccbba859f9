"""`sync --delete` must not delete a file that an --exclude pattern matches as a shell's wildcard
would.

Steps: in a UTF-8 locale, the destination has an extra file café.psd. Run `sync --delete
--exclude PATTERN` with a pattern that bash matches against that name.
Expected: the file stays.
Control: its name is cafe.psd.
"""

import functools
import os

import pytest

from regressions.support.cluster import run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files

PATTERNS = {"question_mark": "caf?.psd", "bracket": "caf[eé].psd"}


def check_exclusion(pattern: str, context: Context) -> str:
    os.environ["LC_ALL"] = "C.UTF-8"
    cluster, name = start_cluster(context), "cafe.psd" if context.is_control else "café.psd"
    run_command("bash", "-c", "[[ $0 == $1 ]]", name, pattern)
    cluster.run_client(
        "sync", write_files(context.directory / "out", {"file": b"data"}), "quorumfs:/build"
    )
    workspace = write_files(context.directory / "workspace", {name: b"only copy"})
    result = cluster.run_client(
        "sync", "--delete", "--exclude", pattern, "quorumfs:/build", workspace
    )
    return check_behavior(
        (workspace / name).exists(), f"sync {result} names={os.listdir(workspace)}"
    )


@pytest.mark.parametrize(
    "case",
    [Case(name, functools.partial(check_exclusion, pattern)) for name, pattern in PATTERNS.items()],
    ids=str,
)
def test_exclude_matches_bytes(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
