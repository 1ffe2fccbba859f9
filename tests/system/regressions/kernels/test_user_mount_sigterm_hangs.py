"""SIGTERM must unmount an ordinary user's mount, also if PATH names a directory of that mount.

The test needs Linux 6.1, whose guest lets all users open /dev/fuse.
sigterm: mount with PATH=MOUNTPOINT/tools/bin:/usr/bin, and send SIGTERM to the daemon.
library_path: mount with LD_LIBRARY_PATH=MOUNTPOINT/tools/lib. The command must return.
With --control, both variables name a local directory.
"""

import os
import signal
from pathlib import Path

import pytest

from regressions.support.connectors import (
    USER_PREFIX,
    NEEDS_GUEST,
    get_user_mount_command,
    is_mounted,
    start_cluster,
)
from regressions.support.cluster import (
    find_serving_daemon,
    list_mount_processes,
    poll_until,
    run_command,
)
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_sigterm(context: Context) -> str:
    cluster = start_cluster(context, 1)
    mount_point = cluster.create_mount_point()
    base = context.directory if context.is_control else mount_point
    run_command(
        *USER_PREFIX,
        "env",
        f"PATH={base}/tools/bin:/usr/bin",
        *get_user_mount_command(cluster, mount_point),
    )
    run_command(*USER_PREFIX, "ls", mount_point)
    os.kill(find_serving_daemon(context, mount_point), signal.SIGTERM)
    if poll_until(lambda: not is_mounted(mount_point), 15):
        return "is_mounted=False"
    channels = [
        Path(f"/proc/{pid}/wchan").read_text() for pid in list_mount_processes(context, mount_point)
    ]
    listing = run_command(*USER_PREFIX, "ls", mount_point, timeout=5, check=False)
    return check_behavior(
        False, f"is_mounted=True after 15 s, ls: {listing}, wait_channels={channels}"
    )


def check_library_path(context: Context) -> str:
    cluster = start_cluster(context, 1)
    mount_point = cluster.create_mount_point()
    base = context.directory if context.is_control else mount_point
    result = run_command(
        *USER_PREFIX,
        "env",
        f"LD_LIBRARY_PATH={base}/tools/lib",
        *get_user_mount_command(cluster, mount_point),
        timeout=25,
        check=False,
    )
    return check_behavior(result.status == 0, f"mount: {result}")


@NEEDS_GUEST
@pytest.mark.parametrize(
    "case",
    [Case("sigterm", check_sigterm, 150), Case("library_path", check_library_path, 150)],
    ids=str,
)
def test_user_mount_sigterm_hangs(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
