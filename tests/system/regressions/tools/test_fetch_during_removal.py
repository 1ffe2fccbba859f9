"""The CI recipe's fetch exits with 0 and a partial build if it starts while the recipe's `rm`
retires that build.

Steps: publish /builds/12, start `rm --recursive --force /builds/12`, and start the fetch once
the first file is gone (with --control, start the `rm` once the fetch has created its workspace).
There is no fault and no signal.

Expected: the fetch gets the whole build, or fails.
"""

import os

import pytest

from regressions.support.copying import start_cluster, write_bulk_files
from regressions.support.cluster import wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 20, 3000


def check_fetch(context: Context) -> str:
    cluster = start_cluster(context, caches=1)
    mount, output_directory, workspace = (
        cluster.mount_node(),
        context.directory / "out",
        context.directory / "workspace",
    )
    for index in range(DIRECTORY_COUNT):
        write_bulk_files(output_directory / str(index), FILES_PER_DIRECTORY)
    (output_directory / "game.exe").write_text("game")
    cluster.run_client("sync", "--atomic", output_directory, "quorumfs:/builds/12")
    fetch_arguments = ["sync", "--delete", "--node", "cache-1", "quorumfs:/builds/12", workspace]
    if context.is_control:
        fetch = cluster.start_client(*fetch_arguments)
        wait_until(workspace.exists, "the fetch has started")
    removal = cluster.start_client("rm", "--recursive", "--force", "/builds/12")
    if not context.is_control:
        wait_until(lambda: not (mount / "builds/12/game.exe").exists(), "the removal has started")
        fetch = cluster.start_client(*fetch_arguments)
    assert removal.wait(60) == 0
    status = fetch.wait(60)
    file_count = sum(len(names) for _, _, names in os.walk(workspace))
    expected_count = DIRECTORY_COUNT * FILES_PER_DIRECTORY + 1
    return check_behavior(
        status != 0 or file_count == expected_count,
        f"fetch: status={status}, {file_count} of {expected_count} files",
    )


@pytest.mark.parametrize("case", [Case("fetch_during_removal", check_fetch, timeout=150)], ids=str)
def test_fetch_during_removal(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
