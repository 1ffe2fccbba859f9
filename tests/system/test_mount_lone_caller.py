"""A thread that makes most requests, whose replies the daemon writes from that thread's core."""

import os
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster, wait_until

# It takes the core from the daemon's thread at any point of a reply.
BURSTING_PROGRAM = """
import time
while True:
    end_time = time.monotonic() + 0.003
    while time.monotonic() < end_time:
        pass
    time.sleep(0.003)
"""


def read_run_nanoseconds(pid: int) -> int:
    """Returns the CPU time of all threads of the process."""
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths)


def test_caller_on_a_contended_core_gets_each_reply_and_the_polling_ends(cluster: Cluster) -> None:
    data = os.urandom(4096)
    (cluster.mount_node("master-1").path / "file").write_bytes(data)
    mount = cluster.mount_node("cache-1")
    wait_until((mount.path / "file").exists, "the lagging mount shows the file")
    allowed_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(allowed_cores)})
    competitor = subprocess.Popen([sys.executable, "-c", BURSTING_PROGRAM])
    try:
        with (mount.path / "file").open("rb") as file:
            for index in range(20_000):
                offset = index % len(data)
                assert os.pread(file.fileno(), 16, offset) == data[offset : offset + 16]
    finally:
        os.sched_setaffinity(0, allowed_cores)
        competitor.kill()
        competitor.wait()

    def is_daemon_idle() -> bool:
        initial_nanoseconds = read_run_nanoseconds(mount.daemon.pid)
        time.sleep(0.5)
        return read_run_nanoseconds(mount.daemon.pid) - initial_nanoseconds < 5_000_000

    wait_until(is_daemon_idle, "the daemon uses less than 1% of a core")


def test_block_size_follows_the_size_of_a_file_that_is_not_empty(cluster: Cluster) -> None:
    path = cluster.mount_node("master-1").path / "file"
    path.touch()
    for size_kib, expected_kib in [(0, 1024), (1, 128), (200, 256), (5000, 1024)]:
        os.truncate(path, size_kib * 1024)
        assert path.stat().st_blksize == expected_kib * 1024
