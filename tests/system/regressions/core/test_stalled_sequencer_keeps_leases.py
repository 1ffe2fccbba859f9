"""Leases and locks of a dead mount must expire while the sequencer's disk is full.

Steps:
1. Start three masters with the default `log_size`, each on its own tmpfs, and two mounts.
2. Fill the sequencer's filesystem from another program, and write until that master stops
   applying transactions.
3. Through one mount, read /data and lock /lock. Then stop that mount's processes.
4. After 20 s, write /data and lock /lock through the other mount.

Expected: the write and the lock succeed, because a lease ends after about 1 s and a session
after 15 s. The control fills the filesystem of another master.
"""

import fcntl
import os
import time

import pytest

from regressions.support.cluster import (
    MIB,
    Cluster,
    list_mount_processes,
    pause_processes,
    run_command,
    try_call,
)
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.nodes import (
    get_node_directory,
    start_nodes,
    stop_nodes,
    wait_until_healthy,
)

MASTERS = ["master-1", "master-2", "master-3"]


def move_to_tmpfs(cluster: Cluster, name: str) -> None:
    data_directory = get_node_directory(cluster, name) / "data"
    old_directory = data_directory.rename(data_directory.with_name("old"))
    data_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=448m", "tmpfs", data_directory)
    run_command("cp", "-aT", old_directory, data_directory)


def find_sequencer(cluster: Cluster) -> str | None:
    return next(
        (name for name, node in cluster.get_nodes().items() if node.get("is_sequencer")), None
    )


def check_expiry(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", len(MASTERS), log_size="256MiB")
    stop_nodes(cluster, *MASTERS)
    for name in MASTERS:
        move_to_tmpfs(cluster, name)
    start_nodes(cluster, *MASTERS)
    wait_until_healthy(cluster)
    time.sleep(1)
    sequencer = find_sequencer(cluster)
    assert sequencer
    others = [name for name in MASTERS if name != sequencer]
    full_master = others[-1] if context.is_control else sequencer
    writer, holder = cluster.mount_node(others[0]), cluster.mount_node(others[1])
    for name in ("data", "lock"):
        (writer / name).write_bytes(b"old")

    with open(
        get_node_directory(cluster, full_master) / "data/filler", "wb", buffering=0
    ) as filler:
        while try_call(filler.write, bytes(MIB)) != "ENOSPC":
            pass
    deadline = time.monotonic() + 40
    with open(writer / "load", "wb", buffering=0) as load:
        while time.monotonic() < deadline and load.tell() < 120 * MIB:
            for _ in range(100):
                load.write(os.urandom(30_000))
            nodes = cluster.get_nodes()
            if nodes[others[0]]["applied_txid"] - nodes[full_master]["applied_txid"] > 200:
                break

    descriptors = [os.open(holder / name, os.O_RDWR) for name in ("data", "lock")]
    os.read(descriptors[0], 3)
    fcntl.flock(descriptors[1], fcntl.LOCK_EX)
    with pause_processes(list_mount_processes(context, holder)):
        time.sleep(20)
        write_result = try_call((writer / "data").write_bytes, b"new")
        lock_result = try_call(
            fcntl.flock, os.open(writer / "lock", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB
        )
    return check_behavior(
        write_result == 3 and lock_result is None,
        f"write={write_result} lock={lock_result} "
        f"full_master={full_master} sequencer={find_sequencer(cluster)} "
        f"txids={[node['applied_txid'] for node in cluster.get_nodes().values()]}",
    )


@pytest.mark.parametrize(
    "case", [Case("stalled_sequencer_keeps_leases", check_expiry, timeout=170)], ids=str
)
def test_stalled_sequencer_keeps_leases(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
