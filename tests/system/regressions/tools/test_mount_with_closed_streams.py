"""`quorumfs mount` must report its real outcome when it starts with closed standard streams.

Steps: run it with `>&- 2>&-` (closed_output) or `<&- >&-` (closed_input), and look at the mount
table.
Expected: status 0 with a mount, or status 1 without one.
Control: the same streams are redirected to /dev/null.
"""

import pytest

from regressions.support.cluster import run_command
from regressions.support.runner import BINARY, Case, Context, check_behavior, list_mounts, run_case
from regressions.support.small_cluster import start_cluster


def mount_with_redirection(context: Context, redirection: str) -> str:
    cluster = start_cluster(context)
    mount_point = cluster.create_mount_point()
    if context.is_control:
        redirection = redirection.replace("&-", "/dev/null")
    status = run_command(
        "sh",
        "-c",
        f'ulimit -c 0; exec "$0" mount "$1" {redirection}',
        BINARY,
        mount_point,
        env=cluster.get_client_environment(),
        check=False,
    ).status
    is_mounted = any(fields[1] == str(mount_point) for fields in list_mounts())
    return check_behavior(
        (status, is_mounted) in [(0, True), (1, False)], f"status={status} is_mounted={is_mounted}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("closed_output", lambda context: mount_with_redirection(context, ">&- 2>&-")),
        Case("closed_input", lambda context: mount_with_redirection(context, "<&- >&-")),
    ],
    ids=str,
)
def test_mount_with_closed_streams(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
