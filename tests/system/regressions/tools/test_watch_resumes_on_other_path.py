"""A resumed `watch`, and `diff --path`, must report the removal of the files below their path.

Steps: take a cursor and a snapshot of /project/art, which holds a file. Replace /project by a
symbolic link to /other, which has an unchanged directory `art`. Run `watch --since` or `diff
--path`.
Expected: the removal of /project/art/asset is reported, or the command fails.
Control: /project is removed, and nothing replaces it.
"""

import functools
import json
import shutil

import pytest

from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files


def check_removal(command: str, context: Context) -> str:
    cluster = start_cluster(context)
    mount = write_files(
        cluster.mount_node(), {"project/art/asset": b"data", "other/art/texture": b"data"}
    )
    cursor = json.loads(cluster.run_client("watch", "/project/art", "--once").stdout)["txid"]
    cluster.run_client("snapshot", "create", "before")
    shutil.rmtree(mount / "project")
    if not context.is_control:
        (mount / "project").symlink_to("other")
    options = ["--once", "--since", cursor] if command == "watch" else ["before", "--path"]
    result = cluster.run_client(command, *options, "/project/art", check=context.is_control)
    return check_behavior(
        result.status == 1 or "/project/art/asset" in result.stdout, f"{result} {result.stdout!r}"
    )


@pytest.mark.parametrize(
    "case",
    [Case(command, functools.partial(check_removal, command)) for command in ("watch", "diff")],
    ids=str,
)
def test_watch_resumes_on_other_path(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
