"""Any user can open a 0600 device node of root through .snapshots, after a stat of it.

1. On a strict mount with `-o dev`, the default under mount(8), root creates a 0600 node of the
   zero device and a snapshot, and then deletes the node.
2. Uid 1002 calls stat and then open(O_RDWR) on .snapshots/NAME/device.

Expected: EACCES, as for the live node. The control omits the stat.
"""

import os
import stat
from pathlib import Path

import pytest

from regressions.support.programs import call_as_user
from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

UID = 1002


def open_snapshot_device(context: Context) -> str:
    def use_device(path: Path) -> tuple[bytes, int]:
        if not context.is_control:
            path.stat()
        descriptor = os.open(path, os.O_RDWR)
        return os.read(descriptor, 2), os.write(descriptor, b"xy")

    cluster = Cluster(context).start_nodes("--masters", 3)
    mount_point = cluster.create_mount_point()
    cluster.run_client("mount", "--node", "master-1", "-o", "dev", mount_point)
    os.mknod(mount_point / "device", stat.S_IFCHR | 0o600, os.stat("/dev/zero").st_rdev)
    assert call_as_user(UID, use_device, mount_point / "device") == "EACCES"
    cluster.run_client("snapshot", "create", "first")
    os.unlink(mount_point / "device")
    result = call_as_user(UID, use_device, mount_point / ".snapshots/first/device")
    return check_behavior(
        isinstance(result, str), f"uid={UID} read_and_write={result} expected=EACCES"
    )


@pytest.mark.parametrize("case", [Case("open_snapshot_device", open_snapshot_device)], ids=str)
def test_snapshot_device_mode(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
