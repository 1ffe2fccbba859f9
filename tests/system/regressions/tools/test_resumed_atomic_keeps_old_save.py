"""A killed and repeated `sync --atomic` leaves an earlier version of a file saved by rename.

Steps: /project/state is excluded. A program saves state/counter every 10 ms by a write to a
temporary name and a rename, until the exchange. The publish then gets SIGKILL, and is repeated.

Expected: the repeated publish succeeds, and state/counter has the last saved value.
With --control, the first publish is not killed.
"""

import os
import threading
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import start_call
from regressions.support.copying import pause_when, start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("resumed_atomic_keeps_old_save")

ROUND_COUNT = 6


def save_counter(project: Path, old_inode: int, stop_event: threading.Event) -> int:
    directory = os.open(project / "state", os.O_RDONLY)
    value = 0
    while not stop_event.wait(0.01) and project.stat().st_ino == old_inode:
        value += 1
        descriptor = os.open("temporary", os.O_CREAT | os.O_WRONLY, dir_fd=directory)
        os.write(descriptor, b"%d" % value)
        os.close(descriptor)
        os.rename("temporary", "counter", src_dir_fd=directory, dst_dir_fd=directory)
    os.close(directory)
    return value


def check_saved_file(context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    source = write_files(context.directory / "out", {"game.exe": "game"})
    write_bulk_files(context.directory / "state", 1000)
    results = []
    for index in range(ROUND_COUNT):
        project, destination = mount / f"project-{index}", f"quorumfs:/project-{index}"
        cluster.run_client("sync", context.directory / "state", f"{destination}/state")
        counter = write_files(project / "state", {"counter": "0"}) / "counter"
        old_inode, stop_event = project.stat().st_ino, threading.Event()
        writer = start_call(save_counter, project, old_inode, stop_event)
        arguments = ["sync", "--atomic", "--delete", "--exclude=state/", source, destination]
        publish = cluster.start_client(*arguments)
        with pause_when(publish, lambda: project.stat().st_ino != old_inode):
            stop_event.set()
            expected = writer.result()
            if not context.is_control:
                publish.kill()
        publish.wait(30)
        status = cluster.start_client(*arguments).wait(30)
        results.append((status, int(counter.read_text()), expected))
    return check_behavior(
        all(status == 0 and actual == expected for status, actual, expected in results),
        f"(status, actual, expected)={results}",
    )


@pytest.mark.parametrize("case", [Case("saved_file", check_saved_file)], ids=str)
def test_resumed_atomic_keeps_old_save(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
