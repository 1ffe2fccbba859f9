"""A short pause of a mount discards its mapped store in a page that no other host has written.

Steps: mount A stores 4 bytes at offset 32,768. While its daemon is paused, mount B writes 300
times, at the offsets 0 and 60,000 in turn. A continues and calls msync.

Expected: msync succeeds, and the file has the store.
With --control, the daemon is not paused.
"""

import mmap
import multiprocessing
import os
import time
from multiprocessing.connection import Connection
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, find_serving_daemon, pause_processes, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

OFFSET = 32768


def hold_store(path: Path, connection: Connection) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[OFFSET : OFFSET + 4] = b"BUSY"
    connection.send(None)
    connection.recv()
    connection.send(try_call(mapping.flush))


def check_store(context: Context) -> str:
    cluster = Cluster(context).start_nodes()
    first, second = cluster.mount_node("master-1"), cluster.mount_node("master-2")
    (second / "data").write_bytes(b"idle" * 16384)
    pids = [] if context.is_control else [find_serving_daemon(context, first)]
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=hold_store, args=(first / "data", child_connection)).start()
    connection.recv()
    descriptor = os.open(second / "data", os.O_RDWR)
    with pause_processes(pids):
        for index in range(300):
            os.pwrite(descriptor, b"%04d" % index, index % 2 * 60000)
    time.sleep(0.5)
    connection.send(None)
    msync_error = connection.recv()
    contents = os.pread(descriptor, 4, OFFSET)
    return check_behavior(
        msync_error is None and contents == b"BUSY", f"{msync_error=} {contents=}"
    )


@pytest.mark.parametrize("case", [Case("joined_ranges", check_store)], ids=str)
def test_joined_ranges_discard_store(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
