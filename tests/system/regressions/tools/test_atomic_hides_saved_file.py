"""`sync --atomic` publishes a tree that lacks an excluded file which has existed at every instant.

Steps: /project/state is excluded and holds 3,000 other files. A program saves state/counter every
20 ms by a write to a temporary name and a rename. The test stops each publish at its exchange.

Expected: the published tree has state/counter.
With --control, the program rewrites the file in place.
"""

import os
import threading

import pytest

from harness import mark_known_bug
from regressions.support.cluster import start_call, try_call
from regressions.support.copying import pause_when, start_cluster, write_bulk_files, write_files
from regressions.support.runner import Case, Context, check_behavior, run_case

ROUND_COUNT = 4


def check_saved_file(context: Context) -> str:
    cluster = start_cluster(context)
    project = cluster.mount_node() / "project"
    source = write_files(context.directory / "out", {"game.exe": "game"})
    write_bulk_files(context.directory / "state", 3000)
    cluster.run_client("sync", context.directory / "state", "quorumfs:/project/state")
    counter = write_files(project / "state", {"counter": "0"}) / "counter"
    temporary = counter if context.is_control else counter.with_name("temporary")

    def save_counter(old_inode: int, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.02) and project.stat().st_ino == old_inode:
            try_call(temporary.write_text, "1")
            try_call(os.rename, temporary, counter)

    results = []
    for _ in range(ROUND_COUNT):
        old_inode, stop_event = project.stat().st_ino, threading.Event()
        writer = start_call(save_counter, old_inode, stop_event)
        publish = cluster.start_client(
            "sync", "--atomic", "--delete", "--exclude=state/", source, "quorumfs:/project"
        )
        with pause_when(publish, lambda: project.stat().st_ino != old_inode):
            stop_event.set()
            writer.result()
            has_counter = counter.exists()
        results.append((has_counter, publish.wait(60)))
    return check_behavior(
        all(has_counter for has_counter, _ in results), f"(has_counter, status)={results}"
    )


@mark_known_bug("atomic_hides_saved_file")
@pytest.mark.parametrize("case", [Case("saved_file", check_saved_file)], ids=str)
def test_atomic_hides_saved_file(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
