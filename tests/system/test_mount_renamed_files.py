"""The lease on a directory's renamed files never gives an old answer."""

import itertools
import os
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from harness import Cluster, pause_daemon, wait_until
from harness.history.checkers import summarize_history
from harness.history.open_files import Descriptor
from harness.history.operation import load_history
from harness.network import RoutedCluster, get_client_host
from mount_support import count_requests, mount_two_masters, run_during_calls
from renamed_file_support import (
    FILE_CHANGES,
    NAME_CHANGES,
    READS,
    RenamedFileWorker,
    check_flags,
    publish_file,
)

pytestmark = [pytest.mark.needs_root, pytest.mark.slow]

FAULT_DURATION = 2  # More than a lease.


def open_leased_file(cluster: Cluster, remote_path: Path, path: Path) -> Descriptor | None:
    """Replaces the file so often that no lease on its name survives."""
    for _ in range(5):
        publish_file(remote_path)
        file = Descriptor(path, os.O_RDONLY)
        for read_flags in READS.values():
            assert not any(read_flags(file.number).values())
    remote_path.with_name("other").touch()
    remote_path.with_name("other").unlink()
    query_count = count_requests(cluster, "queries_total", lambda: os.pread(file.number, 1, 0))
    return file if query_count == 0 else None


@pytest.mark.parametrize("name_author, file_author", itertools.product(["own", "remote"], repeat=2))
def test_each_change_is_seen_after_each_change_of_the_name(
    cluster: Cluster,
    name_author: str,
    file_author: str,
    is_full_size: bool,
) -> None:
    mounts = dict(zip(("own", "remote"), mount_two_masters(cluster)))
    name_changes: dict[str, Callable[[Path, Path], object]] = NAME_CHANGES | {
        "none": lambda *_: None,
        "rmdir": lambda path, _: shutil.rmtree(path.parent),
        "rm": lambda path, _: cluster.run_client_command(
            "rm", "--recursive", f"/{path.parent.name}"
        ),
        "move-directory": lambda path, _: path.parent.rename(f"{path.parent}.moved"),
    }
    cases = list(itertools.product(name_changes, FILE_CHANGES))
    if not is_full_size:
        cases = cases[:: len(FILE_CHANGES) + 1]
    for index, (name_change, file_change) in enumerate(cases):
        name, other_name = f"{index}/entry", f"{index}.other"
        (mounts["remote"] / name).parent.mkdir()
        (mounts["remote"] / other_name).touch()
        open_file = partial(
            open_leased_file, cluster, mounts["remote"] / name, mounts["own"] / name
        )
        file = wait_until(open_file, "a lease covers the renamed file")
        output = Descriptor(mounts[file_author] / name, os.O_WRONLY)

        name_changes[name_change](mounts[name_author] / name, mounts[name_author] / other_name)
        flag, change_file = FILE_CHANGES[file_change]
        change_file(output.number)
        # The first read may update the caches for the others.
        for call in itertools.islice(itertools.cycle(READS), index, index + len(READS)):
            flags = READS[call](file.number)
            assert flags.get(flag, True), f"{name_change=} {file_change=} {call=}"
        own, other = os.fstat(file.number), os.fstat(output.number)
        assert (own.st_nlink, own.st_ctime_ns) == (other.st_nlink, other.st_ctime_ns)


def test_changes_are_seen_while_daemons_and_nodes_fail(
    routed_cluster: RoutedCluster, round_count: int
) -> None:
    cluster = routed_cluster
    nodes = "master-1", "master-2", "master-3"
    mounts = [cluster.mount_node(node) for node in nodes]
    history_path = cluster.directory.with_name("history.jsonl")

    def inject_faults() -> None:
        for _ in range(round_count):
            time.sleep(FAULT_DURATION)
            with pause_daemon(mounts[0]):
                time.sleep(FAULT_DURATION)
            time.sleep(FAULT_DURATION)
            cluster.isolate_nodes(get_client_host(nodes[1]))
            time.sleep(FAULT_DURATION)
            cluster.heal_network()
            mounts[2].kill_daemon()
            sequencer = cluster.wait_for_sequencer()
            cluster.kill_nodes(sequencer)
            time.sleep(FAULT_DURATION)
            cluster.recover_nodes(sequencer)

    with history_path.open("ab", buffering=0) as output:
        workers = [RenamedFileWorker(mount.path, output) for mount in 2 * mounts]
        run_during_calls(inject_faults, *(worker.run_random_call for worker in workers))
    history = load_history([history_path])
    print(summarize_history(history))
    assert not list(check_flags(history))[:10]
    assert {each.call for each in history if each.has_result} >= set(READS)
    assert any(each.is_acknowledged for each in history)
