"""An incremental stream must be received under a quota that both of its snapshots fit.

Steps:
1. Snapshot 1 has an empty file /a and a file /b of 80 MiB. Snapshot 2 has 80 MiB in /a, and /b
   is truncated.
2. Receive the full stream into /restored, and set a quota of 100 MiB there.
3. Receive the incremental stream, up to three times, as its error message advises.
Expected: it succeeds, since neither snapshot (nor any state of the sender) had over 80 MiB.
Control: the quota is 200 MiB.
"""

import os

import pytest

from regressions.support.cluster import MIB
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files


def check_receive(context: Context) -> str:
    cluster, contents = start_cluster(context), b"data" * (20 * MIB)
    full_path, incremental_path = context.directory / "1.backup", context.directory / "2.backup"
    mount = write_files(cluster.mount_node(), {"a": b"", "b": contents})
    cluster.run_client("snapshot", "create", "first")
    os.truncate(mount / "b", 0)
    (mount / "a").write_bytes(contents)
    cluster.run_client("snapshot", "create", "second")
    cluster.run_client("backup", "send", "first", "--file", full_path)
    cluster.run_client("backup", "send", "second", "--base", "first", "--file", incremental_path)

    cluster.run_client(
        "backup", "receive", "/restored", "--file", full_path, "--name", "restored-1"
    )
    cluster.run_client(
        "quota", "set", "/restored", "--size", "200MiB" if context.is_control else "100MiB"
    )
    results = [
        cluster.run_client(
            "backup",
            "receive",
            "/restored",
            "--file",
            incremental_path,
            "--name",
            "restored-2",
            check=False,
        )
        for _ in range(3)
    ]
    sizes = {path.name: path.stat().st_size for path in (mount / "restored").iterdir()}
    return check_behavior(
        results[-1].status == 0 and sizes == {"a": len(contents), "b": 0},
        f"statuses={[result.status for result in results]} {results[-1]} sizes={sizes}",
    )


@pytest.mark.parametrize("case", [Case("growth_before_truncation", check_receive)], ids=str)
def test_quota_blocks_incremental_receive(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
