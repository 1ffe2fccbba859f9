"""Before `upgrade finalize`, two overlapping runs of the runbook's `sync --atomic --delete` leave
a mixture of both builds, with a conflict file for each file, in /builds/latest.

Steps: create the volume with 0.2.0, and restart its node with the new version. Two jobs make
different builds the latest one, the second after a random delay. There is no fault and no signal.
Repeat for up to MAX_DURATION seconds.

Expected: /builds/latest equals one of the builds, as with the command of 0.2.0.
With --control, the upgrade is finalized.
"""

import random
import time

import pytest

from harness.release import get_released_binary
from regressions.support.cluster import Cluster
from regressions.support.copying import read_files, write_files
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

pytestmark = pytest.mark.needs_release

MAX_DURATION = 22


def get_publish_arguments(build: str) -> list[str]:
    return ["sync", "--atomic", "--delete", f"quorumfs:/builds/{build}", "quorumfs:/builds/latest"]


def check_overlapping_runs(context: Context) -> str:
    cluster = Cluster(context, binary=get_released_binary("0.2.0")).start_nodes("--masters", 1)
    cluster.run_control("down")
    cluster.binary = BINARY
    cluster.run_control("up")
    if context.is_control:
        cluster.run_client("upgrade", "finalize")
    latest = cluster.mount_node() / "builds/latest"
    builds = {}
    for build in ("9", "10"):
        builds[build] = {f"{index % 20}/{index}": build for index in range(200)}
        builds[build][f"only-in-{build}"] = build
        source = write_files(context.directory / build, builds[build])
        cluster.run_client("sync", source, f"quorumfs:/builds/{build}")
    cluster.run_client(*get_publish_arguments("9"))
    start_time = time.monotonic()
    cluster.run_client(*get_publish_arguments("10"))
    run_duration = time.monotonic() - start_time
    round_count = 0
    while time.monotonic() < start_time + MAX_DURATION:
        round_count += 1
        first_build, second_build = random.sample(list(builds), 2)
        first_run = cluster.start_client(*get_publish_arguments(first_build))
        time.sleep(random.uniform(0, run_duration))
        second_run = cluster.start_client(*get_publish_arguments(second_build))
        statuses = first_run.wait(), second_run.wait()
        files = read_files(latest)
        check_behavior(
            files in builds.values(),
            f"round={round_count}, statuses={statuses}, file_count={len(files)}, "
            f"top_files={[path for path in files if '/' not in path]}, "
            f"conflict_count={sum('quorumfs-conflict' in path for path in files)}",
        )
    return f"one whole build in {round_count} rounds"


@pytest.mark.parametrize(
    "case", [Case("atomic_mixes_builds_before_finalize", check_overlapping_runs)], ids=str
)
def test_atomic_mixes_builds_before_finalize(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
