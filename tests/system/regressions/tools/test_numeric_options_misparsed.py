"""A numeric option must have its decimal value, or be refused.

padded_keep: a schedule has 10 snapshots. Set it again with `--keep 010`. Expected: no snapshot
is deleted. empty_since: create a file, and run `watch --since "$cursor"` with an empty cursor.
Expected: a failure, or the file. empty_quota: a directory has a file quota of 5. Run `quota set
--files ""`. Expected: a failure that keeps the quota.

With --control, the values are 10, 0 and 5.
"""

import time

import pytest

from regressions.support.cluster import Cluster, create_directory, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case


def start_cluster(context: Context) -> Cluster:
    cluster = Cluster(context).start_nodes("--masters", 1)
    (create_directory(context.directory / "source") / "new-file").touch()
    cluster.run_client("cp", context.directory / "source", "quorumfs:/directory")
    return cluster


def check_padded_keep(context: Context) -> str:
    cluster = start_cluster(context)

    def count_snapshots() -> int:
        return len(cluster.run_client("snapshot", "list").stdout.splitlines()) - 1

    cluster.run_client("snapshot", "schedule", "set", "daily", "--every", "1s", "--keep", 10)
    wait_until(lambda: count_snapshots() >= 10, "the schedule has 10 snapshots")
    result = cluster.run_client(
        "snapshot",
        "schedule",
        "set",
        "daily",
        "--every",
        "300d",
        "--keep",
        "10" if context.is_control else "010",
        check=False,
    )
    time.sleep(3)
    return check_behavior(
        count_snapshots() >= 10, f"{result}; {count_snapshots()} snapshots remain"
    )


def check_empty_since(context: Context) -> str:
    result = start_cluster(context).run_client(
        "watch", "/", "--once", "--since", "0" if context.is_control else "", check=False
    )
    return check_behavior(
        result.status or "new-file" in result.stdout, f"{result}; output: {result.stdout[-80:]}"
    )


def check_empty_quota(context: Context) -> str:
    cluster = start_cluster(context)
    cluster.run_client("quota", "set", "/directory", "--files", 5)
    result = cluster.run_client(
        "quota", "set", "/directory", "--files", "5" if context.is_control else "", check=False
    )
    quota = cluster.run_client("du", "/directory").stdout.split()[-2]
    return check_behavior(quota == "5", f"{result}; file quota: {quota}")


@pytest.mark.parametrize(
    "case",
    [
        Case("padded_keep", check_padded_keep),
        Case("empty_since", check_empty_since),
        Case("empty_quota", check_empty_quota),
    ],
    ids=str,
)
def test_numeric_options_misparsed(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
