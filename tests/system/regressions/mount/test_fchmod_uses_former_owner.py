"""Changes of attributes without a lookup must be checked by the file's current owner and group.

Steps: two strict mounts. A file is open on the first, and root changes its owner or group to 1001
through the second. Uid 1001 then changes the file's attributes through the first.
- owner: fchmod, futimens and fchown of the descriptor.
- setgid: fchmod(02755) of the descriptor, after the change of the group.
- mount_root: chmod of the mount's root directory by its path.
Expected: each call succeeds, and the mode is the requested one.
Control: root makes its change through the first mount.
"""

import os
import stat
from pathlib import Path
from typing import Any, Callable

import pytest

from harness import mark_known_bug
from regressions.support.programs import call_as_user
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

pytestmark = mark_known_bug("fchmod_uses_former_owner")

USER_ID = 1001


def create_mounts(context: Context) -> tuple[Path, Path]:
    cluster = start_cluster(context)
    local = mount_strict(cluster)
    return local, local if context.is_control else mount_strict(cluster, node="master-2")


def open_and_change_owner(local_path: Path, remote_path: Path, old_uid: int) -> int:
    remote_path.touch()
    os.chown(remote_path, old_uid, 0)
    descriptor = os.open(local_path, os.O_RDWR)
    os.chown(remote_path, USER_ID, USER_ID)
    return descriptor


def check_owner(context: Context) -> str:
    local, remote = create_mounts(context)
    calls: dict[str, Callable[[int], Any]] = {
        "fchmod": lambda descriptor: os.fchmod(descriptor, 0o600),
        "futimens": lambda descriptor: os.utime(descriptor, (1, 1)),
        "fchown": lambda descriptor: os.fchown(descriptor, -1, USER_ID),
    }
    errors = {
        name: call_as_user(USER_ID, call, open_and_change_owner(local / name, remote / name, 0))
        for name, call in calls.items()
    }
    return check_behavior(not any(errors.values()), f"{errors=}")


def check_setgid(context: Context) -> str:
    local, remote = create_mounts(context)
    descriptor = open_and_change_owner(local / "file", remote / "file", USER_ID)
    error = call_as_user(USER_ID, os.fchmod, descriptor, 0o2755)
    mode = stat.S_IMODE((remote / "file").stat().st_mode)
    return check_behavior((error, mode) == (None, 0o2755), f"{error=} {mode=:04o} expected=2755")


def check_mount_root(context: Context) -> str:
    local, remote = create_mounts(context)
    local.stat()
    os.chown(remote, USER_ID, USER_ID)
    error = call_as_user(USER_ID, os.chmod, local, 0o775)
    return check_behavior(error is None, f"{error=}")


@pytest.mark.parametrize(
    "case",
    [
        Case("owner", check_owner),
        Case("setgid", check_setgid),
        Case("mount_root", check_mount_root),
    ],
    ids=str,
)
def test_fchmod_uses_former_owner(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
