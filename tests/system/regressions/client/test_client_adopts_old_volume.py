"""A new client that prefers a slave of the previous volume must not show that volume.

Steps:
1. Write /file. Reinstall all masters with empty disks and bootstrap tokens while the slave keeps
   running.
2. Write another /file into the new volume, and wait 20 s.
3. Read /file with `cp --node slave-1`, and through a new mount of slave-1. The masters are
   paused for the first 0.3 s, so that the slave answers first, as one in the client's own site
   does.
Expected: each read returns the new contents or fails.
journal/identity.md: clients adopt only a volume that a quorum serves.
Control: the slave is restarted after step 1.
"""

import shutil
import time

import pytest

from regressions.support.cluster import MASTERS, pause_processes, start_call, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

NAMES = MASTERS[:3]


def check_new_clients(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, slaves=1)
    cluster.write_file("/file", b"old volume")
    cluster.wait_until_replicated()
    cluster.stop_processes(*NAMES, *["slave-1"] * context.is_control)
    for name in NAMES:
        shutil.rmtree(cluster.get_data_directory(name))
        cluster.simulate_reboot(name)
        (cluster.get_node_directory(name) / "bootstrap-token").write_text("\n".join(NAMES) + "\n")
    cluster.start_processes(*NAMES, *["slave-1"] * context.is_control)
    cluster.write_file("/file", b"new volume")
    time.sleep(20)
    mount_point = cluster.create_mount_point()
    with pause_processes(cluster.get_pids(NAMES)):
        copy = start_call(cluster.read_file, "/file", "--node", "slave-1")
        mount = cluster.start_client("mount", "--node", "slave-1", mount_point)
        time.sleep(0.3)
    mount.wait(30)
    time.sleep(5)
    results = [copy.result(60), try_call((mount_point / "file").read_bytes)]
    return check_behavior(
        b"old volume" not in results, f"cp_shows={results[0]!r} mount_shows={results[1]!r}"
    )


@pytest.mark.parametrize("case", [Case("new_clients", check_new_clients, timeout=170)], ids=str)
def test_client_adopts_old_volume(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
