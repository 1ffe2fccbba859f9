"""Overload must cause latency but no error, also with the smallest documented `log_size`.

Steps:
1. On four cores, start five masters with `log_size` 2 MiB and `page_cache_size` 4 MiB.
2. Run `bench create` for 12 s with 100 sessions and 20,000 operations in flight. No fault is
   injected.

Expected: no operation fails.
The control uses the default `log_size` of 256 MiB.
"""

import json
import os

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, Cluster
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.nodes import read_node_log

pytestmark = mark_known_bug("5.11")


def check_overload(context: Context) -> str:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    cluster = Cluster(context).start_nodes(
        "--page-cache-size", "4MiB", log_size="256MiB" if context.is_control else "2MiB"
    )
    result = cluster.run_client(
        "bench",
        "create",
        "--clients",
        100,
        "--threads",
        1,
        "--concurrency",
        20_000,
        "--file-size",
        2000,
        "--duration",
        "12s",
        "--keep-files",
        "--json",
        check=False,
        timeout=120,
    )
    report = json.loads(result.stdout)
    logs = "".join(read_node_log(cluster, name) for name in MASTERS)
    return check_behavior(
        report["errors"] == 0,
        f"errors={report['errors']} operations={report['operations']} "
        f"resyncs={logs.count('resynced:')} "
        f"{report['error_messages'][:1]}",
    )


@pytest.mark.parametrize(
    "case", [Case("overload_with_small_log", check_overload, timeout=170)], ids=str
)
def test_overload_with_small_log(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
