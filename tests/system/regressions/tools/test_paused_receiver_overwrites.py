"""A `backup receive` that has lost its lock must not change the restored tree any more.

Steps:
1. Send a full stream and an incremental one, which rewrites /database.
2. Receive the full stream from a pipe, and pause that process (SIGSTOP) after a part of it.
3. Repeat the receive, as the runbook says. It gets the lock after 15 s, and succeeds. Receive
   the incremental stream.
4. A user writes and fsyncs the last block of the restored file.
5. The first process continues (SIGCONT).
Expected: the restored file keeps the contents of the incremental stream and the user's write.
Control: the first process gets SIGKILL instead of SIGCONT.
"""

import os
import signal
import subprocess
import time

import pytest

from regressions.support.cluster import MIB, try_call, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

BLOCK_COUNT = 80  # The receiver applies batches of 64 MiB.
FIRST_PART_SIZE = 70 * MIB


def check_paused_receiver(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3)
    streams = [context.directory / "1.backup", context.directory / "2.backup"]
    mount_point = cluster.mount_node()
    for index, stream in enumerate(streams, 1):
        (mount_point / "database").write_bytes(str(index).encode() * BLOCK_COUNT * MIB)
        cluster.run_client("snapshot", "create", f"backup-{index}")
        cluster.run_client(
            "backup",
            "send",
            f"backup-{index}",
            "--file",
            stream,
            *["--base", "backup-1"] * (index - 1),
        )
    path = mount_point / "restored/database"

    stream_contents = streams[0].read_bytes()
    receiver = subprocess.Popen(
        [cluster.binary, "backup", "receive", "/restored", "--name", "restored-1"],
        env=cluster.get_client_environment(),
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    assert receiver.stdin
    receiver.stdin.write(stream_contents[:FIRST_PART_SIZE])
    receiver.stdin.flush()
    wait_until(
        lambda: try_call(os.path.getsize, path) not in ("ENOENT", 0), "the first batch is applied"
    )
    time.sleep(1)
    receiver.send_signal(signal.SIGSTOP)

    for index, stream in enumerate(streams, 1):
        cluster.run_client(
            "backup", "receive", "/restored", "--name", f"restored-{index}", "--file", stream
        )
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), b"u" * MIB, (BLOCK_COUNT - 1) * MIB)
        os.fsync(file.fileno())

    receiver.send_signal(signal.SIGKILL if context.is_control else signal.SIGCONT)
    _, stderr = receiver.communicate(stream_contents[FIRST_PART_SIZE:], timeout=60)
    blocks = path.read_bytes()[::MIB]
    return check_behavior(
        blocks == b"2" * (BLOCK_COUNT - 1) + b"u",
        f"reverted_block_count={blocks.count(b'1')} has_user_write={blocks.endswith(b'u')} "
        f"receiver_status={receiver.returncode} stderr={stderr.decode()[-150:]!r}",
    )


@pytest.mark.parametrize(
    "case", [Case("paused_receiver", check_paused_receiver, timeout=150)], ids=str
)
def test_paused_receiver_overwrites(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
