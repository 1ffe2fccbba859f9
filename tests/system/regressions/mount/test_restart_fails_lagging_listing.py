"""A restart of a lagging mount's daemon must not fail a listing.

Steps: read the first entry of a directory through a lagging mount, and kill the daemon. Then
- changed: another mount creates one file in the directory;
- changed_small: the same, but the first reply held all entries;
- unchanged: nothing changes, but the mount lists another directory.
Read the remaining entries.
Expected: each entry once.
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


def check_listing(context: Context, is_changed: bool, entry_count: int) -> str:
    expected_names = NAMES[:entry_count]
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    directory = create_directory(mount_strict(cluster) / "directory")
    for name in expected_names:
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
    return check_behavior(
        not error and sorted(names) == expected_names, f"{error=} count={len(names)}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("changed", functools.partial(check_listing, is_changed=True, entry_count=900)),
        Case("changed_small", functools.partial(check_listing, is_changed=True, entry_count=3)),
        Case("unchanged", functools.partial(check_listing, is_changed=False, entry_count=900)),
    ],
    ids=str,
)
def test_restart_fails_lagging_listing(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
