"""`quota set` with a limit of 0 must not remove the existing limit.

Steps: set a limit of 1 (byte or file), then a limit of 0, and copy three files into the
directory.
Expected: the copy fails, whether the second `quota set` was refused or applied.
Control: the second limit is 2.
"""

import functools

import pytest

from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files


def check_limit(option: str, context: Context) -> str:
    cluster = start_cluster(context)
    cluster.run_client("sync", write_files(context.directory / "empty", {}), "quorumfs:/project")
    cluster.run_client("quota", "set", "/project", option, 1)
    quota_result = cluster.run_client(
        "quota", "set", "/project", option, 2 if context.is_control else 0, check=False
    )
    source = write_files(context.directory / "source", dict.fromkeys("abc", b"data"))
    copy_result = cluster.run_client("sync", source, "quorumfs:/project", check=False)
    return check_behavior(
        "quota" in copy_result.stderr.lower(), f"quota set {quota_result}; sync {copy_result}"
    )


@pytest.mark.parametrize(
    "case",
    [Case(name, functools.partial(check_limit, f"--{name}")) for name in ("size", "files")],
    ids=str,
)
def test_zero_quota_removes_limit(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
