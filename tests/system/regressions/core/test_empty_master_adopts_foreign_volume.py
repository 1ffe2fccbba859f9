"""A master with an empty disk must join the serving majority, whichever master it hears first.

Steps:
1. Start five masters, and keep a copy of master-5's disk. Reinstall the cluster, which creates a
   new volume.
2. Start master-5 with the old disk. The others refuse it, and the cluster serves with four
   masters.
3. Erase the disk of master-4, and start it. Masters 1 to 3 are paused for its first two seconds,
   so it hears master-5 first.
4. Give master-5 its right disk back, and restart master-4.

Expected: master-4 serves after step 3. The report also shows its state after step 4.
The control stops master-5 during step 3.
"""

import shutil
import time

import pytest

from regressions.support.disks import erase_directory, remove_runtime_directory
from regressions.support.nodes import (
    get_node_directory,
    get_status_summary,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import MASTERS, Cluster, pause_processes, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_empty_master(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    data_directory = get_node_directory(cluster, "master-5") / "data"
    old_disk, right_disk = context.directory / "old-disk", context.directory / "right-disk"

    def is_serving() -> bool:
        return bool(cluster.get_nodes()["master-4"]["state"] == "serving")

    stop_nodes(cluster, *MASTERS)
    shutil.copytree(data_directory, old_disk)
    for name in MASTERS:
        erase_directory(get_node_directory(cluster, name) / "data")
        remove_runtime_directory(cluster, name)
        (get_node_directory(cluster, name) / "bootstrap-token").write_text(
            "\n".join(MASTERS) + "\n"
        )
    start_nodes(cluster, *MASTERS)
    wait_until_healthy(cluster)
    time.sleep(2)
    majority_pids = cluster.get_pids(MASTERS[:3])

    stop_nodes(cluster, "master-4", "master-5")
    data_directory.rename(right_disk)
    old_disk.rename(data_directory)
    if not context.is_control:
        start_nodes(cluster, "master-5")
    erase_directory(get_node_directory(cluster, "master-4") / "data")
    with pause_processes(majority_pids):
        start_nodes(cluster, "master-4")
        time.sleep(2)
    if poll_until(is_serving, 20):
        return "master-4 serves"

    stop_nodes(cluster, "master-4", "master-5")
    data_directory.rename(old_disk)
    right_disk.rename(data_directory)
    start_nodes(cluster, "master-5", "master-4")
    return check_behavior(
        False,
        f"master-4 does not serve; after the repair of master-5 and a restart: "
        f"is_serving={poll_until(is_serving, 15)} {get_status_summary(cluster)}",
    )


@pytest.mark.parametrize(
    "case", [Case("empty_master_adopts_foreign_volume", check_empty_master)], ids=str
)
def test_empty_master_adopts_foreign_volume(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
