"""A writable lagging mount must use a directory's current owner and group after `quorumfs wait`.

Steps: a writable lagging mount lists a quiet tree. Root on another mount changes the owner or
group of its directories. After `quorumfs wait` on the lagging mount, the new owner changes them
there by path.
Expected: chmod, utimes and rmdir in a sticky directory succeed, and `chmod 2775` stores mode
2775. The control omits the listing, so the kernel has not cached the directories.
"""

import os
import stat
import time
from pathlib import Path
from typing import Any, Callable

import pytest

from regressions.support.cluster import Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case

USER_ID, GROUP_ID = 1000, 2000
CALLS: dict[str, Callable[..., Any]] = {
    "chmod": lambda path: os.chmod(path, 0o750),
    "utimes": lambda path: os.utime(path, (1, 1)),
    "rmdir": os.rmdir,
    "setgid": lambda path: os.chmod(path, 0o2775),
}


def call_as_user(function: Callable[..., Any], path: Path) -> int:
    """Returns the errno of `function(path)` in a process of USER_ID and GROUP_ID, or 0."""
    if pid := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    os.setgroups([])
    os.setgid(GROUP_ID)
    os.setuid(USER_ID)
    try:
        function(path)
    except OSError as error:
        os._exit(error.errno)
    os._exit(0)


def check_new_owner(context: Context) -> str:
    cluster = Cluster(context).start_nodes(slaves=1)
    strict, lagging = cluster.mount_node(), cluster.create_mount_point()
    (strict / "shared").mkdir()
    (strict / "shared").chmod(0o1777)
    for name in CALLS:
        (strict / "shared" / name).mkdir()
    os.chown(strict / "shared/setgid", USER_ID, 0)
    cluster.run_client("mount", "--node", "slave-1", "--writable", lagging)
    cluster.run_client("wait", lagging)
    for _ in range(0 if context.is_control else 3):
        for name in os.listdir(lagging / "shared"):
            os.stat(lagging / "shared" / name)
        time.sleep(0.5)

    for name in CALLS:
        os.chown(strict / "shared" / name, USER_ID, GROUP_ID)
    cluster.run_client("wait", lagging)
    time.sleep(3)

    problems = [
        f"{name}: {os.strerror(number)}"
        for name, function in CALLS.items()
        if (number := call_as_user(function, lagging / "shared" / name))
    ]
    if (mode := stat.S_IMODE((strict / "shared/setgid").stat().st_mode)) != 0o2775:
        problems.append(f"chmod 2775 stored mode={mode:o}")
    return check_behavior(
        not problems, "; ".join(problems) or "all calls of the new owner took effect"
    )


@pytest.mark.parametrize("case", [Case("new_owner", check_new_owner)], ids=str)
def test_stale_directory_owner(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
