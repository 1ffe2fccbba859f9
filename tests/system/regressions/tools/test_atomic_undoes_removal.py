"""`sync --atomic` exits with 0, but undoes acknowledged removals of the entries that it keeps.

Steps: /project has the excluded directory `cache`.
- unlink: a program unlinks the files of `cache` through a mount during a publish. No fault.
- cancelled_run: it unlinks them before the exchange. The publish gets SIGKILL after the exchange,
  and is repeated.

Expected: a name whose removal has succeeded stays absent.
With --control, the publishes omit --atomic.
"""

import os
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import start_call, try_call
from regressions.support.copying import pause_when, start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

MAX_DURATION = 15


def get_publish_arguments(context: Context) -> list[object]:
    source = write_files(context.directory / "out", {"game.exe": "game"})
    options = [] if context.is_control else ["--atomic"]
    return ["sync", *options, "--delete", "--exclude", "cache/", source, "quorumfs:/project"]


def has_staged_files(mount: Path) -> bool:
    return any(any(os.scandir(directory)) for directory in mount.glob(".quorumfs-staging-*/cache"))


def check_unlink(context: Context) -> str:
    cluster = start_cluster(context)
    cache = cluster.mount_node() / "project/cache"
    arguments = get_publish_arguments(context)
    write_bulk_files(context.directory / "cache", 300)
    deadline, round_count = time.monotonic() + MAX_DURATION, 0
    while time.monotonic() < deadline:
        round_count += 1
        cluster.run_client("sync", context.directory / "cache", "quorumfs:/project/cache")
        publish = start_call(lambda: cluster.run_client(*arguments, check=False))
        removed_names = set()
        for name in os.listdir(context.directory / "cache"):
            if not publish.done() and try_call(os.unlink, cache / name) is None:
                removed_names.add(name)
        result = publish.result()
        restored_names = removed_names & set(os.listdir(cache))
        check_behavior(
            not restored_names,
            f"round={round_count}, sync: {result}, {len(restored_names)} of "
            f"{len(removed_names)} unlinked files exist: {sorted(restored_names)[:5]}",
        )
    return f"no unlinked file exists in {round_count} rounds"


def check_cancelled_run(context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    cache = mount / "project/cache"
    arguments = get_publish_arguments(context)
    write_bulk_files(context.directory / "cache", 10_000)
    cluster.run_client("sync", context.directory / "cache", "quorumfs:/project/cache")
    old_inode = cache.parent.stat().st_ino
    removed_names: set[str] = set()
    publish = cluster.start_client(*arguments)
    if not context.is_control:
        with pause_when(publish, lambda: has_staged_files(mount)):
            (staged,) = mount.glob(".quorumfs-staging-*/cache")
            removed_names = set(os.listdir(staged)[:200])
            for name in removed_names:
                os.unlink(cache / name)
        with pause_when(publish, lambda: cache.parent.stat().st_ino != old_inode):
            publish.kill()
    else:
        removed_names = set(os.listdir(cache)[:200])
        for name in removed_names:
            os.unlink(cache / name)
    publish.wait(30)
    result = cluster.run_client(*arguments)
    restored_names = removed_names & set(os.listdir(cache))
    return check_behavior(
        not restored_names,
        f"cancelled sync: status={publish.returncode}, repeated sync: {result}, "
        f"{len(restored_names)} of {len(removed_names)} unlinked files exist",
    )


@mark_known_bug("atomic_undoes_removal", "unlink")
@pytest.mark.parametrize(
    "case", [Case("unlink", check_unlink), Case("cancelled_run", check_cancelled_run)], ids=str
)
def test_atomic_undoes_removal(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
