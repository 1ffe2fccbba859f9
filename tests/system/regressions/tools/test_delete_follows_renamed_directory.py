"""`sync --delete --exclude` keeps emptying a directory after it was renamed to an excluded name.

Steps: a job mirrors a directory to /project with `--delete --exclude symbols/`. There is no fault
and no signal.
- rename: once the deletion of the extra directory `old` has begun, a user renames it to `symbols`.
- publish: another job publishes /project/symbols with `sync --atomic` meanwhile.

Expected: nothing is deleted in /project/symbols. A publish that exits with 0 leaves a whole tree.
With --control, the directory is renamed out of /project, or the publish follows the mirror.
"""

import os
import random
import time

import pytest

from regressions.support.cluster import wait_until
from regressions.support.copying import read_files, start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

MAX_DURATION = 10


def get_mirror_arguments(context: Context) -> list[object]:
    source = write_files(context.directory / "out", {"game.exe": "game"})
    return ["sync", "--delete", "--exclude", "symbols/", source, "quorumfs:/project"]


def check_rename(context: Context) -> str:
    cluster = start_cluster(context)
    mount, file_count = cluster.mount_node(), 5000
    write_bulk_files(context.directory / "old", file_count)
    cluster.run_client("sync", context.directory / "old", "quorumfs:/project/old")
    mirror = cluster.start_client(*get_mirror_arguments(context))
    wait_until(lambda: len(os.listdir(mount / "project/old")) < file_count, "a file is deleted")
    target = mount / ("symbols" if context.is_control else "project/symbols")
    (mount / "project/old").rename(target)
    count_after_rename = len(os.listdir(target))
    status = mirror.wait(30)
    final_count = len(os.listdir(target))
    return check_behavior(
        final_count == count_after_rename
        and "user.quorumfs.unfinished_removal" not in os.listxattr(target),
        f"status={status}, count_after_rename={count_after_rename}, final_count={final_count}",
    )


def check_publish(context: Context) -> str:
    cluster = start_cluster(context)
    symbols = cluster.mount_node() / "project/symbols"
    files = {f"{index % 10}/{index}": "symbol" for index in range(100)}
    source = write_files(context.directory / "symbols", files)
    mirror_arguments = get_mirror_arguments(context)
    deadline, round_count = time.monotonic() + MAX_DURATION, 0
    while time.monotonic() < deadline:
        round_count += 1
        publish = cluster.start_client("sync", "--atomic", source, "quorumfs:/project/symbols")
        time.sleep(random.uniform(0, 0.06))
        if context.is_control:
            publish.wait()
        mirror = cluster.run_client(*mirror_arguments, check=False)
        if publish.wait() == 0:
            file_count = len(read_files(symbols))
            check_behavior(
                file_count == len(files),
                f"round={round_count}, publish: status=0, mirror: {mirror}, "
                f"{file_count} of {len(files)} files",
            )
    return f"a whole tree in {round_count} rounds"


@pytest.mark.parametrize(
    "case", [Case("rename", check_rename), Case("publish", check_publish)], ids=str
)
def test_delete_follows_renamed_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
