"""Removing `.quorumfs-staging-*` while `sync --atomic` removes it too deletes files of the
published tree. Both commands exit with 0.

Steps: the destination has extra files, which the source lacks.
1. Start `sync --atomic`, without --delete.
2. Once it has published, a cleanup job runs the runbook's `quorumfs rm --recursive` on
   `.quorumfs-staging-*`, which by then is the old tree. No process is paused or killed.
Repeat for up to MAX_ROUND_COUNT rounds.

Expected: the extra files stay in the destination, in which nobody has deleted anything.
With --control, the cleanup job runs after the command.
"""

import pytest

from regressions.support.copying import read_files, start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

MAX_ROUND_COUNT = 5
EXTRA_FILES = {f"logs/{index // 5}/{index % 5}": "log" for index in range(3000)}


def check_cleanup(context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    source = write_files(context.directory / "out", {"game.exe": "game"})
    cluster.run_client("sync", write_files(context.directory / "old", EXTRA_FILES), "quorumfs:/old")
    for round_number in range(MAX_ROUND_COUNT):
        builds = mount / f"builds-{round_number}"
        destination = f"quorumfs:/{builds.name}/latest"
        cluster.run_client("sync", "quorumfs:/old", destination)
        process = cluster.start_client("sync", "--atomic", source, destination)
        while process.poll() is None:
            if not context.is_control and (builds / "latest/game.exe").exists():
                break
        for path in builds.glob(".quorumfs-staging-*"):
            cluster.run_client("rm", "-rf", f"/{builds.name}/{path.name}", check=False)
        status = process.wait(60)
        result = context.directory / f"result-{round_number}"
        cluster.run_client("cp", destination, result)
        lost_paths = sorted(EXTRA_FILES.keys() - read_files(result).keys())
        check_behavior(
            not lost_paths,
            f"round={round_number}, status={status}, lost_count={len(lost_paths)}, "
            f"first={lost_paths[:5]}",
        )
    return f"no file lost in {MAX_ROUND_COUNT} rounds"


@pytest.mark.parametrize(
    "case", [Case("staging_cleanup_deletes_published_files", check_cleanup)], ids=str
)
def test_staging_cleanup_deletes_published_files(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
