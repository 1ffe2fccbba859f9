"""`sync` and `rm` through a cache decide what to change from the cache's stale view of the
destination.

Steps: cache-1 loses its connection to the masters for about a second (not with --control). In
that time, one command changes a directory and exits with 0. Then a second command, which prefers
cache-1, changes it again. No two commands overlap.

Expected: the second command fails, or has the effect that it has through a master.
"""

import contextlib
from pathlib import Path

import pytest

from regressions.support.copying import (
    partition_cache,
    read_files,
    restart_cache_with_gid,
    start_cluster,
    write_files,
)
from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

BUILD_41 = {"game.exe": "build 41", "symbols/game.pdb": "symbols 41"}
BUILD_42 = {"game.exe": "the build 42"}


def publish_first_build(context: Context) -> tuple[Cluster, Path]:
    """Publishes BUILD_41 as /builds/current, and fetches /builds through cache-1. Returns a
    strict mount."""
    cluster = start_cluster(context, caches=1)
    restart_cache_with_gid(cluster)
    cluster.run_client(
        "sync", write_files(context.directory / "41", BUILD_41), "quorumfs:/builds/current"
    )
    write_files(context.directory / "42", BUILD_42)
    cluster.wait_until_replicated()
    cluster.run_client(
        "sync", "--node", "cache-1", "quorumfs:/builds", context.directory / "workspace"
    )
    cluster.run_client(
        "sync", "--node", "cache-1", context.directory / "41", "quorumfs:/builds/current"
    )
    return cluster, cluster.mount_node()


def apply_fault(context: Context, cluster: Cluster) -> contextlib.AbstractContextManager[None]:
    return contextlib.nullcontext() if context.is_control else partition_cache(cluster)


def check_rollback(context: Context) -> str:
    cluster, mount = publish_first_build(context)
    with apply_fault(context, cluster):
        cluster.run_client("sync", "--delete", context.directory / "42", "quorumfs:/builds/current")
        result = cluster.run_client(
            "sync",
            "--delete",
            "--checksum",
            "--node",
            "cache-1",
            context.directory / "41",
            "quorumfs:/builds/current",
            check=False,
        )
    files = read_files(mount / "builds/current")
    return check_behavior(
        result.status != 0 or files == BUILD_41, f"sync of build 41: {result}, destination={files}"
    )


def check_renamed_destination(context: Context) -> str:
    cluster, mount = publish_first_build(context)
    with apply_fault(context, cluster):
        (mount / "builds/current").rename(mount / "builds/release")
        (mount / "builds/current").mkdir()
        result = cluster.run_client(
            "sync",
            "--delete",
            "--node",
            "cache-1",
            context.directory / "42",
            "quorumfs:/builds/current",
            check=False,
        )
    release, current = read_files(mount / "builds/release"), read_files(mount / "builds/current")
    return check_behavior(
        release == BUILD_41 and (result.status != 0 or current == BUILD_42),
        f"sync to current: {result}, release={release}, current={current}",
    )


def check_atomic_merge(context: Context) -> str:
    cluster, mount = publish_first_build(context)
    documentation = write_files(context.directory / "documentation", {"manual.txt": "manual"})
    with apply_fault(context, cluster):
        cluster.run_client("sync", "--atomic", context.directory / "42", "quorumfs:/builds/42")
        result = cluster.run_client(
            "sync",
            "--atomic",
            "--node",
            "cache-1",
            documentation,
            "quorumfs:/builds/42",
            check=False,
        )
    files = read_files(mount / "builds/42")
    return check_behavior(
        BUILD_42.items() <= files.items(),
        f"sync --atomic without --delete: {result}, destination={files}",
    )


def check_removal(context: Context) -> str:
    cluster, mount = publish_first_build(context)
    config_path = cluster.directory / "cache-client.toml"
    config_path.write_text('preferred_node = "cache-1"\n' + cluster.config_path.read_text())
    with apply_fault(context, cluster):
        cluster.run_client("sync", context.directory / "42", "quorumfs:/builds/42")
        result = cluster.run_client(
            "rm", "--recursive", "--force", "/builds/42", config_path=config_path, check=False
        )
    exists = (mount / "builds/42").exists()
    return check_behavior(
        result.status != 0 or not exists, f"rm --recursive --force: {result}, exists={exists}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("rollback", check_rollback),
        Case("renamed_destination", check_renamed_destination),
        Case("atomic_merge", check_atomic_merge),
        Case("removal", check_removal),
    ],
    ids=str,
)
def test_stale_destination(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
