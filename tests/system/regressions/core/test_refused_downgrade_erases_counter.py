"""A start of 0.2.0 that is refused makes 0.3.0 replace its runtime counter by an empty one.

Steps:
1. Create three masters with 0.2.0, and upgrade master-1. Stop master-3.
2. Stop master-1 and start it with 0.2.0, which refuses the directory and exits.
3. Start master-1 with the new version again.

Expected: two masters serve, since no machine has rebooted and the refused start "changes nothing"
(docs/formats/README.md).
With --control, step 2 only stops master-1.
"""

import pytest

from harness.release import get_released_binary
from regressions.support.cluster import MASTERS, poll_until
from regressions.support.deployment import Deployment
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = pytest.mark.needs_release


def check_refused_downgrade(context: Context) -> str:
    cluster = Deployment(context, MASTERS[:3])
    cluster.binary = get_released_binary("0.2.0")
    cluster.create_cluster()
    cluster.binary = BINARY
    cluster.stop_node("master-1")
    cluster.start_node("master-1")
    cluster.wait_until_healthy()
    cluster.stop_node("master-3")
    cluster.stop_node("master-1")
    if not context.is_control:
        cluster.binary = get_released_binary("0.2.0")
        cluster.start_node("master-1")
        assert cluster.processes["master-1"].wait(10) == 1
        cluster.binary = BINARY
    cluster.start_node("master-1")
    is_serving = poll_until(lambda: cluster.run_client("status", check=False).status == 0, 15)
    return check_behavior(is_serving, cluster.run_client("status", check=False).stdout[:350])


@pytest.mark.parametrize("case", [Case("one_master_down", check_refused_downgrade)], ids=str)
def test_refused_downgrade_erases_counter(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
