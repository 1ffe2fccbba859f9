"""On Linux 6.1, a failed lookup must not detach the mounts below the name.

Each case mounts a local directory on team/scratch, or a local file on team/settings, and makes
one lookup fail. squashed_acl: root, on a mount with a default credential, calls stat below
`team` (root:root, mode 0770, ACL for uid 1000). squashed_file: the same for a mount on a file,
in a directory of uid 1000 with mode 0700. restart: the daemon gets SIGKILL while processes call
stat on the nested mount. Up to 8 rounds.
With --control, `team` has mode 0775, or no call runs during the restarts.
"""

import os
import signal
import time
from functools import partial
from pathlib import Path

import pytest

from regressions.support.connectors import NEEDS_GUEST, is_mounted, mount_cluster, start_cluster
from regressions.support.cluster import (
    create_directory,
    find_serving_daemon,
    get_user_prefix,
    run_command,
    try_call,
    wait_until,
)
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_squashed_root(is_file: bool, context: Context) -> str:
    cluster = start_cluster(context, 1)
    team = create_directory(mount_cluster(cluster) / "team")
    name = "settings" if is_file else "scratch/settings"
    create_directory(team / "scratch")
    local = create_directory(context.directory / "local")
    for path, contents in ((team / name, "shared"), (local / "settings", "local")):
        path.write_text(contents)
        os.chown(path, 1000, 1000)
    squashed = mount_cluster(cluster, config_path=cluster.issue_credential("workstation")) / "team"
    target = squashed / ("settings" if is_file else "scratch")
    run_command("mount", "--bind", local / "settings" if is_file else local, target)
    if is_file:
        os.chown(team, 1000, 1000)
    else:
        run_command("setfacl", "-m", "user:1000:rwx", team)
    team.chmod(0o775 if context.is_control else 0o700 if is_file else 0o770)
    result = try_call(lambda: bool(os.stat(target)))
    run_command(*get_user_prefix(1000, 1000), "sh", "-c", 'printf private >"$0"', squashed / name)
    return check_behavior(
        is_mounted(target),
        f"stat={result} is_mounted={is_mounted(target)} "
        f"cluster_contents={(team / name).read_text()!r}",
    )


def start_stat_loop(path: Path) -> None:
    if os.fork() == 0:
        while True:
            try_call(os.stat, path)


def check_restart(context: Context) -> str:
    root = mount_cluster(start_cluster(context, 1))
    target = create_directory(root / "team/scratch")
    run_command("mount", "-t", "tmpfs", "tmpfs", target)
    for _ in range(0 if context.is_control else 3):
        start_stat_loop(target)
    for kill_count in range(1, 9):
        time.sleep(2)
        os.kill(find_serving_daemon(context, root), signal.SIGKILL)
        time.sleep(0.5)
        wait_until(lambda: try_call(os.listdir, root) == ["team"], "a new daemon serves")
        check_behavior(is_mounted(target), f"is_mounted=False kill_count={kill_count}")
    return "is_mounted=True"


@NEEDS_GUEST
@pytest.mark.parametrize(
    "case",
    [
        Case("squashed_acl", partial(check_squashed_root, False), 150),
        Case("squashed_file", partial(check_squashed_root, True), 150),
        Case("restart", check_restart, 150),
    ],
    ids=str,
)
def test_failed_lookup_detaches_mounts(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
