"""Damage to the last log batch must not lose its write silently after a reboot.

Steps, with one master:
1. Create a directory, and kill the master before a checkpoint.
2. Flip one bit in the last batch of the log, which holds that change. In the second case, flip one
   in its parity block too. Reboot the master.
Expected: the directory exists. In the second case, the master may refuse to serve instead.
Control: the master does not reboot, so its runtime counter reveals a missing write.
"""

import os
from functools import partial

import pytest

from harness import mark_known_bug
from regressions.support.node_files import find_offsets, flip_bit
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("damaged_last_batch", "damaged_parity", is_deterministic=True)

BLOCK_SIZE = 4096


def check_restart(context: Context, damages_parity: bool) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 1, "--checkpoint-interval", "1h")
    name = os.urandom(16).hex()
    os.mkdir(cluster.mount_node() / name)
    cluster.kill_processes("master-1")
    path = cluster.get_data_directory("master-1") / "log/entries"
    if damages_parity:
        flip_bit(path, max(find_offsets(path, name.encode())) + BLOCK_SIZE + 1)
    flip_bit_in_marker(path, name.encode())
    if not context.is_control:
        cluster.simulate_reboot("master-1")
    cluster.start_processes("master-1")
    if not damages_parity:
        cluster.wait_until_healthy(30)
    elif cluster.wait_until_healthy(5, check=False).status != 0:
        return cluster.get_status_summary()
    output_directory = context.directory / "output"
    cluster.run_client("cp", "quorumfs:/", output_directory)
    names = os.listdir(output_directory)
    return check_behavior(name in names, f"names={names} {cluster.get_status_summary()}")


CASES = [
    Case("sole_master", partial(check_restart, damages_parity=False)),
    Case("damaged_parity", partial(check_restart, damages_parity=True)),
]


@pytest.mark.parametrize("case", CASES, ids=str)
def test_damaged_last_batch(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
