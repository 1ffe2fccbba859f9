"""Large writes that saturate a client's link must be slow, but must not fail.

Steps, with no fault: the link of one client is limited to 10 Mbit/s, as over a VPN. In `mount`,
24 threads each write one file of 1 MiB. In `copy`, `quorumfs cp` uploads one file of 24 MiB. The
data needs about 21 s.
Expected: no error. The control limits the link to 100 Mbit/s.
"""

import os

import pytest

from regressions.support.cluster import MIB, run_command, start_call
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case
from regressions.support.routed_cluster import RoutedCluster

HOST, PIECE_COUNT = "host-a", 24


def limit_link(context: Context, cluster: RoutedCluster) -> list[str]:
    """Returns the command prefix that runs a program on HOST."""
    prefix = ["nsenter", f"--net={cluster.namespaces[HOST]}"]
    rate = "100mbit" if context.is_control else "10mbit"
    run_command(
        *prefix,
        "tc",
        "qdisc",
        "replace",
        "dev",
        "eth0",
        "root",
        "tbf",
        "rate",
        rate,
        "burst",
        "32kb",
        "latency",
        "50ms",
    )
    return prefix


def check_mount_writes(context: Context) -> str:
    cluster = RoutedCluster(context).start_cluster()
    mount = cluster.mount_node(HOST, "master-1")
    limit_link(context, cluster)
    calls = [
        start_call((mount / f"file-{index}").write_bytes, os.urandom(MIB))
        for index in range(PIECE_COUNT)
    ]
    errors = [call.result() for call in calls if call.result() != MIB]
    return check_behavior(
        not errors, f"{len(errors)} of {PIECE_COUNT} writes failed: {sorted(set(errors))}"
    )


def check_copy(context: Context) -> str:
    cluster = RoutedCluster(context).start_cluster()
    cluster.create_host(HOST)
    (source := context.directory / "asset").write_bytes(os.urandom(PIECE_COUNT * MIB))
    result = run_command(
        *limit_link(context, cluster),
        BINARY,
        "cp",
        "--config",
        cluster.config_path,
        source,
        "quorumfs:/asset",
        check=False,
        timeout=140,
    )
    return check_behavior(result.status == 0, f"cp ended with {result}")


@pytest.mark.parametrize(
    "case",
    [Case("mount", check_mount_writes, timeout=170), Case("copy", check_copy, timeout=170)],
    ids=str,
)
def test_slow_link_write_errors(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
