"""Small files that are written just after a deletion must not take the disks' reserve.

Steps:
1. Start three masters with default settings and equal disks of 768 MiB. Copy 360 MiB to /old,
   which fills the volume to about 80%.
2. Run `rm --recursive /old`, and then at once copy 300 MiB of files of 30,000 bytes to /new.
3. Remove /new too, and wait up to 60 s until the disks have space and a small file can be
   copied.
4. If they do not, restart all masters and wait 40 s more, for the report.

Expected: the copy of step 2 succeeds or fails with ENOSPC, and step 3 succeeds.
The copy races with the next update of the capacity, so step 2 starts just after such an update.
The control waits until the space of /old has returned before it copies to /new.
"""

import os
import shutil
import time
from pathlib import Path

import pytest

from regressions.support.disks import get_metrics, move_to_tmpfs
from regressions.support.nodes import (
    get_node_directory,
    get_status_summary,
    kill_nodes,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import (
    MASTERS,
    MIB,
    Cluster,
    create_directory,
    poll_until,
    wait_until,
)
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]


def create_files(directory: Path, file_count: int, file_size: int) -> Path:
    create_directory(directory)
    for index in range(file_count):
        (directory / f"file-{index}").write_bytes(os.urandom(file_size))
    return directory


def check_rewrite(context: Context) -> str:
    old_files = create_files(Path("/dev/shm/old"), 36, 10 * MIB)
    new_files = create_files(Path("/dev/shm/new"), 10_500, 30_000)
    cluster = Cluster(context).start_nodes("--masters", len(NAMES), log_size="256MiB")

    def list_free_mib() -> list[int]:
        return [
            shutil.disk_usage(get_node_directory(cluster, name) / "data").free // MIB
            for name in NAMES
        ]

    def get_capacity() -> float:
        return get_metrics(cluster, NAMES[0])["volume_capacity_bytes"]

    def can_write() -> bool:
        return (
            min(list_free_mib()) > 200
            and cluster.run_client(
                "cp", new_files / "file-0", "quorumfs:/probe", check=False
            ).status
            == 0
        )

    stop_nodes(cluster, *NAMES)
    for name in NAMES:
        move_to_tmpfs(get_node_directory(cluster, name) / "data", 768 * MIB)
    start_nodes(cluster, *NAMES)
    wait_until_healthy(cluster)
    cluster.run_client("cp", old_files, "quorumfs:/old")
    time.sleep(3)
    wait_until_healthy(cluster)
    cluster.run_client("rm", "/old/file-0")
    capacity = get_capacity()
    poll_until(lambda: get_capacity() != capacity, 5)

    cluster.run_client("rm", "--recursive", "/old")
    if context.is_control:
        wait_until(lambda: min(list_free_mib()) > 480, "the space of /old has returned", 60)
        time.sleep(3)
    copy_result = cluster.run_client("cp", new_files, "quorumfs:/new", check=False, timeout=40)
    removal_result = cluster.run_client("rm", "--recursive", "--force", "/new", check=False)
    has_recovered = poll_until(can_write, 60)
    observation = f"cp {copy_result}; rm {removal_result}; free_mib={list_free_mib()}"
    if not has_recovered:
        kill_nodes(cluster, *NAMES)
        start_nodes(cluster, *NAMES)
        observation += (
            f"; after a restart: can_write={poll_until(can_write, 40)} free_mib={list_free_mib()} "
            f"{get_status_summary(cluster)}"
        )
    return check_behavior(has_recovered and removal_result.status == 0, observation)


@pytest.mark.parametrize(
    "case", [Case("rewrite_after_deletion_fills_disks", check_rewrite, timeout=200)], ids=str
)
def test_rewrite_after_deletion_fills_disks(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
