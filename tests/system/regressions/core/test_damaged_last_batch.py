"""Damage to every copy of the last log batch must not lose its write silently after a reboot.

Steps, with one master:
1. Create a directory, and kill the master before a checkpoint.
2. Flip one bit in the last batch of the log, which holds that change. Reboot the master.
Expected: the directory exists, or the master does not serve.
Control: the master does not reboot, so its runtime counter reveals the missing write.
"""

import os

import pytest

from harness import mark_known_bug
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("damaged_last_batch")


def check_restart(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 1, "--checkpoint-interval", "1h")
    name = os.urandom(16).hex()
    os.mkdir(cluster.mount_node() / name)
    cluster.kill_processes("master-1")
    flip_bit_in_marker(cluster.get_data_directory("master-1") / "log/entries", name.encode())
    if not context.is_control:
        cluster.simulate_reboot("master-1")
    cluster.start_processes("master-1")
    if cluster.wait_until_healthy(5, check=False).status != 0:
        return cluster.get_status_summary()
    output_directory = context.directory / "output"
    cluster.run_client("cp", "quorumfs:/", output_directory)
    names = os.listdir(output_directory)
    return check_behavior(name in names, f"names={names} {cluster.get_status_summary()}")


@pytest.mark.parametrize("case", [Case("sole_master", check_restart)], ids=str)
def test_damaged_last_batch(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
