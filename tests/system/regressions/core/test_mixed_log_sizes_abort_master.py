"""A rolling change of `log_size` must not crash the masters that have the smaller log.

Steps, with three masters and `log_size` 128 MiB:
1. Follow the runbook: set `log_size` to 4 MiB, and restart the two masters that are not the
   sequencer, one at a time, with `status --wait` after each.
2. Before the third restart, let 32 clients create files of 30 KiB for 3 s.
Expected: the clients see no error, and all masters still run.
Control: all three masters are restarted.
"""

import re

import pytest

from regressions.support.cluster import MASTERS
from regressions.support.disks import find_sequencer
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]


def change_log_size(cluster: OperatedCluster, name: str, log_size: str) -> None:
    config_path = cluster.get_node_directory(name) / "node.toml"
    config_path.write_text(
        re.sub(r"(?m)^log_size.*$", f'log_size = "{log_size}"', config_path.read_text())
    )
    cluster.stop_processes(name)
    cluster.start_processes(name)
    cluster.wait_until_healthy()


def check_rolling_change(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, log_size="128MiB")
    sequencer = find_sequencer(cluster)
    for name in NAMES:
        if name != sequencer or context.is_control:
            change_log_size(cluster, name, "4MiB")
    options = "create --file-size 30KiB --clients 32 --concurrency 512 --duration 3s".split()
    result = cluster.run_client("bench", *options, check=False)
    exited_names = [name for name in NAMES if not cluster.find_pid(name)]
    messages = [re.findall(r"(?im)^.*assert.*$", cluster.read_log(name)) for name in exited_names]
    return check_behavior(
        result.status == 0 and not exited_names,
        f"bench {result} exited_names={exited_names} messages={messages[:1]} "
        f"{cluster.get_status_summary()}",
    )


@pytest.mark.parametrize("case", [Case("shrink", check_rolling_change, 120)], ids=str)
def test_mixed_log_sizes_abort_master(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
