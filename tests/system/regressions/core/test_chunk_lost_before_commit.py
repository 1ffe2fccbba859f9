"""A write must not commit on a copy that was lost after the last acknowledgement of its chunk.

Steps, with three masters of which master-3 has no room for a chunk:
1. Stall the logs of master-1 and master-3, and start a write of 512 KiB. master-1 and master-2
   store the chunk, and the entry cannot commit.
2. Kill master-2, roll its directory `chunks` back, and start it without room for the chunk.
3. End the stall. When the write returns, kill master-1, and free the other disks.
Expected: the write has failed, or its data is readable. Control: step 2 keeps `chunks`.
"""

import os
import shutil
import time
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, MIB, run_command, start_call, wait_until
from regressions.support.disks import (
    FaultyDisks,
    erase_directory,
    fill_filesystem,
    move_to_tmpfs,
    separate_log_directory,
)
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("1.28")

NAMES = MASTERS[:3]


def take_space(directory: Path) -> None:
    fill_filesystem(path := directory / "filler")
    os.truncate(path, path.stat().st_size - MIB // 4)


def check_lost_copy(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, "--checkpoint-interval", "1min")
    cluster.stop_processes(*NAMES)
    log_directories = [separate_log_directory(cluster, name) for name in ("master-1", "master-3")]
    disks = FaultyDisks(context, log_directories, size=64 * MIB)
    chunk_directories = [cluster.get_data_directory(name) / "chunks" for name in NAMES[1:]]
    for directory in chunk_directories:
        directory.mkdir(exist_ok=True)
        move_to_tmpfs(directory, 16 * MIB)
    take_space(chunk_directories[1])
    cluster.start_processes(*NAMES)
    cluster.wait_until_healthy()
    descriptor = os.open(cluster.mount_node("master-1") / "file", os.O_WRONLY | os.O_CREAT)
    os.pwrite(descriptor, b"x", 0)
    saved_directory = shutil.copytree(chunk_directories[0], context.directory / "saved")
    data = os.urandom(MIB // 2)

    for directory in log_directories:
        disks.set_fault(directory, delay=60)
    write = start_call(os.pwrite, descriptor, data, 0)
    wait_until(
        lambda: any(
            path.stat().st_blocks * 512 > len(data)
            for path in chunk_directories[0].glob("*.segment")
        ),
        "master-2 has stored the chunk",
    )
    time.sleep(0.3)
    cluster.kill_processes("master-2")
    if not context.is_control:
        erase_directory(chunk_directories[0])
        run_command("cp", "-aT", saved_directory, chunk_directories[0])
        take_space(chunk_directories[0])
    cluster.start_processes("master-2")
    for directory in log_directories:
        disks.set_fault(directory)
    result = write.result(30)
    cluster.kill_processes("master-1")
    if result != len(data):
        return f"the write failed: result={result}"

    for directory in chunk_directories:
        (directory / "filler").unlink(missing_ok=True)
    contents = cluster.read_file("/file")
    return check_behavior(contents == data, f"error={isinstance(contents, str) and contents}")


@pytest.mark.parametrize("case", [Case("lost_copy", check_lost_copy, timeout=120)], ids=str)
def test_chunk_lost_before_commit(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
