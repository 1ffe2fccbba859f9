"""A lock on a directory must exclude other hosts.

Steps: two strict mounts open one directory, and the first locks it.
- flock: the second requests flock(LOCK_EX | LOCK_NB).
- fcntl: the second asks with F_GETLK whether a write lock would conflict with the read lock.
Expected: the second mount meets the lock.
Control: both descriptors are on the first mount.
"""

import fcntl
import os

import pytest

from harness import mark_known_bug
from regressions.support.cluster import create_directory, try_call
from regressions.support.locks import has_range_lock, set_read_lock
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

pytestmark = mark_known_bug("K16", is_deterministic=True)


def open_directory_twice(context: Context) -> list[int]:
    cluster = start_cluster(context)
    first = mount_strict(cluster)
    second = first if context.is_control else mount_strict(cluster, node="master-2")
    return [os.open(create_directory(root / "spool"), os.O_RDONLY) for root in (first, second)]


def check_flock(context: Context) -> str:
    holder, contender = open_directory_twice(context)
    fcntl.flock(holder, fcntl.LOCK_EX)
    error = try_call(fcntl.flock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return check_behavior(error == "EAGAIN", f"the second flock has {error=}")


def check_fcntl(context: Context) -> str:
    holder, contender = open_directory_twice(context)
    set_read_lock(holder)
    has_conflict = has_range_lock(contender)
    return check_behavior(has_conflict, f"{has_conflict=}")


@pytest.mark.parametrize("case", [Case("flock", check_flock), Case("fcntl", check_fcntl)], ids=str)
def test_directory_lock_is_local(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
