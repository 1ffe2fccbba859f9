"""SIGTERM must unmount, also after a parent directory of the mount point was renamed.

Steps: mount on old/volume, rename the local directory old to new, and send SIGTERM to the
daemon.
Expected: the mount and both processes are gone within EXIT_TIMEOUT.
Control: the directory is not renamed.
"""

import os
import signal

import pytest

from regressions.support.containers import is_mounted
from regressions.support.cluster import (
    Cluster,
    create_directory,
    list_mount_processes,
    poll_until,
    try_call,
)
from regressions.support.runner import Case, Context, check_behavior, run_case

EXIT_TIMEOUT = 15


def terminate_moved_mount(context: Context) -> str:
    mount_point = create_directory(context.directory / "old" / "volume")
    Cluster(context).start_nodes().run_client("mount", mount_point)
    pids = list_mount_processes(context, mount_point)
    if not context.is_control:
        mount_point = mount_point.parent.rename(context.directory / "new") / "volume"
    os.kill(pids[0], signal.SIGTERM)

    def count_processes() -> int:
        return sum(os.path.exists(f"/proc/{pid}") for pid in pids)

    has_ended = poll_until(
        lambda: not is_mounted(mount_point) and count_processes() == 0, EXIT_TIMEOUT
    )
    return check_behavior(
        has_ended,
        f"is_mounted={is_mounted(mount_point)} process_count={count_processes()} "
        f"listing={try_call(os.listdir, mount_point)}",
    )


@pytest.mark.parametrize("case", [Case("terminate_moved_mount", terminate_moved_mount)], ids=str)
def test_sigterm_leaves_moved_mount(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
