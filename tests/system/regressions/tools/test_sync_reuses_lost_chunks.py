"""A `sync` that exits with 0 must not make its destination depend on chunks that the cluster has
lost.

Steps:
1. Publish a local directory as /builds/41. Stop the masters, delete their segment files, and
   start them. Wait until `status` reports chunks that no master has.
2. Publish the intact local directory again.
- base: the runbook's `sync --atomic --base quorumfs:/builds/41 out quorumfs:/builds/42`.
- checksum: `sync --checksum out quorumfs:/builds/41`, to repair that build.
Expected: `sync` fails, or its destination is readable.
Control: no segment file is deleted.
"""

import functools
import os

import pytest

from regressions.support.cluster import MIB, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import (
    MASTER_NAMES,
    get_configured_path,
    start_cluster,
    start_masters,
    stop_masters,
    write_files,
)


def check_sync(options: list[str], destination: str, context: Context) -> str:
    cluster, contents = start_cluster(context), os.urandom(2 * MIB)
    source = write_files(context.directory / "out", {"game.pak": contents})
    cluster.run_client("sync", source, "quorumfs:/builds/41")
    cluster.wait_until_replicated()
    stop_masters(cluster)
    for name in [] if context.is_control else MASTER_NAMES:
        for path in (get_configured_path(cluster, name) / "chunks").glob("*.segment"):
            path.unlink()
    start_masters(cluster)
    wait_until(
        lambda: context.is_control
        or "no master has" in cluster.run_client("status", check=False).stdout,
        "status reports the lost chunks",
    )

    sync_result = cluster.run_client("sync", "--json", *options, source, destination, check=False)
    output_path = context.directory / "download"
    fetch_result = cluster.run_client("cp", f"{destination}/game.pak", output_path, check=False)
    is_readable = fetch_result.status == 0 and output_path.read_bytes() == contents
    return check_behavior(
        is_readable or (sync_result.status == 1 and not context.is_control),
        f"sync {sync_result} {sync_result.stdout}; fetch {fetch_result}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(
            "base",
            functools.partial(
                check_sync, ["--atomic", "--base", "quorumfs:/builds/41"], "quorumfs:/builds/42"
            ),
        ),
        Case("checksum", functools.partial(check_sync, ["--checksum"], "quorumfs:/builds/41")),
    ],
    ids=str,
)
def test_sync_reuses_lost_chunks(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
