"""The daemon of a lagging mount must exit cleanly when it is unmounted during an outage.

Only a build with AddressSanitizer fails.

Steps, three times: a process opens 20 directories, each 70 levels deep, on a lagging mount. All
nodes are paused. The process repeats fstat, which the mount answers from its cache, and closes
them. The mount is unmounted.
Expected: its daemon exits with status 0.
With --control, the directories are 5 levels deep.
"""

import os
import time

import pytest

from regressions.support.cluster import (
    Cluster,
    create_directory,
    pause_processes,
    try_call,
    wait_until,
)
from regressions.support.runner import LIBC, Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount

ROUND_COUNT = 3
DIRECTORY_COUNT = 20


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 1, "--client-timeout", "3s", slaves=1)
    relative_path = "/".join(["d"] * (5 if context.is_control else 70))
    writer = Mount(cluster)
    for index in range(DIRECTORY_COUNT):
        create_directory(writer.path / str(index) / relative_path)
    cluster.wait_until_replicated()
    node_pids, failures = cluster.get_pids(["master-1", "slave-1"]), []
    for _ in range(ROUND_COUNT):
        mount = Mount(cluster, "--node", "slave-1")
        descriptors = [
            os.open(mount.path / str(index) / relative_path, os.O_RDONLY)
            for index in range(DIRECTORY_COUNT)
        ]
        time.sleep(0.2)
        with pause_processes(node_pids):
            time.sleep(0.02)
            for descriptor in sorted(descriptors * 16):
                if isinstance(try_call(os.fstat, descriptor), str):
                    break
            for descriptor in descriptors:
                os.close(descriptor)
            wait_until(lambda: LIBC.umount2(bytes(mount.path), 0) == 0, "the mount is not busy")
            if status := mount.daemon.wait(30):
                failures.append((status, mount.log_path.read_text().strip()[-50:]))
    return check_behavior(
        not failures, f"{len(failures)} of {ROUND_COUNT} daemons crashed: {set(failures)}"
    )


@pytest.mark.parametrize("case", [Case("unmount", run_scenario)], ids=str)
def test_unmount_double_free(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
