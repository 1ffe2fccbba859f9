"""A write must not commit on the acknowledgement of a master that has lost that chunk since.

Steps, with five masters of which master-4 and master-5 are down:
1. Pause master-3, and start a write of 512 KiB through master-1. master-1 and master-2 store the
   chunk.
2. Kill master-2, roll its directory `chunks` back to a copy from before the write, and start it,
   without a reboot.
3. Resume master-3. As soon as the write returns, kill master-1 and master-3, and start master-4
   and master-5.
Expected: the write has failed, or its data is readable, because only a minority has crashed.
Control: `chunks` is not rolled back.
"""

import os
import shutil
import signal
import time

import pytest

from regressions.support.cluster import pause_processes, run_command, start_call, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal
from regressions.support.operated_cluster import OperatedCluster


def check_forgotten_copy(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes()
    cluster.wait_until_healthy()
    descriptor = os.open(cluster.mount_node("master-1") / "file", os.O_WRONLY | os.O_CREAT)
    cluster.wait_until_replicated()
    cluster.stop_processes("master-4", "master-5")
    os.pwrite(descriptor, b"x", 0)
    chunk_directory, saved_directory = (
        cluster.get_data_directory("master-2") / "chunks",
        context.directory / "saved",
    )
    run_command("cp", "-a", chunk_directory, saved_directory)
    pids = cluster.get_pids(["master-1", "master-3"])
    data = os.urandom(512 * 1024)

    with pause_processes(pids[1:]):
        write = start_call(os.pwrite, descriptor, data, 0)
        wait_until(
            lambda: any(
                path.stat().st_blocks * 512 > len(data)
                for path in chunk_directory.glob("*.segment")
            ),
            "master-2 has stored the chunk",
        )
        time.sleep(0.05)
        cluster.kill_processes("master-2")
        if not context.is_control:
            shutil.rmtree(chunk_directory)
            saved_directory.rename(chunk_directory)
        cluster.start_processes("master-2")
        time.sleep(0.2)
    result = write.result(30)
    send_signal(pids, signal.SIGKILL)
    if result != len(data):
        return f"the write failed: result={result}"

    cluster.start_processes("master-4", "master-5")
    cluster.poll_until_writable(15)
    contents = cluster.read_file("/file")
    return check_behavior(
        contents == data,
        f"error={isinstance(contents, str) and contents} "
        f"status={cluster.get_status_summary()[:600]!r}",
    )


@pytest.mark.parametrize(
    "case", [Case("forgotten_copy", check_forgotten_copy, timeout=120)], ids=str
)
def test_forgotten_chunk_copy(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
