"""One master with a slow link must delay no commit, also if it is the sequencer.

1. Limit the traffic from the sequencer to each other master to 20 Mbit/s. All other links are
   unlimited.
2. Through another master, start 128 writers of 30 KiB, one after the other.

Expected: each write succeeds within 1 s. The control limits the link of the third master
instead.
"""

import os
import time
from functools import partial

import pytest

from regressions.support.links import THREE_MASTERS, CallStatistics, find_sequencer
from regressions.support.routed_cluster import RoutedCluster
from regressions.support.cluster import run_command, start_call
from regressions.support.runner import Case, Context, check_behavior, run_case


def limit_peer_links(cluster: RoutedCluster, master: str) -> None:
    cluster.drop_packets()
    for peer in set(THREE_MASTERS) - {master}:
        run_command(*f"tc qdisc add dev {peer} root handle 1: htb".split())
        run_command(*f"tc class add dev {peer} parent 1: classid 1:1 htb rate 20mbit".split())
        run_command(
            "nft",
            f"add rule ip faults forward ip saddr {cluster.addresses[master]} "
            f"ip daddr {cluster.addresses[peer]} meta priority set 1:1",
        )


def write_under_rising_load(context: Context) -> str:
    cluster = RoutedCluster(context, masters=THREE_MASTERS, log_size="256MiB").start_cluster()
    sequencer = find_sequencer(cluster)
    preferred_master, third_master = [name for name in THREE_MASTERS if name != sequencer]
    mount = cluster.mount_node("client", preferred_master)
    descriptors = [os.open(mount / str(index), os.O_WRONLY | os.O_CREAT) for index in range(128)]
    limit_peer_links(cluster, third_master if context.is_control else sequencer)
    statistics, calls, deadline = CallStatistics(), [], time.monotonic() + 22
    for descriptor in descriptors:
        write_block = partial(os.pwrite, descriptor, os.urandom(30 * 1024), 0)
        calls.append(
            start_call(statistics.repeat_call, write_block, deadline - time.monotonic(), 0.1)
        )
        time.sleep(0.15)
    for call in calls:
        call.result()
    return check_behavior(
        not statistics.errors and statistics.max_latency < 1,
        f"{statistics}, sequencer {sequencer} then {find_sequencer(cluster)}",
    )


@pytest.mark.parametrize(
    "case", [Case("write_under_rising_load", write_under_rising_load)], ids=str
)
def test_slow_sequencer_link(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
