"""States in which the data is intact, and the cluster needs an operator or fails calls for a time.

The docstring of each case has its steps, and what its control omits.
"""

import os
import shutil
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, MIB, try_call
from regressions.support.disks import erase_directory, fill_filesystem, move_to_tmpfs
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker
from regressions.support.runner import Case, Context, check_behavior, run_case

NAMES = MASTERS[:3]
RECOVERY_TIMEOUT = 10


def start_cluster(context: Context, master_count: int, *options: str) -> OperatedCluster:
    return OperatedCluster(context).start_nodes(
        "--masters", master_count, "--client-timeout", "5s", *options, log_size="4MiB"
    )


def move_to_small_disk(cluster: OperatedCluster, name: str) -> Path:
    cluster.stop_processes(name)
    move_to_tmpfs(directory := cluster.get_data_directory(name), 192 * MIB)
    cluster.start_processes(name)
    cluster.wait_until_healthy()
    return directory


def check_writable(cluster: OperatedCluster) -> str:
    is_writable = cluster.poll_until_writable(RECOVERY_TIMEOUT)
    return check_behavior(is_writable, cluster.get_status_summary()[:400])


def check_damaged_recent_entries(context: Context) -> str:
    """Two masters of three crash with one damaged entry each, after their checkpoints. The third
    holds both. The control damages one master."""
    cluster = start_cluster(context, 3, "--checkpoint-interval", "1min")
    contents = [os.urandom(64) for _ in NAMES]
    for index, data in enumerate(contents):
        cluster.write_file(f"/{index}", data)
    cluster.wait_until_replicated()
    cluster.kill_processes(*NAMES)
    for name, data in zip(NAMES[: 1 if context.is_control else 2], contents):
        flip_bit_in_marker(cluster.get_data_directory(name) / "log/entries", data)
    cluster.start_processes(*NAMES)
    return check_writable(cluster)


def check_power_cut_with_full_disk(context: Context) -> str:
    """All masters reboot while one has a full disk and is behind the log. The control frees that
    disk first."""
    cluster = start_cluster(context, 3)
    directory = move_to_small_disk(cluster, "master-3")
    fill_filesystem(directory / "filler")
    with open(cluster.mount_node() / "file", "wb", buffering=0) as file:
        while file.tell() < 30 * MIB:
            file.write(os.urandom(30_000))
    if context.is_control:
        (directory / "filler").unlink()
    cluster.kill_processes(*NAMES)
    for name in NAMES:
        cluster.simulate_reboot(name)
    cluster.start_processes(*NAMES)
    return check_writable(cluster)


def check_full_disk_in_bare_majority(context: Context) -> str:
    """One disk of three is full, and then another master stops. A large write must succeed or get
    ENOSPC. The control stops no master."""
    cluster = start_cluster(context, 3)
    directory = move_to_small_disk(cluster, "master-2")
    descriptor = os.open(cluster.mount_node() / "file", os.O_WRONLY | os.O_CREAT)
    (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - 4 * MIB))
    time.sleep(3)
    if not context.is_control:
        cluster.stop_processes("master-3")
    result = try_call(os.write, descriptor, os.urandom(MIB // 2))
    return check_behavior(result in (MIB // 2, "ENOSPC"), f"write={result}")


def check_lost_disk_of_two_masters(context: Context) -> str:
    """One of two masters loses its disk, and the other holds every commit. The control has three
    masters."""
    cluster = start_cluster(context, 3 if context.is_control else 2)
    cluster.write_file("/file", b"data")
    cluster.stop_processes("master-2")
    erase_directory(cluster.get_data_directory("master-2"))
    cluster.start_processes("master-2")
    return check_writable(cluster)


CASES = {
    "3.5": Case("damaged_recent_entries", check_damaged_recent_entries),
    "3.24": Case("power_cut_with_full_disk", check_power_cut_with_full_disk),
    "3.22": Case("full_disk_in_bare_majority", check_full_disk_in_bare_majority),
    "3.25": Case("lost_disk_of_two_masters", check_lost_disk_of_two_masters),
}


@pytest.mark.parametrize(
    "case",
    [pytest.param(case, marks=mark_known_bug(bug_id)) for bug_id, case in CASES.items()],
    ids=str,
)
def test_unrecoverable_states(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
