"""`sync --atomic` exits with 0, but silently changes what the same command without --atomic
leaves alone.

Steps: run `sync --atomic` (with --control, `sync`) to a destination that has
- nested_quota: a quota on a subdirectory,
- hard_links: two extra names of one file,
- owner: an extra file of another user, while the command runs as an ordinary user.

Expected: the quota, the hard link and the owner stay, whether the command succeeds or refuses.
"""

import json
import os

import pytest

from regressions.support.copying import create_user_runner, start_cluster, write_files
from regressions.support.cluster import get_access, get_user_prefix, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case

PUBLISHER_UID, ARTIST_UID = 1001, 1002


def get_sync_arguments(context: Context) -> list[object]:
    source = write_files(context.directory / "source", {"logs/build.log": "log"})
    run_command("chown", "-R", f"{PUBLISHER_UID}:{PUBLISHER_UID}", source)
    return ["sync", *([] if context.is_control else ["--atomic"]), source, "quorumfs:/project"]


def check_nested_quota(context: Context) -> str:
    cluster = start_cluster(context)
    write_files(cluster.mount_node(), {"project/logs/old.log": "old"})
    cluster.run_client("quota", "set", "/project/logs", "--size", "1MiB")
    result = cluster.run_client(*get_sync_arguments(context), check=False)
    max_bytes = json.loads(cluster.run_client("du", "--json", "/project/logs").stdout)[
        "directories"
    ][0]["max_bytes"]
    return check_behavior(
        max_bytes == 1 << 20, f"{result}, stderr={result.stderr!r}, max_bytes={max_bytes}"
    )


def check_hard_links(context: Context) -> str:
    cluster = start_cluster(context)
    project = write_files(cluster.mount_node() / "project", {"first": "data"})
    os.link(project / "first", project / "second")
    result = cluster.run_client(*get_sync_arguments(context), check=False)
    is_same_file = (project / "first").samefile(project / "second")
    return check_behavior(
        is_same_file, f"{result}, stderr={result.stderr!r}, is_same_file={is_same_file}"
    )


def check_owner(context: Context) -> str:
    cluster = start_cluster(context)
    project = write_files(cluster.mount_node() / "project", {"notes.txt": "notes"})
    os.chown(project, PUBLISHER_UID, PUBLISHER_UID)
    os.chown(project / "notes.txt", ARTIST_UID, ARTIST_UID)
    result = create_user_runner(context, cluster, PUBLISHER_UID)(*get_sync_arguments(context))
    uid = (project / "notes.txt").stat().st_uid
    access = get_access(get_user_prefix(ARTIST_UID, ARTIST_UID), "write", project / "notes.txt")
    return check_behavior(
        uid == ARTIST_UID,
        f"{result}, stderr={result.stderr!r}, uid={uid}, write by uid {ARTIST_UID}: {access}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("nested_quota", check_nested_quota),
        Case("hard_links", check_hard_links),
        Case("owner", check_owner),
    ],
    ids=str,
)
def test_atomic_changes_kept_files(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
