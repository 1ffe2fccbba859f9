"""`sync --delete` deletes a directory that a file replaces before the copy, although the run
then fails.

Steps: sync a tree with the directory `assets`. In the source, rename it to `assets-v2` and leave
the symbolic link `assets` (with --control, no link). Sync again with --delete, while `assets-v2`
is unreadable or exceeds a quota.

Expected: the run fails, so deletions are skipped, and the destination still has each old file
under one of the names.
"""

from pathlib import Path

import pytest

from regressions.support.copying import create_user_runner, read_files, start_cluster, write_files
from regressions.support.cluster import CommandResult, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case

UID = 1001
ASSETS = {f"assets/textures/{index}.png": f"texture {index}" for index in range(20)}


def rename_assets(context: Context, source: Path) -> None:
    (source / "assets").rename(source / "assets-v2")
    if not context.is_control:
        (source / "assets").symlink_to("assets-v2")


def check_destination(destination: Path, result: CommandResult) -> str:
    kept_count = len({Path(path).name for path in read_files(destination)})
    return check_behavior(
        kept_count == len(ASSETS), f"{result}, kept_count={kept_count} of {len(ASSETS)}"
    )


def check_unreadable_source(context: Context) -> str:
    cluster = start_cluster(context)
    run_as_user = create_user_runner(context, cluster, UID)
    source = write_files(context.directory / "source", ASSETS)
    run_command("chown", "-R", f"{UID}:{UID}", source)
    assert run_as_user("sync", source, "quorumfs:/art").status == 0
    rename_assets(context, source)
    (source / "assets-v2").chmod(0)
    result = run_as_user("sync", "--delete", source, "quorumfs:/art")
    return check_destination(cluster.mount_node() / "art", result)


def check_exceeded_quota(context: Context) -> str:
    cluster = start_cluster(context)
    source = write_files(context.directory / "source", ASSETS)
    cluster.run_client("sync", source, "quorumfs:/art")
    cluster.run_client("quota", "set", "/art", "--size", "64KiB")
    write_files(source, {path: "x" * 100_000 for path in ASSETS})
    rename_assets(context, source)
    result = cluster.run_client("sync", "--delete", source, "quorumfs:/art", check=False)
    return check_destination(cluster.mount_node() / "art", result)


@pytest.mark.parametrize(
    "case",
    [
        Case("unreadable_source", check_unreadable_source),
        Case("exceeded_quota", check_exceeded_quota),
    ],
    ids=str,
)
def test_early_directory_deletion(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
