"""A rename into a directory that another host has moved must keep the renamed tree's mounts.

Steps: on a strict mount, a tmpfs has been on /job/scratch for 7 s, and /queue/done was used.
Another mount moves /queue/done to /done. The first mount renames /job to /done/job, and writes
/done/job/scratch/output. This is a race, so it is repeated in 40 trees.
In recent_mount, the renames follow the mounts at once.
Expected: the tmpfs stays mounted, and the cluster does not get `output`.
Control: the first mount calls stat on /done before its rename.
"""

import os
import time
from functools import partial

import pytest

from harness import mark_known_bug
from regressions.support.cluster import create_directory, run_command
from regressions.support.containers import is_mounted
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict, start_cluster

MOUNT_SCAN_DELAY = 7
ROUND_COUNT = 40


def check_nested_mount(delay: float, context: Context) -> str:
    cluster = start_cluster(context)
    local, remote = mount_strict(cluster), mount_strict(cluster, node="master-2")
    names = list(map(str, range(ROUND_COUNT)))
    for name in names:
        create_directory(local / name / "queue/done")
        run_command("mount", "-t", "tmpfs", "tmpfs", create_directory(local / name / "job/scratch"))
    time.sleep(delay)
    detached_count = leaked_count = 0
    for name in names:
        os.rename(remote / name / "queue/done", remote / name / "done")
        if context.is_control:
            (local / name / "done").stat()
        os.rename(local / name / "job", local / name / "done/job")
        (local / name / "done/job/scratch/output").write_bytes(b"private")
        detached_count += not is_mounted(local / name / "done/job/scratch")
        leaked_count += (remote / name / "done/job/scratch/output").exists()
    return check_behavior(
        detached_count == leaked_count == 0, f"{detached_count=} {leaked_count=} {ROUND_COUNT=}"
    )


@mark_known_bug("rename_into_moved_directory_detaches_mount", "recent_mount")
@pytest.mark.parametrize(
    "case",
    [
        Case("nested_mount", partial(check_nested_mount, MOUNT_SCAN_DELAY)),
        Case("recent_mount", partial(check_nested_mount, 0)),
    ],
    ids=str,
)
def test_rename_into_moved_directory_detaches_mount(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
