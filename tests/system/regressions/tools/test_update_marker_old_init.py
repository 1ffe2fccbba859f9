"""The `init` of release 0.2.0 must not take an unfinished update for an unfinished creation.

Steps:
1. Release 0.2.0 creates a deployment, whose bootstrap tokens the operator deletes.
2. The current build fails to add a node named admin, and leaves its marker.
3. The operator corrects the name, and runs the `init` of release 0.2.0.
Expected: no master gets a bootstrap token.
Control: release 0.2.0 runs step 2.
"""

import pytest

from harness.release import get_released_binary
from regressions.support.deployment import Deployment
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = pytest.mark.needs_release


def repeat_update_with_old_release(context: Context) -> str:
    old_binary = get_released_binary("0.2.0")
    deployment = Deployment(context, ["master-1", "master-2", "master-3"])
    deployment.binary = old_binary
    deployment.run_init()
    for token_path in deployment.output_directory.glob("nodes/*/bootstrap-token"):
        token_path.unlink()
    deployment.add_node("slave-1")
    deployment.node_settings["slave-1"]["name"] = "admin"
    deployment.binary = old_binary if context.is_control else BINARY
    assert deployment.run_init(check=False).status != 0
    deployment.node_settings["slave-1"]["name"] = "slave-1"
    deployment.binary = old_binary
    deployment.run_init()
    token_paths = deployment.output_directory.glob("nodes/*/bootstrap-token")
    names = sorted(path.parent.name for path in token_paths)
    return check_behavior(not names, f"masters with a bootstrap token: names={names}")


@pytest.mark.parametrize("case", [Case("old_init", repeat_update_with_old_release)], ids=str)
def test_update_marker_old_init(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
