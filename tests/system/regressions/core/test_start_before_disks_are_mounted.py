"""Masters that formed a new volume on empty mount points must serve the real volume again once
their disks are mounted.

Steps: release 0.1.0 creates a cluster of three masters. After a reboot, they start on empty
directories with bootstrap tokens, before or after the upgrade. Stop them, return the real
directories, and start the current build.
Expected: the file of the real volume is readable.
With --control, they do not start on the empty directories.
"""

import functools
import shutil

import pytest

from harness import mark_known_bug
from harness.release import get_released_binary
from regressions.support.cluster import MASTERS
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = [pytest.mark.needs_release, mark_known_bug("K27", "before_upgrade")]

DATA = b"real volume"


def start_on_empty_directories(cluster: OperatedCluster, names: list[str]) -> None:
    for name in names:
        cluster.save_disk(name)
        shutil.rmtree(cluster.get_data_directory(name))
        (cluster.get_node_directory(name) / "bootstrap-token").write_text("\n".join([*names, ""]))
    cluster.run_control("up")
    cluster.write_file("/file", b"new volume")
    cluster.run_control("down")
    for name in names:
        cluster.restore_disk(name)


def return_real_disks(is_upgraded: bool, context: Context) -> str:
    cluster = OperatedCluster(context, binary=get_released_binary("0.1.0"))
    cluster.start_nodes("--masters", 3)
    cluster.write_file("/file", DATA)
    cluster.run_control("down")
    for name in MASTERS[:3]:
        cluster.simulate_reboot(name)
    if is_upgraded:
        cluster.binary = BINARY
    if not context.is_control:
        start_on_empty_directories(cluster, MASTERS[:3])
    cluster.binary = BINARY
    cluster.start_processes(*MASTERS[:3])
    cluster.wait_until_healthy(60 if is_upgraded else 10, check=False)
    result = cluster.read_file("/file")
    return check_behavior(result == DATA, f"result={result!r} {cluster.get_status_summary()}")


CASES = [
    Case("after_upgrade", functools.partial(return_real_disks, True)),
    Case("before_upgrade", functools.partial(return_real_disks, False)),
]


@pytest.mark.parametrize("case", CASES, ids=str)
def test_start_before_disks_are_mounted(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
