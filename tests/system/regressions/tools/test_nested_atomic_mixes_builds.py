"""Two publishes exit with 0, and the inner destination does not equal its source.

Steps: one job publishes /project with `--atomic --delete --exclude symbols/`. After a random delay,
another publishes /project/symbols with `--atomic --delete`. There is no fault and no signal.

Expected: if both exit with 0, /project/symbols equals the second job's source.
With --control, the jobs run one after the other.
"""

import os
import random
import time

import pytest

from harness import mark_known_bug
from regressions.support.copying import read_files, start_cluster, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

MAX_DURATION = 15


def check_nested_publishes(context: Context) -> str:
    cluster = start_cluster(context)
    project = cluster.mount_node() / "project"
    source = write_files(context.directory / "out", {"game.exe": "game"})
    options = ["--atomic", "--delete", "--exclude", "symbols/"]
    builds = {}
    for build in ("9", "10"):
        builds[build] = {f"{index % 10}/{index}": build for index in range(100)}
        builds[build][f"only-in-{build}/file"] = build
        write_files(context.directory / build, builds[build])
    deadline, round_count, success_count = time.monotonic() + MAX_DURATION, 0, 0
    while time.monotonic() < deadline:
        round_count += 1
        cluster.run_client("rm", "--recursive", "--force", "/project")
        cluster.run_client("sync", context.directory / "9", "quorumfs:/project/symbols")
        jobs = [
            ["sync", *options, source, "quorumfs:/project"],
            ["sync", "--atomic", "--delete", context.directory / "10", "quorumfs:/project/symbols"],
        ]
        random.shuffle(jobs)
        first_job = cluster.start_client(*jobs[0])
        time.sleep(random.uniform(0, 0.08))
        if context.is_control:
            first_job.wait()
        statuses = cluster.start_client(*jobs[1]).wait(), first_job.wait()
        if statuses != (0, 0):
            continue
        success_count += 1
        files, names = read_files(project / "symbols"), sorted(os.listdir(project))
        differences = sorted(set(files.items()) ^ set(builds["10"].items()))
        check_behavior(
            not differences,
            f"round={round_count}, statuses={statuses}, names={names}, "
            f"difference_count={len(differences)}, differences={differences[:4]}",
        )
    return f"both jobs succeeded in {success_count} of {round_count} rounds, with the right tree"


@mark_known_bug("nested_atomic_mixes_builds")
@pytest.mark.parametrize("case", [Case("nested_publishes", check_nested_publishes)], ids=str)
def test_nested_atomic_mixes_builds(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
