"""Masters that are all restored from backups of different ages must be able to serve again.

Steps:
1. Back up three masters one at a time: stop one, copy its disk, start it, and write a file.
2. Restore all three copies, reboot, and start the masters. Run `node trust-disk` for each.
- restored_cluster: the cluster accepts a write, since the newest copy holds all that the older
  ones do. The masters cannot tell this from a loss of acknowledged writes, so they refuse.
- offline_copy: `status` names `--offline`, which reads the newest copy.
Control: all three copies are taken while all masters are stopped.
"""

import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

pytestmark = mark_known_bug("3.34", "restored_cluster")

NAMES = MASTERS[:3]


def restore_cluster(context: Context) -> OperatedCluster:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, "--checkpoint-interval", "1s")
    for names in [NAMES] if context.is_control else [[name] for name in NAMES]:
        cluster.wait_until_healthy()
        cluster.write_file("/file", names[-1].encode())
        time.sleep(3)
        cluster.stop_processes(*names)
        for name in names:
            cluster.save_disk(name)
        cluster.start_processes(*names)
    cluster.stop_processes(*NAMES)
    for name in NAMES:
        cluster.restore_disk(name)
        cluster.simulate_reboot(name)
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy(5, check=False)
    return cluster


def check_offline_copy(context: Context) -> str:
    cluster = restore_cluster(context)
    has_advice = poll_until(
        lambda: context.is_control or "--offline" in cluster.get_status_summary(), 20
    )
    contents = cluster.read_file("/file", "--offline", "--node", NAMES[-1])
    return check_behavior(
        has_advice and contents == NAMES[-1].encode(), f"{has_advice=} {contents=}"
    )


def check_restored_cluster(context: Context) -> str:
    cluster = restore_cluster(context)
    statuses = [
        cluster.run_client("node", "trust-disk", name, check=False).status for name in NAMES
    ]
    return check_behavior(
        cluster.poll_until_writable(15),
        f"trust_disk_statuses={statuses} status={cluster.get_status_summary()[:220]!r}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("restored_cluster", check_restored_cluster, timeout=120),
        Case("offline_copy", check_offline_copy, timeout=120),
    ],
    ids=str,
)
def test_rolling_backups_never_start(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
