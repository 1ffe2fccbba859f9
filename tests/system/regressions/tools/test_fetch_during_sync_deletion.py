"""The CI recipe's fetch exits with 0 and a partial build while `sync --delete` retires that build.

Steps: publish /builds/12. Mirror a directory that lacks build 12 to /builds with `sync --delete`,
and start the fetch once the first file is gone. There is no fault and no signal.

Expected: the fetch gets the whole build, or fails.
With --control, `rm --recursive` retires the build.
"""

import os

import pytest

from regressions.support.cluster import wait_until
from regressions.support.copying import start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 20, 2000


def check_fetch(context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    workspace = context.directory / "workspace"
    write_bulk_files(context.directory / "part", FILES_PER_DIRECTORY)
    cluster.run_client("sync", context.directory / "part", "quorumfs:/builds/12/0")
    for index in range(1, DIRECTORY_COUNT):
        cluster.run_client("clone", "/builds/12/0", f"/builds/12/{index}")
    write_files(mount, {"builds/12/game.exe": "game"})
    mirror = write_files(context.directory / "mirror", {"13/game.exe": "game"})
    if context.is_control:
        removal = cluster.start_client("rm", "--recursive", "/builds/12")
    else:
        removal = cluster.start_client("sync", "--delete", mirror, "quorumfs:/builds")
    wait_until(lambda: not (mount / "builds/12/game.exe").exists(), "the removal has started")
    fetch = cluster.run_client("sync", "--delete", "quorumfs:/builds/12", workspace, check=False)
    assert removal.wait(60) == 0
    file_count = sum(len(names) for _, _, names in os.walk(workspace))
    expected_count = DIRECTORY_COUNT * FILES_PER_DIRECTORY + 1
    return check_behavior(
        fetch.status != 0 or file_count == expected_count,
        f"fetch: {fetch}, {file_count} of {expected_count} files",
    )


@pytest.mark.parametrize(
    "case", [Case("fetch_during_sync_deletion", check_fetch, timeout=150)], ids=str
)
def test_fetch_during_sync_deletion(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
