"""Service must resume when a majority runs with its own disks and only a minority has rebooted.

Steps:
1. Start five masters, and stop master-3.
2. Reboot the rack of master-1 and master-4: kill them, remove their runtime directories, and
   start them.
3. Copy a file into the cluster, repeatedly for 40 s.

Expected: a copy succeeds, since four of five masters run. journal/bugs/minority-reboot-outage.md
shows why they must wait instead. The control keeps the runtime directories.
"""

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, poll_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.nodes import (
    get_status_summary,
    kill_nodes,
    simulate_reboot,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)

pytestmark = mark_known_bug("3.35")

REBOOTED_MASTERS = ["master-1", "master-4"]


def check_minority_reboot(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    wait_until_healthy(cluster)
    source_path = context.directory / "source"
    source_path.write_text("data")
    stop_nodes(cluster, "master-3")
    kill_nodes(cluster, *REBOOTED_MASTERS)
    if not context.is_control:
        for name in REBOOTED_MASTERS:
            simulate_reboot(cluster, name)
    start_nodes(cluster, *REBOOTED_MASTERS)
    is_serving = poll_until(
        lambda: cluster.run_client("cp", source_path, "quorumfs:/file", check=False).status == 0, 40
    )
    return check_behavior(
        is_serving, f"is_serving={is_serving} status={get_status_summary(cluster)[:100]!r}"
    )


@pytest.mark.parametrize(
    "case", [Case("minority_reboot_outage", check_minority_reboot, timeout=120)], ids=str
)
def test_minority_reboot_outage(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
