"""A restart of a lagging mount's daemon must not fail a listing of 900 entries.

Steps: read the first entry of a directory through a lagging mount, and kill the daemon. Then
- changed: another mount creates one file in the directory;
- unchanged: nothing changes, but the mount lists another directory.
Read the remaining entries.
Expected: each of the 900 entries once.
With --control, the daemon is not killed.
"""

import functools
import os
import signal
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, create_directory, find_serving_daemon, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

pytestmark = mark_known_bug("restart_fails_lagging_listing", "changed")

NAMES = [f"{index:040}" for index in range(900)]


def check_listing(context: Context, is_changed: bool) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    directory = create_directory(mount_strict(cluster) / "directory")
    for name in NAMES:
        os.mknod(directory / name)
    reader = mount_strict(cluster, node="cache-1")
    os.getxattr(reader, "quorumfs.newest_txid")
    entries = os.scandir(reader / "directory")
    names = [next(entries).name]
    if not context.is_control:
        os.kill(find_serving_daemon(context, reader), signal.SIGKILL)
    time.sleep(2)
    if is_changed:
        os.mknod(directory / "new")
    else:
        os.listdir(reader)
    os.getxattr(reader, "quorumfs.newest_txid")
    error = try_call(names.extend, (entry.name for entry in entries if entry.name != "new"))
    return check_behavior(not error and sorted(names) == NAMES, f"{error=} count={len(names)}")


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_listing, is_changed=name == "changed"))
        for name in ("changed", "unchanged")
    ],
    ids=str,
)
def test_restart_fails_lagging_listing(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
