"""Overlapping `sync --atomic` runs delete files of the destination that both must keep.

Steps: /builds/current has files that the source lacks, and that nobody changes. Two jobs publish
the same source to it with `sync --atomic`, the second after a random delay (with --control,
after the first has ended). There is no fault and no signal. Repeat for up to MAX_ROUND_COUNT
rounds.

Expected: extra files (without --delete) and excluded files (with it) stay, whichever run
succeeds.
"""

import functools
import random
import time

import pytest

from regressions.support.copying import read_files, start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

MAX_ROUND_COUNT = 200
MAX_DURATION = 60
KEPT_FILES = {"release.notes": "notes", "bin/qa.notes": "approved"}


def check_overlapping_runs(options: list[str], context: Context) -> str:
    cluster = start_cluster(context)
    current = cluster.mount_node() / "builds/current"
    source = write_files(context.directory / "out", {"bin/game.exe": "game"})
    builds = write_files(
        context.directory / "builds", {f"{index}.log": "" for index in range(3000)}
    )
    write_files(builds / "current", KEPT_FILES)
    cluster.run_client("sync", builds, "quorumfs:/builds")
    arguments = ["sync", "--atomic", *options, source, "quorumfs:/builds/current"]
    start_time = time.monotonic()
    cluster.run_client(*arguments)
    run_duration = time.monotonic() - start_time
    for round_number in range(1, MAX_ROUND_COUNT + 1):
        first_run = cluster.start_client(*arguments)
        if context.is_control:
            first_run.wait()
        else:
            time.sleep(random.uniform(0, run_duration))
        second_run = cluster.start_client(*arguments)
        statuses = first_run.wait(), second_run.wait()
        lost_paths = sorted(KEPT_FILES.keys() - read_files(current).keys())
        check_behavior(
            not lost_paths, f"round={round_number}, statuses={statuses}, lost_paths={lost_paths}"
        )
        if time.monotonic() > start_time + MAX_DURATION:
            break
    return f"no file lost in {round_number} rounds"


@pytest.mark.parametrize(
    "case",
    [
        Case("extra_files", functools.partial(check_overlapping_runs, [])),
        Case(
            "excluded_files",
            functools.partial(check_overlapping_runs, ["--delete", "--exclude", "*.notes"]),
        ),
    ],
    ids=str,
)
def test_concurrent_atomic_loses_files(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
