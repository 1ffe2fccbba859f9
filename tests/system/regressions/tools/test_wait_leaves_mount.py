"""`quorumfs wait` must wait for the mount of its path, which need not exist.

Steps: mount a cache, and run `wait` as uid 1000 for a path of that mount that does not exist.
- unreadable_root: the volume's root has mode 0711.
- dangling_link: the operand is a local symbolic link to that path.
Expected: exit status 0.
Control: the root has mode 0755, and the operand is the path itself.
"""

import functools
import shutil

import pytest

from regressions.support.cluster import Cluster, get_user_prefix, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_wait(mode: str, context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    cluster.mount_node().chmod(
        0o711 if mode == "unreadable_root" and not context.is_control else 0o755
    )
    cluster.wait_until_replicated()
    path = cluster.mount_node("cache-1") / "build"
    if mode == "dangling_link" and not context.is_control:
        (context.directory / "latest").symlink_to(path)
        path = context.directory / "latest"
    binary = shutil.copy(cluster.binary, context.directory)
    result = run_command(*get_user_prefix(1000, 1000), binary, "wait", path, check=False)
    return check_behavior(result.status == 0, str(result))


@pytest.mark.parametrize(
    "case",
    [
        Case(mode, functools.partial(check_wait, mode))
        for mode in ("unreadable_root", "dangling_link")
    ],
    ids=str,
)
def test_wait_leaves_mount(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
