"""A lagging mount never leaves a read node that has lost its feed, so its view stops for good.

Steps:
1. Start 3 masters and 2 caches. Mount cache-1, and look up the absent name "done".
2. Drop the packets of the connections that cache-1 itself opens (nft, by its group ID). It
   reports no_quorum. The mount still reaches cache-1, cache-2 and all masters.
3. A strict mount creates "done". The lagging mount polls for it with stat for 75 s.

Expected: the name appears, because the mount moves to cache-2 or to a master.
With --control, step 2 kills cache-1 instead.
"""

import signal
import time

import pytest

from regressions.support.cluster import Cluster, poll_until, run_command
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case, send_signal

CACHE_GID, POLL_TIMEOUT = 4242, 75


def check_view_progress(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=2)
    cluster.run_control("stop", "cache-1")
    run_command(
        "setpriv",
        "--regid",
        CACHE_GID,
        "--clear-groups",
        BINARY,
        "cluster",
        "start",
        "--dir",
        cluster.directory,
        "cache-1",
    )
    cluster.wait_until_replicated()
    strict_mount, lagging_mount = cluster.mount_node(), cluster.mount_node("cache-1")
    poll_until((lagging_mount / "done").exists, 7)
    cache = cluster.get_nodes()["cache-1"]
    if context.is_control:
        send_signal([cache["pid"]], signal.SIGKILL)
    else:
        port = cache["address"].rsplit(":", 1)[1]
        run_command(
            "nft",
            "add table ip faults; add chain ip faults egress "
            "{ type filter hook output priority 0; }; "
            f"add rule ip faults egress meta skgid {CACHE_GID} tcp sport != {port} drop",
        )
    time.sleep(2)
    (strict_mount / "done").touch()
    start_time = time.monotonic()
    is_visible = poll_until((lagging_mount / "done").exists, POLL_TIMEOUT)
    elapsed_seconds = time.monotonic() - start_time
    states = {
        name: node["state"] for name, node in cluster.get_nodes().items() if node["role"] == "cache"
    }
    return check_behavior(
        is_visible, f"is_visible={is_visible} after {elapsed_seconds:.0f} s, states={states}"
    )


@pytest.mark.parametrize(
    "case", [Case("disconnected_cache_freezes_view", check_view_progress, timeout=150)], ids=str
)
def test_disconnected_cache_freezes_view(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
