"""`sync --atomic` to a new directory publishes files of a cancelled run whose source had other
contents.

Steps: the build tool gives all files a fixed modification time. Cancel the publication of a
build to /builds/42 with SIGTERM (with --control, there is no such run). Rebuild, so that one
file changes but keeps its size, and publish to /builds/42, which still does not exist.

Expected: /builds/42 has the new contents, as it has without --atomic.
"""

import os
from pathlib import Path

import pytest

from regressions.support.copying import pause_when, start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

FIXED_TIME = 1_700_000_000


def write_revision(output_directory: Path, revision: str) -> None:
    (output_directory / "revision.txt").write_text(revision)
    os.utime(output_directory / "revision.txt", (FIXED_TIME, FIXED_TIME))


def check_publication(context: Context) -> str:
    cluster = start_cluster(context)
    builds, output_directory = (
        write_files(cluster.mount_node() / "builds", {}),
        context.directory / "out",
    )
    write_bulk_files(output_directory / "bulk", 20_000)
    arguments = ["sync", "--atomic", output_directory, "quorumfs:/builds/42"]
    write_revision(output_directory, "aaaaaaa")
    if not context.is_control:
        process = cluster.start_client(*arguments)
        with pause_when(process, lambda: any(builds.glob("*/revision.txt"))):
            process.terminate()
        assert process.wait(30) != 0 and not (builds / "42").exists()
    write_revision(output_directory, "bbbbbbb")
    result = cluster.run_client(*arguments)
    revision = (builds / "42/revision.txt").read_text()
    return check_behavior(
        revision == "bbbbbbb", f"{result}, source has bbbbbbb, /builds/42 has {revision}"
    )


@pytest.mark.parametrize("case", [Case("cancelled_build", check_publication)], ids=str)
def test_cancelled_build_is_published(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
