"""`status` sometimes reports a serving cluster as unavailable while a slave of the previous
volume runs.

Steps:
1. Start three masters and a slave.
2. Reinstall all masters with empty disks and bootstrap tokens, which creates a new volume. The
   slave keeps running.
3. Run `status` 100 times.

Expected: each run gives the same exit status.
With --control, the slave is stopped before step 2.
"""

import collections
import shutil

import pytest

from regressions.support.cluster import MASTERS, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.deployment import Deployment

RUN_COUNT = 100


def check_status_stability(context: Context) -> str:
    masters = MASTERS[:3]
    deployment = Deployment(context, ["slave-1", *masters]).create_cluster()
    for name in masters + ["slave-1"] * context.is_control:
        deployment.stop_node(name)
    for name in masters:
        for key in ("data_directory", "runtime_directory"):
            shutil.rmtree(deployment.node_settings[name][key])
        (deployment.get_config_directory(name) / "bootstrap-token").write_text(
            "\n".join(masters) + "\n"
        )
        deployment.start_node(name)
    wait_until(
        lambda: "3 of 3 masters are serving" in deployment.run_client("status", check=False).stdout,
        "the new volume serves",
    )
    results = [deployment.run_client("status", check=False) for _ in range(RUN_COUNT)]
    counts = collections.Counter(result.stdout.split(":")[0] for result in results)
    return check_behavior(
        len({result.status for result in results}) == 1, f"summaries={dict(counts)}"
    )


@pytest.mark.parametrize(
    "case", [Case("status_adopts_volume_of_old_slave", check_status_stability)], ids=str
)
def test_status_adopts_volume_of_old_slave(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
