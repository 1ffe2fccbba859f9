"""Repeating a killed `sync --atomic --delete` moves files of the old build into the published one,
if their modification times lie in the future.

Steps: all files have a modification time one hour ahead, as from a fast clock or an archive.
1. Publish build 1, then start to publish build 2, which has one more file.
2. Kill the command just after it has published, and repeat it.
In `local` the destination is on a local disk. In `cluster` the files have two links each.

Expected: status 0, and the destination equals build 2.
With --control, the modification times lie one hour in the past.
"""

import functools
import os
import time

import pytest

from regressions.support.cluster import create_directory
from regressions.support.copying import pause_when, read_files, start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_repeated_run(is_local: bool, context: Context) -> str:
    cluster = start_cluster(context)
    source = write_files(
        context.directory / "out", {f"bin/{index}": "data" for index in range(3000)}
    )
    modify_time = time.time() + (-3600 if context.is_control else 3600)
    for path in list((source / "bin").iterdir()):
        os.utime(path, (modify_time, modify_time))
        if not is_local:
            os.link(path, f"{path}.link")
    cluster.run_client("sync", source, "quorumfs:/builds/1")
    write_files(source, {"version-2": ""})
    cluster.run_client("sync", source, "quorumfs:/builds/2")
    if is_local:
        latest = create_directory(context.directory / "workspace") / "latest"
        destination = str(latest)
    else:
        latest, destination = cluster.mount_node() / "builds/latest", "quorumfs:/builds/latest"
    cluster.run_client("sync", "--atomic", "--delete", "quorumfs:/builds/1", destination)

    arguments = ["sync", "--atomic", "--delete", "quorumfs:/builds/2", destination]
    process = cluster.start_client(*arguments)
    with pause_when(process, (latest / "version-2").exists):
        process.kill()
    process.wait()
    result = cluster.run_client(*arguments, check=False)
    extra_paths = sorted(read_files(latest).keys() - read_files(source).keys())
    return check_behavior(
        result.status == 0 and not extra_paths,
        f"{result}, extra_count={len(extra_paths)}, first={extra_paths[:1]}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("local", functools.partial(check_repeated_run, True)),
        Case("cluster", functools.partial(check_repeated_run, False)),
    ],
    ids=str,
)
def test_repeated_atomic_restores_old_files(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
