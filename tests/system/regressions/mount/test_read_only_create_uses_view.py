"""open(O_RDONLY | O_CREAT) on a writable lagging mount resolves its name in the lagging view.

flock(1) opens its lock file with these flags. Steps, with no fault, 20 times for each case:
1. A writable lagging mount stats the file NAME.
2. A strict mount unlinks NAME. That call returns.
3. The lagging mount opens NAME with O_RDONLY | O_CREAT, in case exclusive also with O_EXCL.
4. In case lock, both mounts take an exclusive flock of NAME without waiting.

Expected: step 3 creates NAME, and only one mount gets the lock.
With --control, step 3 uses O_WRONLY.
"""

import collections
import fcntl
import functools
import os

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

ROUND_COUNT = 20


def check_create_after_unlink(extra_flags: int, context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1)
    strict_mount, lagging_mount = cluster.mount_node(), cluster.create_mount_point()
    cluster.run_client("mount", "--node", "slave-1", "--writable", lagging_mount)
    flags = os.O_CREAT | extra_flags | (os.O_WRONLY if context.is_control else os.O_RDONLY)
    failures: collections.Counter[str] = collections.Counter()
    for index in range(ROUND_COUNT):
        strict_path, lagging_path = strict_mount / f"lock-{index}", lagging_mount / f"lock-{index}"
        strict_path.touch()
        cluster.run_client("wait", lagging_mount)
        lagging_path.stat()
        strict_path.unlink()
        first = try_call(os.open, lagging_path, flags, 0o644)
        if isinstance(first, str):
            failures[f"open failed with {first}"] += 1
            continue
        if not strict_path.exists():
            failures["open created nothing"] += 1
        second = os.open(strict_path, os.O_RDONLY | os.O_CREAT, 0o644)
        fcntl.flock(first, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if try_call(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB) is None:
            failures["both mounts hold the lock"] += 1
        os.close(first)
        os.close(second)
    return check_behavior(not failures, f"failures in {ROUND_COUNT} rounds: {dict(failures)}")


@pytest.mark.parametrize(
    "case",
    [
        Case("lock", functools.partial(check_create_after_unlink, 0)),
        Case("exclusive", functools.partial(check_create_after_unlink, os.O_EXCL)),
    ],
    ids=str,
)
def test_read_only_create_uses_view(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
