"""Through a lagging cache, `backup receive` reports a restore that it has not made, or restores
into another directory.

Steps: the client configuration has `preferred_node = "cache-1"`. Receive a stream into /restored.
Cut the cache off from the masters, and then, through a master:
- emptied: empty /restored and delete its snapshot, as the runbook does. Receive the stream again.
- renamed: rename an empty directory /new to /archive and create another /new. Receive into /new.

Expected: the command fails, or its PATH holds the stream's file.
With --control, the cache is not cut off.
"""

import contextlib
import functools

import pytest

from regressions.support.copying import (
    partition_cache,
    read_files,
    restart_cache_with_gid,
    start_cluster,
    write_files,
)
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_receive(is_renamed: bool, context: Context) -> str:
    cluster = start_cluster(context, caches=1)
    restart_cache_with_gid(cluster)
    config_path = cluster.config_path.with_name("lagging.toml")
    config_path.write_text('preferred_node = "cache-1"\n' + cluster.config_path.read_text())
    mount = write_files(cluster.mount_node(), {"water.png": "water"})
    stream = context.directory / "1.backup"
    cluster.run_client("snapshot", "create", "backup-1")
    cluster.run_client("backup", "send", "backup-1", "--file", stream)
    name = "new" if is_renamed else "restored"
    arguments = ["backup", "receive", f"/{name}", "--file", stream, "--name", "restored-1"]
    if is_renamed:
        (mount / name).mkdir()
    else:
        cluster.run_client(*arguments)
    cluster.wait_until_replicated()
    for command in (["du", f"/{name}"], ["snapshot", "list", "--all"], ["cache", "warm", "/"]):
        cluster.run_client(*command, config_path=config_path)

    with contextlib.nullcontext() if context.is_control else partition_cache(cluster):
        (mount / "marker").mkdir()  # The cache's pending poll returns one more transaction.
        if is_renamed:
            (mount / name).rename(mount / "archive")
            (mount / name).mkdir()
        else:
            (mount / name / "water.png").unlink()
            cluster.run_client("snapshot", "delete", "restored-1")
        if context.is_control:
            cluster.wait_until_replicated()
        result = cluster.run_client(*arguments, config_path=config_path, check=False)
    files = read_files(mount)
    return check_behavior(
        result.status != 0 or f"{name}/water.png" in files,
        f"{result}, stdout={result.stdout!r}, files={list(files)}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("emptied", functools.partial(check_receive, False)),
        Case("renamed", functools.partial(check_receive, True)),
    ],
    ids=str,
)
def test_receive_trusts_stale_view(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
