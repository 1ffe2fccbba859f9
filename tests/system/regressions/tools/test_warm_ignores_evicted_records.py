"""`cache warm` must fail if the small files that it has loaded are evicted before its end.

Steps: warm 30,000 files of 900 bytes into a cache with page_cache_size=16MiB. Mount the cache,
stop the masters, and read one file of each directory.
Expected: `cache warm` fails, or the files are readable.
Control: page_cache_size=256MiB.
"""

import os

import pytest

from regressions.support.cluster import try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, stop_masters, write_files


def check_warming(context: Context) -> str:
    cluster = start_cluster(
        context, "--page-cache-size", "256MiB" if context.is_control else "16MiB", caches=1
    )
    contents_by_path = {f"{index // 500}/{index}": os.urandom(900) for index in range(30_000)}
    cluster.run_client(
        "sync", write_files(context.directory / "out", contents_by_path), "quorumfs:/build"
    )
    result = cluster.run_client("cache", "warm", "/", check=context.is_control)
    if result.status:
        return f"cache warm {result}"
    mount = cluster.mount_node("cache-1")
    stop_masters(cluster)
    for path in list(contents_by_path)[::500]:
        actual = try_call((mount / "build" / path).read_bytes)
        check_behavior(
            actual == contents_by_path[path],
            f"{result.stdout!r} path={path} result={actual[:12]!r}",
        )
    return "all sampled files are readable"


@pytest.mark.parametrize("case", [Case("small_files", check_warming)], ids=str)
def test_warm_ignores_evicted_records(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
