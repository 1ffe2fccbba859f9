"""One full disk of five must not keep the cluster down after a power cut without an explanation.

Steps:
1. Start five masters. Another program fills the disk of master-5. Write 30 MiB in blocks of
   30,000 bytes, which is more than `log_size`. The other four masters commit them.
2. Kill all masters, remove their runtime directories as a reboot does, and start all of them.

Expected: within 30 s a write succeeds, or `status` names the full disk or `trust-disk`. The
control frees the space before step 2.
"""

import os

import pytest

from regressions.support.disks import fill_filesystem, move_to_tmpfs, remove_runtime_directory
from regressions.support.nodes import (
    get_node_directory,
    get_status_summary,
    kill_nodes,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)
from regressions.support.cluster import MASTERS, MIB, Cluster, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_recovery(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    data_directory = get_node_directory(cluster, "master-5") / "data"
    stop_nodes(cluster, "master-5")
    move_to_tmpfs(data_directory, 256 * MIB)
    start_nodes(cluster, "master-5")
    wait_until_healthy(cluster)

    fill_filesystem(data_directory / "filler")
    with open(cluster.mount_node() / "file", "wb", buffering=0) as file:
        while file.tell() < 30 * MIB:
            file.write(os.urandom(30_000))
    if context.is_control:
        (data_directory / "filler").unlink()

    kill_nodes(cluster, *MASTERS)
    for name in MASTERS:
        remove_runtime_directory(cluster, name)
    start_nodes(cluster, *MASTERS)
    can_write = poll_until(
        lambda: cluster.run_client("cp", cluster.config_path, "quorumfs:/probe", check=False).status
        == 0,
        30,
    )
    summary = get_status_summary(cluster)
    return check_behavior(
        can_write or "trust-disk" in summary or "full" in summary,
        f"can_write={can_write} {summary}",
    )


@pytest.mark.parametrize("case", [Case("full_disk_blocks_power_recovery", check_recovery)], ids=str)
def test_full_disk_blocks_power_recovery(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
