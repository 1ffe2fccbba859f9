"""A restart of a lagging mount's daemon must not fail the listing of an unchanged directory.

Steps: read the first entry of a directory through a lagging mount, and kill the daemon. Then
- changed: another mount creates one file in the directory;
- unchanged: nothing changes, but the mount lists another directory.
Read the remaining entries.
Expected: each of the 900 entries once. docs/mount.md allows ESTALE only after a change.
With --control, the daemon is not killed.
"""

import functools
import os
import signal
import time

import pytest

from regressions.support.cluster import Cluster, create_directory, find_serving_daemon, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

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
    is_expected = (is_changed and error == "ESTALE") if error else sorted(names) == NAMES
    return check_behavior(is_expected, f"{error=} count={len(names)}")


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
