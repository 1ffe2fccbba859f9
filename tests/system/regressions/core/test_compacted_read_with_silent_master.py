"""Reading an unchanged file must succeed promptly while one of five masters is silent, also
after compaction.

Steps:
1. Write 32 chunks of 960 KiB, and restart the cluster, which empties the nodes' memory caches.
2. Overwrite the first 832 KiB of each, so that the sequencer compacts the old chunks a few
   seconds later.
3. At once, another mount opens the file and reads a few blocks near its end, which caches the
   file's extents.
4. Wait 25 s, until the space of the old chunks is released. Pause one master, as if its machine
   had died.
5. Read 256 KiB that the mount has not read yet, twice.

Expected: each read returns the file's bytes within 3 s.
With --control, step 3 comes 8 s later, after the compaction.
"""

import functools
import os
import time
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, pause_processes, run_command, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

CHUNK_COUNT = 32
CHUNK_SIZE = 960 << 10
OVERWRITE_SIZE = 832 << 10
READ_SIZE = 256 << 10
MAX_LATENCY = 3


def write_chunk_prefixes(path: Path, contents: bytearray, size: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for offset in range(0, len(contents), CHUNK_SIZE):
        contents[offset : offset + size] = data = os.urandom(size)
        os.pwrite(descriptor, data, offset)
    os.close(descriptor)


def run_scenario(context: Context, reader_node: str) -> str:
    cluster = Cluster(context).start_nodes(slaves=1, caches=1)
    contents = bytearray(CHUNK_COUNT * CHUNK_SIZE)
    writer_mount = cluster.mount_node("master-1")
    write_chunk_prefixes(writer_mount / "file", contents, CHUNK_SIZE)
    run_command("umount", writer_mount)
    time.sleep(14)  # The segment is sealed after 10 s without a write.
    cluster.run_control("down")
    cluster.run_control("up")
    writer_mount, reader_mount = cluster.mount_node("master-1"), cluster.mount_node(reader_node)

    write_chunk_prefixes(writer_mount / "file", contents, OVERWRITE_SIZE)
    if context.is_control:
        time.sleep(8)
    cluster.run_client("wait", reader_mount)
    descriptor = os.open(reader_mount / "file", os.O_RDONLY)
    for chunk_index in (30, 20, 25, 17, 28, 15):
        os.pread(descriptor, 4096, chunk_index * CHUNK_SIZE)
    time.sleep(25)

    outcomes, offset = [], 4 * CHUNK_SIZE - READ_SIZE
    with pause_processes(cluster.get_pids(["master-5"])):
        time.sleep(2)
        for _ in range(2):
            start_time = time.monotonic()
            result = try_call(os.pread, descriptor, READ_SIZE, offset)
            if isinstance(result, bytes):
                result = "ok" if result == contents[offset : offset + READ_SIZE] else "mismatch"
            outcomes.append((result, round(time.monotonic() - start_time, 2)))
    return check_behavior(
        all(result == "ok" and latency < MAX_LATENCY for result, latency in outcomes),
        f"(result, seconds) of two reads: {outcomes}",
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(run_scenario, reader_node=node), 170)
        for name, node in (("strict", "master-2"), ("slave", "slave-1"), ("cache", "cache-1"))
    ],
    ids=str,
)
def test_compacted_read_with_silent_master(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
