"""Transfers that saturate a 10 Mbit/s link must be slow, but must not fail.

Cases, with no fault:
- `fetch`: a client on that link fetches one file of 24 MiB with `quorumfs cp`.
- `mount`: 24 threads of a mount on that link each read one file of 1 MiB.
- `cache`: the cache has that link to the masters, and a client on the cache's host fetches the
  file of 24 MiB.
- `small_files`: a client on that link uploads 400 files of 60 KiB, which use the control
  connection.

The data needs about 21 s. Expected: no error. The control limits the link to 200 Mbit/s.
"""

import os
import time
from functools import partial
from pathlib import Path

import pytest

from regressions.support.links import THREE_MASTERS, get_host_prefix, limit_link
from regressions.support.routed_cluster import RoutedCluster
from regressions.support.cluster import MIB, create_directory, run_command, start_call
from regressions.support.runner import BINARY, Case, Context, check_behavior, run_case

PIECE_COUNT = 24


def get_rate(context: Context) -> str:
    return "200mbit" if context.is_control else "10mbit"


def check_copy(context: Context, cluster: RoutedCluster, host: str, *arguments: str | Path) -> str:
    limit_link(cluster, host, get_rate(context))
    start_time = time.monotonic()
    result = run_command(
        *get_host_prefix(cluster, host),
        BINARY,
        "cp",
        "--config",
        cluster.config_path,
        *arguments,
        check=False,
        timeout=70,
    )
    return check_behavior(
        result.status == 0, f"cp ended after {time.monotonic() - start_time:.0f} s with {result}"
    )


def check_fetch(host: str, node: str, context: Context) -> str:
    cluster = RoutedCluster(context, ["cache-1"], THREE_MASTERS).start_cluster()
    cluster.create_host("client")
    (source := context.directory / "asset").write_bytes(os.urandom(PIECE_COUNT * MIB))
    cluster.run_client("cp", source, "quorumfs:/asset")
    time.sleep(0.5)
    return check_copy(
        context, cluster, host, "--node", node, "quorumfs:/asset", context.directory / "copy"
    )


def check_small_files(context: Context) -> str:
    cluster = RoutedCluster(context, masters=THREE_MASTERS).start_cluster()
    cluster.create_host("client")
    source = create_directory(context.directory / "source")
    for index in range(400):
        (source / str(index)).write_bytes(os.urandom(60 * 1024))
    return check_copy(context, cluster, "client", source, "quorumfs:/copy")


def check_mount_reads(context: Context) -> str:
    cluster = RoutedCluster(context, masters=THREE_MASTERS).start_cluster()
    source = create_directory(context.directory / "source")
    for index in range(PIECE_COUNT):
        (source / str(index)).write_bytes(os.urandom(MIB))
    cluster.run_client("cp", source, "quorumfs:/assets")
    mount = cluster.mount_node("client", "master-1")
    limit_link(cluster, "client", get_rate(context))
    calls = [start_call((mount / "assets" / str(index)).read_bytes) for index in range(PIECE_COUNT)]
    errors = [call.result() for call in calls if isinstance(call.result(), str)]
    return check_behavior(
        not errors, f"{len(errors)} of {PIECE_COUNT} reads failed: {sorted(set(errors))}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case("fetch", partial(check_fetch, "client", "master-1")),
        Case("mount", check_mount_reads),
        Case("cache", partial(check_fetch, "cache-1", "cache-1")),
        Case("small_files", check_small_files),
    ],
    ids=str,
)
def test_slow_link_read_errors(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
