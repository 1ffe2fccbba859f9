"""access(W_OK) must fail for a file in a snapshot.

Steps: on a mount with default_permissions (strict), or a writable lagging mount (lagging), the
owner of a file runs `test -w` on its copy in .snapshots.
Expected: the test fails, as the open for writing does.
With --control, the mount is strict and has default options, which needs Linux 7.3.
"""

import functools
import os

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, get_user_prefix, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("2.33", is_deterministic=True)


def check_write_access(options: list[str], context: Context) -> str:
    cluster = Cluster(context).start_nodes(slaves=1)
    mount_point = cluster.create_mount_point()
    cluster.run_client("mount", *([] if context.is_control else options), mount_point)
    (mount_point / "asset").write_text("data")
    os.chown(mount_point / "asset", 1001, 1001)
    cluster.run_client("snapshot", "create", "first")
    cluster.run_client("wait", mount_point)
    path = mount_point / ".snapshots/first/asset"
    run_command(*get_user_prefix(1001, 1001), "test", "-r", path)
    result = run_command(*get_user_prefix(1001, 1001), "test", "-w", path, check=False)
    return check_behavior(
        result.status == 1, f"test -w of a file in a snapshot: status={result.status}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("strict", functools.partial(check_write_access, ["-o", "default_permissions"])),
        Case("lagging", functools.partial(check_write_access, ["--node", "slave-1", "--writable"])),
    ],
    ids=str,
)
def test_snapshot_reported_writable(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
