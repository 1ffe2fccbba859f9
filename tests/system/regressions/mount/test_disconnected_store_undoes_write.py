"""A store from before a short disconnection corrupts another host's later, acknowledged write.

Steps: a file holds "idle". Mount A maps it and stores "BUSY" without msync. A is then cut off, or
its daemon is paused, while mount B writes over those bytes with pwrite and fsync. That takes about
1 s. A returns, and never touches the mapping again. 3 s later, B reads the file.
- partition, pause, lagging: B writes "done". In the last, A is a writable lagging mount.
- same_value, lagging_same_value: B writes "idle".
- leased_directory: B writes "idle", and A has opened the file under a lease of its directory.
- expired_session: B writes "idle", and A stays cut off until its session has expired.
Expected: the file holds what B has written. A's msync may fail.
With --control, A is neither cut off nor paused.
"""

import functools
import mmap
import multiprocessing
import os
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MASTERS, try_call
from regressions.support.routed_cluster import RoutedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal

pytestmark = mark_known_bug("disconnected_store_undoes_write", "expired_session")

SESSION_EXPIRY_SECONDS = 17


def hold_store(path: Path, connection: Connection) -> None:
    """Runs in its own process, since a subprocess's close would write the page back."""
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 4)
    mapping[:] = b"BUSY"
    connection.send(None)
    connection.recv()
    connection.send(try_call(mapping.flush))


def check_later_write(context: Context, case_name: str) -> str:
    cluster = RoutedCluster(context, ["cache-1"], MASTERS[:3]).start_cluster()
    second_path = cluster.mount_node("second", "master-2") / "directory/data"
    second_path.parent.mkdir()
    second_path.write_bytes(b"idle")
    options = ("cache-1", "--writable") if "lagging" in case_name else ("master-1",)
    first_path = cluster.mount_node("first", *options) / "directory/data"
    cluster.run_client("wait", first_path.parents[1])
    if case_name == "leased_directory":
        for _ in range(300):
            os.listdir(first_path.parent)
            first_path.stat()
            time.sleep(0.02)
    daemon_pid = cluster.find_mount_process("first")
    assert daemon_pid is not None
    connection, child_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=hold_store, args=(first_path, child_connection)).start()
    connection.recv()
    if not context.is_control:
        if case_name == "pause":
            send_signal([daemon_pid], signal.SIGSTOP)
        else:
            cluster.drop_packets(cluster.list_crossing_pairs(["first"]))
    expected = b"done" if case_name in ("partition", "pause", "lagging") else b"idle"
    descriptor = os.open(second_path, os.O_WRONLY)
    os.pwrite(descriptor, expected, 0)
    os.fsync(descriptor)
    assert second_path.read_bytes() == expected
    if case_name == "expired_session":
        time.sleep(SESSION_EXPIRY_SECONDS)
    send_signal([daemon_pid], signal.SIGCONT)
    cluster.drop_packets()
    time.sleep(3)
    contents_before_msync = second_path.read_bytes()
    connection.send(None)
    msync_error = connection.recv()
    contents = second_path.read_bytes()
    return check_behavior(
        contents == expected, f"{contents_before_msync=} {contents=} {expected=} {msync_error=}"
    )


@pytest.mark.parametrize(
    "case",
    [
        Case(name, functools.partial(check_later_write, case_name=name))
        for name in (
            "partition",
            "pause",
            "lagging",
            "same_value",
            "lagging_same_value",
            "leased_directory",
            "expired_session",
        )
    ],
    ids=str,
)
def test_disconnected_store_undoes_write(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
