"""mkdir of an existing directory fails with ESTALE while two hosts exchange directories.

Steps: mounts A and B keep exchanging the "entry" of three directories with RENAME_EXCHANGE, so all
always exist. Two processes on mount A keep calling mkdir on them. No fault is injected.
Expected: each mkdir fails with EEXIST.
With --control, all exchanges run on mount A.
"""

import collections
import functools
import multiprocessing
import os
import random
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

pytestmark = mark_known_bug("mkdir_fails_with_estale")

DURATION = 10
MAX_DELAY = 0.003
PARENTS = ["first", "second", "third"]
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def count_mkdir_results(root: Path) -> collections.Counter[str | None]:
    results: collections.Counter[str | None] = collections.Counter()
    deadline = time.monotonic() + DURATION
    while time.monotonic() < deadline:
        results[try_call(os.mkdir, root / random.choice(PARENTS) / "entry")] += 1
        time.sleep(random.random() * MAX_DELAY)
    return results


def exchange_directories(root: Path) -> None:
    while True:
        source, target = (bytes(root / name / "entry") for name in random.sample(PARENTS, 2))
        LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE)
        time.sleep(random.random() * MAX_DELAY)


def check_mkdir(context: Context, is_lagging: bool) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    remote_root = mount_strict(cluster)
    for name in PARENTS:
        (remote_root / name / "entry").mkdir(parents=True)
    local_root = (
        mount_strict(cluster, "--writable", node="cache-1") if is_lagging else mount_strict(cluster)
    )
    cluster.run_client("wait", local_root)
    for root in [local_root, local_root if context.is_control else remote_root] * 2:
        multiprocessing.Process(target=exchange_directories, args=(root,), daemon=True).start()
    with multiprocessing.Pool(2) as pool:
        counts = pool.map(count_mkdir_results, [local_root] * 2)
    results = counts[0] + counts[1]
    return check_behavior(set(results) == {"EEXIST"}, f"results={dict(results)}")


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_mkdir, is_lagging=name == "lagging"))
        for name in ("strict", "lagging")
    ],
    ids=str,
)
def test_mkdir_fails_with_estale(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
