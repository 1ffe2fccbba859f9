"""`sync` refuses to replace a hard link of a file by a symbolic link to another name of that file.

Steps: /release/data is a hard link of /shared/data. The source has a symbolic link `data` to
../shared/data. Run `sync` from the source to /release, with and without --atomic.

Expected: status 0, as with 0.2.0. /shared/data keeps the contents, so the link is no loop.
With --control, /release/data is a copy.
"""

import functools
import os

import pytest

from regressions.support.cluster import create_directory
from regressions.support.copying import start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_replacement(options: list[str], context: Context) -> str:
    cluster = start_cluster(context)
    mount = write_files(cluster.mount_node(), {"shared/data": "data"})
    path = create_directory(mount / "release") / "data"
    if context.is_control:
        path.write_text("data")
    else:
        os.link(mount / "shared/data", path)
    (create_directory(mount / "source") / "data").symlink_to("../shared/data")
    result = cluster.run_client(
        "sync", *options, "quorumfs:/source", "quorumfs:/release", check=False
    )
    return check_behavior(
        result.status == 0 and path.is_symlink() and path.read_text() == "data",
        f"status={result.status}, stderr={result.stderr!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("in_place", functools.partial(check_replacement, [])),
        Case("atomic", functools.partial(check_replacement, ["--atomic"])),
    ],
    ids=str,
)
def test_sync_refuses_link_over_hard_link(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
