"""A rename of a path onto itself must not make a live directory appear empty.

Steps, with no fault: a process on mount A holds two directories open, each with a file. Mount B
keeps exchanging them, while mount A repeats rename("first", "first"). Then all changes stop.
Expected: mount A lists and reads the file in each directory.
With --control, the exchanges end before the renames.
"""

import functools
import os
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, start_call, try_call
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict

AT_FDCWD, RENAME_EXCHANGE = -100, 2
EXCHANGE_COUNT = 300
NAMES = ["first", "second"]


def exchange_directories(root: Path) -> None:
    source, target = (bytes(root / name) for name in NAMES)
    for _ in range(EXCHANGE_COUNT):
        LIBC.renameat2(AT_FDCWD, source, AT_FDCWD, target, RENAME_EXCHANGE)


def check_directories(context: Context, is_lagging: bool) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    remote_root = mount_strict(cluster)
    for name in NAMES:
        (remote_root / name).mkdir()
        (remote_root / name / "file").write_bytes(b"data")
    local_root = (
        mount_strict(cluster, "--writable", node="cache-1") if is_lagging else mount_strict(cluster)
    )
    cluster.run_client("wait", local_root)
    for name in NAMES:
        os.open(local_root / name, os.O_RDONLY)
    exchanges = start_call(exchange_directories, remote_root)
    if context.is_control:
        exchanges.result()
    path = local_root / NAMES[0]
    outcomes = {try_call(os.rename, path, path)}
    while not exchanges.done():
        outcomes.add(try_call(os.rename, path, path))
    exchanges.result()
    cluster.run_client("wait", local_root)
    results = [
        (try_call(os.listdir, local_root / name), try_call((local_root / name / "file").read_bytes))
        for name in NAMES
    ]
    return check_behavior(results == [(["file"], b"data")] * len(NAMES), f"{results=} {outcomes=}")


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_directories, is_lagging=name == "lagging"))
        for name in ("strict", "lagging")
    ],
    ids=str,
)
def test_self_rename_hides_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
