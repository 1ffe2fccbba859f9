"""Calls must succeed after a firewall or switch starts to drop some established connections.

1. Write large files through a mount, which opens its bulk connections, and then only single
   bytes for 2 s.
2. Drop the packets of its idle bulk connections. Control connections and new connections work.
3. Write 512 KiB twice.

Expected: each write succeeds within 8 s. The control drops nothing.
"""

import os
import re
import time

import pytest

from regressions.support.links import THREE_MASTERS, get_host_prefix
from regressions.support.routed_cluster import RoutedCluster
from regressions.support.cluster import MIB, run_command, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case


def write_after_drop(context: Context) -> str:
    cluster = RoutedCluster(context, masters=THREE_MASTERS).start_cluster()
    mount = cluster.mount_node("client", "master-1")
    for call in [
        start_call((mount / str(index)).write_bytes, os.urandom(4 * MIB)) for index in range(32)
    ]:
        call.result()
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
    for _ in range(200):
        os.write(descriptor, b"x")
        time.sleep(0.01)
    sockets = run_command(
        *get_host_prefix(cluster, "client"), "ss", "-tinHO", "state", "established"
    ).stdout
    ports = [
        port
        for port, size in re.findall(r":(\d+) +\S+:7400.*? bytes_sent:(\d+)", sockets)
        if int(size) >= MIB
    ]
    cluster.drop_packets()
    for field in () if context.is_control else ("sport", "dport"):
        run_command("nft", f"add rule ip faults forward tcp {field} {{ {','.join(ports)} }} drop")
    results = []
    for _ in range(2):
        start_time = time.monotonic()
        results.append(
            (
                try_call(os.write, descriptor, os.urandom(MIB // 2)),
                round(time.monotonic() - start_time, 1),
            )
        )
    return check_behavior(
        all(result == MIB // 2 and latency < 8 for result, latency in results),
        f"connection_count={len(ports)} results_and_latencies={results}",
    )


@pytest.mark.parametrize("case", [Case("write_after_drop", write_after_drop)], ids=str)
def test_dropped_bulk_connections(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
