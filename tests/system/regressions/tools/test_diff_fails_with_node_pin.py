"""`diff SNAPSHOT` fails beside a writer if it can pin its txid only on one node.

Steps: create a volume with 0.1.0 and restart its node with the new version. Without any fault, one
process appends to a file while `diff` compares a snapshot with the live tree.

Expected: each `diff` succeeds, as "Pins" in docs/snapshots.md states.
With --control, the upgrade is finalized, so that the masters replicate the pin.
"""

import pytest

from harness.release import get_released_binary
from regressions.support.cluster import Cluster, LatencyProbe
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = pytest.mark.needs_release

RUN_COUNT = 100


def check_diff(context: Context) -> str:
    cluster = Cluster(context, binary=get_released_binary("0.1.0"))
    cluster.start_nodes("--masters", 1).run_control("down")
    cluster.binary = BINARY
    cluster.run_control("up")
    if context.is_control:
        cluster.run_client("upgrade", "finalize")
    cluster.run_client("snapshot", "create", "base")
    mount = cluster.mount_node()
    with LatencyProbe(mount / "a"), LatencyProbe(mount / "b"), LatencyProbe(mount / "c"):
        results = [cluster.run_client("diff", "base", check=False) for _ in range(RUN_COUNT)]
    failures = [str(result) for result in results if result.status]
    return check_behavior(not failures, f"failure_count={len(failures)} {failures[:1]}")


@pytest.mark.parametrize("case", [Case("unfinalized_volume", check_diff)], ids=str)
def test_diff_fails_with_node_pin(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
