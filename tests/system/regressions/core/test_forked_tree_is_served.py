"""The records of a master whose tree has diverged must not reach a client.

All cases change a file's data in the tree of a stopped master, with valid checksums.

live_tree: start that master, and read the file through it for a few seconds.
Expected: each read fails or returns what was written.

scrubbed_snapshot: only a snapshot still has the changed record. Run `scrub`, and read it.
Expected: the same.

cached_snapshot: read that snapshot through a cache. Empty the master, let it catch up, run `scrub`,
and read through the cache again.
Expected: the last read returns what was written.

With --control, no tree is changed.
"""

import shutil
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import wait_until
from regressions.support.forked_tree import fork_tree
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("forked_tree_is_served", is_deterministic=True)

WRITTEN_DATA, FORKED_DATA = b"written contents", b"changed contents"
SNAPSHOT_PATH = "/.snapshots/old/file"
READ_DURATION = 3


def restart_with_fork(context: Context, cluster: OperatedCluster, name: str) -> None:
    cluster.wait_until_replicated()
    cluster.stop_processes(name)
    if not context.is_control:
        fork_tree(cluster.get_data_directory(name), WRITTEN_DATA, FORKED_DATA)
    cluster.start_processes(name)


def read_live_tree(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    cluster.write_file("/file", WRITTEN_DATA)
    name = next(name for name, node in cluster.get_nodes().items() if not node["is_sequencer"])
    restart_with_fork(context, cluster, name)
    results = set()
    deadline = time.monotonic() + READ_DURATION
    while time.monotonic() < deadline:
        results.add(cluster.read_file("/file", "--node", name))
    return check_behavior(FORKED_DATA not in results, f"results={results}")


def fork_snapshot(context: Context, cluster: OperatedCluster, name: str) -> None:
    cluster.write_file("/file", WRITTEN_DATA)
    cluster.run_client("snapshot", "create", "old")
    cluster.run_client("rm", "/file")
    restart_with_fork(context, cluster, name)
    cluster.wait_until_replicated()


def read_scrubbed_snapshot(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    fork_snapshot(context, cluster, "master-1")
    scrub_result = cluster.run_client("scrub", check=False)
    result = cluster.read_file(SNAPSHOT_PATH, "--node", "master-1")
    return check_behavior(result != FORKED_DATA, f"result={result!r} scrub_result={scrub_result}")


def read_cached_snapshot(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, caches=1)
    upstream = "master-1"  # The cache prefers it, because it is in the same rack.
    fork_snapshot(context, cluster, upstream)
    wait_until(
        lambda: cluster.get_nodes()["cache-1"]["metrics"]["upstream_node_id"] == 1,
        f"the cache follows {upstream}",
    )
    cluster.read_file(SNAPSHOT_PATH, "--node", "cache-1")
    cluster.stop_processes(upstream)
    shutil.rmtree(cluster.get_data_directory(upstream))
    cluster.start_processes(upstream)
    cluster.wait_until_healthy()
    cluster.run_client("scrub")
    results = [cluster.read_file(SNAPSHOT_PATH, "--node", name) for name in (upstream, "cache-1")]
    return check_behavior(results == [WRITTEN_DATA] * 2, f"results={results}")


CASES = [
    Case("live_tree", read_live_tree),
    Case("scrubbed_snapshot", read_scrubbed_snapshot),
    Case("cached_snapshot", read_cached_snapshot),
]


@pytest.mark.parametrize("case", CASES, ids=str)
def test_forked_tree_is_served(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
