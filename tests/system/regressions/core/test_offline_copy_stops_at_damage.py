"""After the masters are lost, one flipped bit on a slave must not make its other files
unreadable.

Steps:
1. Create 200 directories of 100 symbolic links. Stop all nodes, flip one bit in one leaf of the
   slave's tree, and start only the slave.
2. Recover as the runbook says, with `cp --offline` (case copy) or `mount --offline` (case
   mount).
Expected: only the links of the damaged leaf are missing, so at least 90% are recovered. Control:
no bit is flipped.
"""

import functools
import os

import pytest

from regressions.support.cluster import MASTERS, create_directory, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker

TARGETS = {
    f"d{index // 100:03d}/link-{index:05d}": f"target-{index:05d}-" + "x" * 200
    for index in range(20000)
}


def check_offline_recovery(uses_mount: bool, context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--client-timeout", "2s", slaves=1
    )
    source_directory, output_directory = (
        context.directory / "source",
        context.directory / "recovered",
    )
    for name, target in TARGETS.items():
        create_directory((source_directory / name).parent)
        os.symlink(target, source_directory / name)
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.wait_until_replicated()
    cluster.stop_processes("slave-1", *MASTERS[:3])
    damaged_name = "d000/link-00000"
    if not context.is_control:
        flip_bit_in_marker(
            cluster.get_data_directory("slave-1") / "tree/pages", TARGETS[damaged_name].encode()
        )
    cluster.start_processes("slave-1")

    options = ["--offline", "--node", "slave-1"]
    if uses_mount:
        result = cluster.run_client("mount", *options, create_directory(output_directory))
        names = list(TARGETS)[::1000]
    else:
        result = cluster.run_client(
            "cp", *options, "quorumfs:/", output_directory, check=False, timeout=100
        )
        names = list(TARGETS)
    count = sum(
        try_call(os.readlink, output_directory / "links" / name) == TARGETS[name] for name in names
    )
    return check_behavior(count >= 0.9 * len(names), f"recovered={count}/{len(names)} {result}")


@pytest.mark.parametrize(
    "case",
    [
        Case("copy", functools.partial(check_offline_recovery, False), timeout=150),
        Case("mount", functools.partial(check_offline_recovery, True), timeout=170),
    ],
    ids=str,
)
def test_offline_copy_stops_at_damage(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
