"""A master with a small log must accept the entries of a sequencer with a large one.

Steps: start three masters with logs of 2 MiB. Restart master-1 with 256 MiB, make it the
sequencer, and copy 3,000 files of 16,000 bytes.
Expected: the copy succeeds, and all masters still run. Control: the small logs have 8 MiB.
"""

import os
import re

import pytest

from regressions.support.cluster import MASTERS, create_directory
from regressions.support.disks import find_sequencer
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]


def restart_master(cluster: OperatedCluster, name: str) -> None:
    cluster.stop_processes(name)
    cluster.start_processes(name)
    cluster.wait_until_healthy()


def check_enlarged_log(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, log_size="8MiB" if context.is_control else "2MiB"
    )
    path = cluster.get_node_directory("master-1") / "node.toml"
    path.write_text(re.sub(r"(?m)^log_size.*", 'log_size = "256 MiB"', path.read_text()))
    restart_master(cluster, "master-1")
    while (sequencer := find_sequencer(cluster)) != "master-1":
        if sequencer:
            restart_master(cluster, sequencer)
    source_directory = create_directory(context.directory / "source")
    for index in range(3000):
        (source_directory / str(index)).write_bytes(os.urandom(16_000))
    result = cluster.run_client("cp", source_directory, "quorumfs:/", check=False, timeout=90)
    ended_names = [name for name in NAMES if not cluster.find_pid(name)]
    return check_behavior(result.status == 0 and not ended_names, f"{ended_names=} cp: {result}")


@pytest.mark.parametrize("case", [Case("enlarged_log", check_enlarged_log, timeout=180)], ids=str)
def test_log_size_change_aborts_masters(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
