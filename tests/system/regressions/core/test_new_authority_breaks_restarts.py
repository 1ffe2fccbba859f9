"""After the first step of an authority replacement, a crashed mount daemon or master does not
recover.

Both cases append a new authority's certificate to every ca.pem, as docs/deployment.md says.
Then:
- mount_daemon: the daemon of an earlier mount gets SIGKILL. Expected: a new daemon serves the
  mount.
- master: two of five masters are down, and a third gets SIGKILL and is started again, without a
  reboot.
  Expected: the three masters serve again.

With --control, ca.pem is not changed.
"""

import os
import signal
import time

import pytest

from regressions.support.cluster import MASTERS, find_serving_daemon, poll_until, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.deployment import Deployment

RECOVERY_TIMEOUT = 20
CREDENTIAL_RELOAD_DELAY = 4


def change_authorities(context: Context, deployment: Deployment) -> None:
    if not context.is_control:
        deployment.append_new_authority()
    time.sleep(CREDENTIAL_RELOAD_DELAY)
    deployment.wait_until_healthy()


def check_daemon_restart(context: Context) -> str:
    deployment = Deployment(context, MASTERS[:3]).create_cluster()
    path = deployment.mount_node() / "file"
    path.write_text("data")
    change_authorities(context, deployment)
    os.kill(find_serving_daemon(context, path.parent), signal.SIGKILL)
    time.sleep(1)
    has_recovered = poll_until(lambda: try_call(path.read_text) == "data", RECOVERY_TIMEOUT)
    return check_behavior(
        has_recovered, f"read after the daemon's restart: {try_call(path.read_text)}"
    )


def check_master_restart(context: Context) -> str:
    deployment = Deployment(context, MASTERS).create_cluster()
    change_authorities(context, deployment)
    for name in MASTERS[2:]:
        deployment.stop_node(name, signal.SIGKILL)
    deployment.start_node("master-3")
    time.sleep(2)
    has_recovered = poll_until(
        lambda: deployment.run_client("status", check=False).status == 0, RECOVERY_TIMEOUT
    )
    return check_behavior(has_recovered, deployment.run_client("status", check=False).stdout[:400])


@pytest.mark.parametrize(
    "case",
    [Case("mount_daemon", check_daemon_restart), Case("master", check_master_restart)],
    ids=str,
)
def test_new_authority_breaks_restarts(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
