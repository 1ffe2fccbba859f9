"""A running majority must serve reads and deletions after a restart of a master with a small disk.

Steps:
1. Start three masters. master-3 has a disk of 64 MiB.
2. Copy 90 MiB into the cluster. master-3 stops storing file data at its reserve, as documented.
3. Kill master-1, and read a file to show that the other two serve.
4. Stop master-3 with SIGTERM and start it. Its disk and its runtime directory are unchanged.
5. Read a file and delete the directory, retrying for 20 s.

Expected: both succeed. With --control, step 4 is left out.
"""

import os
import signal
import time

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MIB, Cluster, create_directory, poll_until
from regressions.support.disks import move_to_tmpfs
from regressions.support.node_files import get_data_directory
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal

pytestmark = mark_known_bug("restart_of_full_master_stops_reads")

FILE_COUNT = 90
RECOVERY_TIMEOUT = 20


def check_restart(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    cluster.run_control("down")
    move_to_tmpfs(get_data_directory(cluster, "master-3"), 64 * MIB)
    cluster.run_control("up")
    source_directory = create_directory(context.directory / "source")
    for index in range(FILE_COUNT):
        (source_directory / str(index)).write_bytes(os.urandom(MIB))
    cluster.run_client("cp", source_directory, "quorumfs:/files")
    time.sleep(2)
    send_signal(cluster.get_pids(["master-1"]), signal.SIGKILL)
    read_arguments = ["cp", "quorumfs:/files/0", str(context.directory / "copy")]
    cluster.run_client(*read_arguments)
    if not context.is_control:
        cluster.run_control("stop", "master-3")
        cluster.run_control("start", "master-3")

    def try_commands() -> bool:
        return all(
            cluster.run_client(*arguments, check=False, timeout=5).status == 0
            for arguments in (read_arguments, ["rm", "--recursive", "/files"])
        )

    is_serving = poll_until(try_commands, RECOVERY_TIMEOUT)
    summary = cluster.run_client("status", check=False).stdout
    return check_behavior(is_serving, f"is_serving={is_serving} {summary}")


@pytest.mark.parametrize("case", [Case("restart_of_full_master", check_restart)], ids=str)
def test_restart_of_full_master_stops_reads(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
