"""A master that has lost its tree must not copy it from a slave of another history.

Steps, with one or three masters and a slave:
1. Copy the masters' disks. Restart the masters four times, and write /old.
2. Restore the disks, and write /new. The slave keeps the abandoned history.
3. Stop the masters, and flip one bit in the manifests of master-1. Start it 2 s before the others.
Expected: three masters serve /new. A sole master serves /new, or does not serve.
Control: the disks are not restored.
"""

import functools
import os
import time

import pytest

from regressions.support.cluster import MASTERS, create_directory
from regressions.support.node_files import flip_bit
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_recovery(master_count: int, context: Context) -> str:
    names = MASTERS[:master_count]
    cluster = OperatedCluster(context).start_nodes(
        "--masters", master_count, "--client-timeout", "3s", slaves=1, log_size="4MiB"
    )
    source_directory = create_directory(context.directory / "source")
    for index in range(3000):  # More than the log holds.
        os.symlink(os.urandom(900).hex(), source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.wait_until_replicated()
    cluster.stop_processes(*names)
    for name in names:
        cluster.save_disk(name)
    for _ in range(4):
        cluster.start_processes(*names)
        cluster.write_file("/old", b"old")
        cluster.stop_processes(*names)
    cluster.start_processes(*names)
    for _ in range(20):
        cluster.write_file("/old", b"old")
    cluster.wait_until_replicated()

    cluster.stop_processes(*names)
    for name in names:
        cluster.simulate_reboot(name)
        if not context.is_control:
            cluster.restore_disk(name)
    cluster.start_processes(*names)
    cluster.write_file("/new", b"new")
    time.sleep(1)

    cluster.stop_processes(*names)
    for path in (cluster.get_data_directory("master-1") / "tree").glob("manifest.*"):
        flip_bit(path, 8)
    cluster.start_processes("master-1")
    time.sleep(2)
    cluster.start_processes(*names[1:])
    cluster.wait_until_healthy(5, check=False)
    contents = cluster.read_file("/new")
    is_stopped = master_count == 1 and cluster.get_nodes()["master-1"]["state"] != "serving"
    return check_behavior(
        contents == b"new" or is_stopped, f"/new={contents!r} {cluster.get_status_summary()}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("sole_master", functools.partial(check_recovery, 1), 120),
        Case("three_masters", functools.partial(check_recovery, 3), 120),
    ],
    ids=str,
)
def test_master_copies_abandoned_history(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
