"""A process must be able to leave its removed working directory through `..`.

Steps: on one strict mount, change to /parent/work and remove that directory. Wait until the
masters have reclaimed it, for up to 15 s. Then read ../file, and call chdir("..").
- working_directory: the directory's owner does that, and another user also reads ../file.
- removed_parent: the parent is removed too, and the process calls chdir("../..").
Expected: each call succeeds, as on ext4.
Control: the directory is not removed.
"""

import os
from pathlib import Path

import pytest

from regressions.support.cluster import create_directory, poll_until, try_call
from regressions.support.programs import call_as_user
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

USER_ID = 1001


def check_parent(context: Context) -> str:
    directory = create_directory(mount_strict(start_cluster(context)) / "parent/work")
    (directory.parent / "file").write_bytes(b"data")
    os.chdir(directory)
    if not context.is_control:
        directory.rmdir()
    poll_until(lambda: try_call(os.stat, ".") == "ESTALE", timeout=15)
    contents = try_call(Path("../file").read_bytes)
    user_contents = call_as_user(USER_ID, Path("../file").read_bytes)
    chdir_error = try_call(os.chdir, "..")
    return check_behavior(
        (contents, user_contents, chdir_error) == (b"data", b"data", None),
        f"{contents=} {user_contents=} {chdir_error=}",
    )


def check_removed_parent(context: Context) -> str:
    directory = create_directory(mount_strict(start_cluster(context)) / "parent/work")
    # After a chdir by path, the daemon would keep the parent's attributes for some seconds.
    os.fchdir(os.open(directory, os.O_DIRECTORY))
    if not context.is_control:
        directory.rmdir()
        directory.parent.rmdir()
    poll_until(lambda: try_call(os.stat, "..") == "ESTALE", timeout=15)
    chdir_error = try_call(os.chdir, "../..")
    return check_behavior(chdir_error is None, f"{chdir_error=}")


@pytest.mark.parametrize(
    "case",
    [Case("working_directory", check_parent), Case("removed_parent", check_removed_parent)],
    ids=str,
)
def test_removed_directory_has_no_parent(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
