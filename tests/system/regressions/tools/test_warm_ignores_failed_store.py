"""`cache warm` must fail if the cache cannot store a chunk.

Steps: cache-1 has its own ext4 disk. Freeze it, and warm a file of 2 MiB.
Expected: if `cache warm` exits with 0, the segment files hold the data within 3 s.
Control: no fault.
"""

import os
from pathlib import Path

import pytest

from regressions.support.cluster import MIB, poll_until, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import get_configured_path, start_cluster, write_files


def get_stored_size(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.iterdir())


def check_warming(context: Context) -> str:
    cluster = start_cluster(context, caches=1)
    directory, image_path = get_configured_path(cluster, "cache-1"), context.directory / "image"
    cluster.run_control("stop", "cache-1")
    run_command("mkfs.ext4", "-q", "-d", directory, image_path, "128M")
    run_command("mount", "-o", "loop", image_path, directory)
    cluster.run_control("start", "cache-1")
    cluster.run_client(
        "sync",
        write_files(context.directory / "out", {"file": os.urandom(2 * MIB)}),
        "quorumfs:/build",
    )
    cluster.wait_until_replicated()
    segment_directory = directory / "chunk_cache/segments"
    segment_directory.mkdir(parents=True, exist_ok=True)
    try:
        if not context.is_control:
            run_command("fsfreeze", "-f", directory)
        result = cluster.run_client("cache", "warm", "/build", check=False, timeout=15)
        poll_until(lambda: get_stored_size(segment_directory) >= 2 * MIB, 3)
        stored_size = get_stored_size(segment_directory)
    finally:
        run_command("fsfreeze", "-u", directory, check=False)
    return check_behavior(
        stored_size >= 2 * MIB or (result.status != 0 and not context.is_control),
        f"cache warm {result} {result.stdout!r} stored_size={stored_size}",
    )


@pytest.mark.parametrize("case", [Case("stalled_disk", check_warming)], ids=str)
def test_warm_ignores_failed_store(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
