"""Small writes that a master acknowledges while it repairs its tree must survive the loss of one
other disk.

Steps, with three masters:
1. Create a tree of about 130 MiB, so that copying it takes a measurable time. Flip one bit in a
   page of master-3.
2. Stop master-2, and write more than the log retains for it.
3. Four threads append blocks of 30,000 bytes. master-1 and master-3 acknowledge each one.
4. `quorumfs scrub --node master-3` finds the page, and master-3 copies the tree.
5. As soon as master-3 has logged the end of that copy, kill master-1 and erase its data
   directory.
6. Start master-2 and master-1, and read every block whose write returned.

Expected: every such block is readable, since only one of three disks was lost.
With --control, no bit is flipped, and master-1 is killed during the scrub.
"""

import os
import random
import shutil
import signal
import threading
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MIB, Cluster, poll_until, run_command, try_call, wait_until
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal
from regressions.support.node_files import (
    find_offsets,
    flip_bit,
    get_data_directory,
    repeat_contents,
)
from regressions.support.nodes import read_node_log

BLOCK_SIZE = 30000
WRITER_COUNT = 4
MAX_BLOCK_COUNT = 2000
MARKER = b"a record in the damaged page"


def make_block(writer_index: int, block_index: int) -> bytes:
    return random.Random(writer_index * MAX_BLOCK_COUNT + block_index).randbytes(BLOCK_SIZE)


def write_blocks(
    path: Path, writer_index: int, block_counts: list[int], stop_event: threading.Event
) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    for block_index in range(MAX_BLOCK_COUNT):
        if (
            stop_event.wait(0.002)
            or try_call(os.write, descriptor, make_block(writer_index, block_index)) != BLOCK_SIZE
        ):
            return
        block_counts[writer_index] += 1


def populate_volume(mount_point: Path) -> None:
    for file_index in range(200):
        (mount_point / f"small-{file_index}").write_bytes(
            (MARKER if file_index == 100 else b"").ljust(500, b"x")
        )
    (mount_point / "inline").write_bytes(os.urandom(1024))
    os.truncate(mount_point / "inline", 2048)
    repeat_contents(mount_point / "inline", 256 * MIB)


def count_lost_chunks(cluster: Cluster) -> int:
    return int(
        max(node.get("metrics", {}).get("lost_chunks", 0) for node in cluster.get_nodes().values())
    )


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, log_size="64MiB")
    mount_point = cluster.mount_node("master-1")
    populate_volume(mount_point)
    cluster.wait_until_replicated()
    cluster.run_control("stop", "master-3")
    pages_path = get_data_directory(cluster, "master-3") / "tree" / "pages"
    for offset in [] if context.is_control else find_offsets(pages_path, MARKER):
        flip_bit(pages_path, offset)
    cluster.run_control("start", "master-3")
    cluster.wait_until_replicated()
    cluster.run_control("stop", "master-2")
    with open(mount_point / "filler", "wb", buffering=0) as file:
        for _ in range(1400):
            file.write(os.urandom(BLOCK_SIZE))

    victim_pids = cluster.get_pids(["master-1"])
    block_counts, stop_event = [0] * WRITER_COUNT, threading.Event()
    for index in range(WRITER_COUNT):
        threading.Thread(
            target=write_blocks,
            args=(mount_point / f"data-{index}", index, block_counts, stop_event),
            daemon=True,
        ).start()
    resync_count = read_node_log(cluster, "master-3").count("resynced:")
    cluster.start_client("scrub", "--node", "master-3")
    deadline = time.monotonic() + (2 if context.is_control else 20)
    while (
        read_node_log(cluster, "master-3").count("resynced:") == resync_count
        and time.monotonic() < deadline
    ):
        time.sleep(0.0005)
    acknowledged_counts = list(block_counts)
    send_signal(victim_pids, signal.SIGKILL)
    stop_event.set()
    wait_until(lambda: cluster.get_pids(["master-1"]) == [None], "master-1 has exited")
    shutil.rmtree(get_data_directory(cluster, "master-1"))
    for node in ("master-2", "master-1"):
        cluster.run_control("start", node)
    poll_until(lambda: all(node["state"] == "serving" for node in cluster.get_nodes().values()), 40)

    run_command("umount", "-l", mount_point)
    mount_point = cluster.mount_node("master-2")
    for index, block_count in enumerate(acknowledged_counts):
        descriptor = os.open(mount_point / f"data-{index}", os.O_RDONLY)
        for block_index in range(block_count):
            result = try_call(os.pread, descriptor, BLOCK_SIZE, block_index * BLOCK_SIZE)
            if result != make_block(index, block_index):
                print(cluster.run_client("status", check=False).stdout)
                check_behavior(
                    False,
                    f"acknowledged block {block_index} of {block_count} in data-{index} reads as "
                    f"{result[:8]!r}; lost_chunks={count_lost_chunks(cluster)}",
                )
    return f"all {sum(acknowledged_counts)} acknowledged blocks are readable"


@pytest.mark.parametrize(
    "case", [Case("damaged_master_drops_acknowledged_data", run_scenario, 170)], ids=str
)
def test_damaged_master_drops_acknowledged_data(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
