"""A cache that has lost its `volume` file must rejoin its own cluster.

Steps: read a file through a cache, and wait until it has saved its ranges. Stop it, delete
`volume`, and start it twice.
Expected: the cluster becomes Healthy.
Control: `volume` is kept.
"""

import pytest

from regressions.support.cluster import wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster


def check_cache_restart(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--checkpoint-interval", "1s", caches=1
    )
    cluster.write_file("/file", b"data")
    cluster.wait_until_replicated()
    (cluster.mount_node("cache-1") / "file").read_bytes()
    data_directory = cluster.get_data_directory("cache-1")
    wait_until(lambda: list(data_directory.rglob("ranges")), "the cache has saved its ranges")
    cluster.stop_processes("cache-1")
    if not context.is_control:
        (data_directory / "volume").unlink()
    for _ in range(2):
        cluster.stop_processes("cache-1")
        cluster.start_processes("cache-1")
        result = cluster.wait_until_healthy(10, check=False)
    return check_behavior(result.status == 0, cluster.get_status_summary()[:500])


@pytest.mark.parametrize("case", [Case("cache_restart", check_cache_restart)], ids=str)
def test_cache_without_marker(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
