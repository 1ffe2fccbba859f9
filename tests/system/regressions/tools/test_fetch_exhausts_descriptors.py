"""A fetch must complete, or fail promptly, under a limit of 256 open files.

Steps:
1. Publish 700 files of 1.1 MB (zeros, which the cluster compresses).
2. Fetch them with `quorumfs sync` after `ulimit -n 256`.

Expected: within 25 s, the command has copied all files or has failed.
With --control, the limit is 4,096.
"""

import os
import time

import pytest

from regressions.support.cluster import TIMEOUT_STATUS, Cluster, create_directory, run_command
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

FILE_COUNT = 700


def run_scenario(context: Context) -> str:
    os.environ["XDG_CACHE_HOME"] = str(context.directory / "cache")
    cluster = Cluster(context).start_nodes("--masters", 1)
    source, destination = (
        create_directory(context.directory / "source"),
        context.directory / "destination",
    )
    for index in range(FILE_COUNT):
        (source / str(index)).write_bytes(bytes(1_100_000))
    cluster.run_client("sync", source, "quorumfs:/build")
    start_time = time.monotonic()
    result = run_command(
        "prlimit",
        f"--nofile={4096 if context.is_control else 256}",
        BINARY,
        "sync",
        "quorumfs:/build",
        destination,
        env=cluster.get_client_environment(),
        check=False,
        timeout=25,
    )
    return check_behavior(
        result.status != TIMEOUT_STATUS,
        f"status={result.status} after {time.monotonic() - start_time:.1f} s, with "
        f"{len(list(destination.glob('*')))} of {FILE_COUNT} files",
    )


@pytest.mark.parametrize("case", [Case("fetch_exhausts_descriptors", run_scenario)], ids=str)
def test_fetch_exhausts_descriptors(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
