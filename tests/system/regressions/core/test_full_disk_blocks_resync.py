"""A master that was stopped with a nearly full disk must catch up after that data has been
deleted.

Steps, with three masters on equal disks of 512 MiB:
1. Write a file until 64 MiB are free, and stop master-3.
2. Delete it, wait until its space returns, and create 85 MiB of metadata (symbolic links).
3. Start master-3, and restart it after at most 40 s.
Expected: master-3 serves within another 40 s, since the same data fits on the other disks.
Control: the file of step 1 is deleted before master-3 stops.
"""

import os
import shutil

import pytest

from regressions.support.cluster import MASTERS, MIB, create_directory, poll_until, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

NAMES = MASTERS[:3]
DISK_SIZE = 512 * MIB
LINK_COUNT = 19000


def check_returning_master(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    cluster.stop_processes(*NAMES)
    for name in NAMES:
        cluster.move_to_loop_disk(name, DISK_SIZE)
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy()

    def get_free_mib(name: str) -> int:
        return shutil.disk_usage(cluster.get_data_directory(name)).free // MIB

    mount_point = cluster.mount_node()
    with open(mount_point / "large", "wb", buffering=0) as file:
        while get_free_mib("master-3") > 64:
            file.write(os.urandom(4 * MIB))
    cluster.wait_until_replicated()
    if not context.is_control:
        cluster.stop_processes("master-3")
    (mount_point / "large").unlink()
    wait_until(
        lambda: all(get_free_mib(name) > 350 for name in NAMES[: 2 + context.is_control]),
        "the space returns",
        90,
    )
    cluster.stop_processes("master-3")

    source_directory = create_directory(context.directory / "source")
    for index in range(LINK_COUNT):
        os.symlink(os.urandom(1900).hex(), source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links", timeout=100)
    for _ in range(2):
        cluster.stop_processes("master-3")
        cluster.start_processes("master-3")
        has_caught_up = poll_until(
            lambda: cluster.get_nodes()["master-3"]["state"] == "serving", 40
        )
    return check_behavior(
        has_caught_up,
        f"free_mib={list(map(get_free_mib, NAMES))} "
        f"status={cluster.get_status_summary()[:400]!r}",
    )


@pytest.mark.parametrize(
    "case", [Case("returning_master", check_returning_master, timeout=280)], ids=str
)
def test_full_disk_blocks_resync(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
