"""Partitions and lost replies between network namespaces."""

import concurrent.futures
import errno
import itertools
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from harness import wait_until
from harness.disk import erase_runtime_directories, restore_disk, save_disk
from harness.history.system_calls import RENAME_EXCHANGE, rename_with_flags
from harness.load import run_checked_load
from harness.network import MASTERS, NODES, RoutedCluster, get_client_host
from mount_support import open_descriptor

pytestmark = pytest.mark.slow


def list_tree(root: Path) -> set[str]:
    return {str(path.relative_to(root)) for path in root.rglob("*")}


def test_split_scenario(routed_cluster: RoutedCluster) -> None:
    """Both sides create the same name, and make renames that together would form a cycle."""
    cluster = routed_cluster
    masters = cluster.rank_masters()
    minority, majority = (cluster.mount_node(name).path for name in (masters[0], masters[-1]))
    minority_too = cluster.mount_node(masters[1]).path
    for path in ("p/q", "r/s"):
        (minority / path).mkdir(parents=True)

    cluster.isolate_nodes(*masters[:2], includes_clients=True)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        rename = executor.submit(os.rename, minority / "p", minority / "r/s/p")
        create = executor.submit((minority_too / "file").write_text, "minority")
        os.rename(majority / "r", majority / "p/q/r")
        (majority / "file").write_text("majority")
    for error in (rename.exception(), create.exception()):
        assert isinstance(error, OSError) and error.errno in (errno.EROFS, errno.EIO)

    cluster.heal_network()
    cluster.wait_for_equal_digests()
    for root in (minority, minority_too, majority):
        assert list_tree(root) == {"file", "p", "p/q", "p/q/r", "p/q/r/s"}
        assert (root / "file").read_text() == "majority"
    cluster.run_client_command("scrub")


def test_minority_acknowledges_nothing(routed_cluster: RoutedCluster) -> None:
    minority = {"mount-master-1", "library-master-2", "mount-cache-1"}
    with run_checked_load(routed_cluster, allows_errors=True) as load:
        routed_cluster.isolate_nodes("master-1", "master-2", "cache-1", includes_clients=True)
        partition_time = time.time()
        load.wait_for_progress(*(load.recorders.keys() - minority))
        load.wait_for_refusal("library-master-2")
        for name in minority:
            operations = load.recorders[name].read_operations(partition_time)
            assert not [operation for operation in operations if operation.is_acknowledged]
        routed_cluster.heal_network()


def test_clients_leave_an_isolated_sequencer_and_its_follower(
    routed_cluster: RoutedCluster,
) -> None:
    """The clients reach both sides, so the minority has the opportunity to serve stale reads."""
    with run_checked_load(routed_cluster) as load:
        side = routed_cluster.rank_masters()[:2]
        links = itertools.permutations(MASTERS, 2)
        routed_cluster.drop_packets((a, b) for a, b in links if (a in side) != (b in side))
        time.sleep(2)
        load.wait_for_progress()
        routed_cluster.heal_network()


def test_tentative_results_of_an_isolated_sequencer_are_not_used(
    routed_cluster: RoutedCluster,
) -> None:
    """The client still reaches the sequencer, which executes entries that no other master gets."""
    cluster = routed_cluster
    masters = cluster.rank_masters()
    slow_master = masters[-1]  # It is the last to take over.
    path = cluster.mount_node(slow_master).path / "file"
    cluster.limit_inbound_rate(slow_master, "4mbit")  # Makes the direct path the faster one.
    blocks: list[bytes] = []
    is_stopping = threading.Event()

    def append_blocks() -> None:
        with path.open("ab", buffering=0) as file:
            while not is_stopping.wait(0.01):
                blocks.append(os.urandom(4096))
                file.write(blocks[-1])

    def find_sequencer_with_tentative_results() -> str | None:
        node = cluster.get_statuses()[cluster.wait_for_sequencer()]
        return node.name if node.metrics.get("tentative_results_total", 0) > 50 else None

    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(append_blocks)
        try:
            sequencer = wait_until(
                find_sequencer_with_tentative_results, "the mount takes the direct path"
            )
            cluster.drop_packets((sequencer, name) for name in masters if name != sequencer)
            block_count = len(blocks)
            wait_until(lambda: len(blocks) > block_count + 50, "the appends continue")
        finally:
            is_stopping.set()
    writer.result()
    cluster.remove_rate_limit(slow_master)
    cluster.heal_network()
    cluster.wait_for_equal_digests()
    assert cluster.mount_node(sequencer).path.joinpath("file").read_bytes() == b"".join(blocks)


@pytest.mark.parametrize("shape", ["outbound", "inbound", "one_follower", "star", "ring"])
def test_incomplete_partition(routed_cluster: RoutedCluster, shape: str) -> None:
    with run_checked_load(routed_cluster) as load:
        masters = routed_cluster.rank_masters()
        # The arguments are the ranks of the source and the destination. The sequencer has rank 0.
        is_dropped: dict[str, Callable[[int, int], bool]] = {
            "outbound": lambda a, b: a == 0,
            "inbound": lambda a, b: b == 0,
            "one_follower": lambda a, b: 0 in (a, b) and 1 not in (a, b),
            "star": lambda a, b: 4 not in (a, b),
            "ring": lambda a, b: (a - b) % 5 in (2, 3),
        }
        ranks = itertools.permutations(range(5), 2)
        routed_cluster.drop_packets(
            (masters[a], masters[b]) for a, b in ranks if is_dropped[shape](a, b)
        )
        time.sleep(2)
        load.wait_for_progress()
        routed_cluster.heal_network()


def test_flapping_partition(routed_cluster: RoutedCluster) -> None:
    with run_checked_load(routed_cluster):
        durations = itertools.cycle((0.02, 0.1, 0.3))
        for side in itertools.permutations(MASTERS, 2):
            routed_cluster.isolate_nodes(*side)
            time.sleep(next(durations))
            routed_cluster.heal_network()
            time.sleep(next(durations))


def test_replies_are_lost_under_load(routed_cluster: RoutedCluster) -> None:
    with run_checked_load(routed_cluster) as load:
        for name in MASTERS:
            routed_cluster.drop_packets((name, get_client_host(node)) for node in NODES)
            load.wait_for_progress()
        routed_cluster.heal_network()


@pytest.mark.parametrize("kind", ["mkdir", "rename", "append", "exchange"])
def test_retry_after_a_lost_reply_runs_once(routed_cluster: RoutedCluster, kind: str) -> None:
    """Replies stop until one step has committed unacknowledged. Then its master is killed."""
    cluster = routed_cluster
    root, observed = cluster.mount_node("master-3").path, cluster.mount_node("master-5").path
    for name in ("0", "even", "odd", "log"):
        (root / name).write_text("x" if name == "odd" else "")
    step_count, is_stopped = 0, False

    def matches_step_count() -> bool:
        return {
            "mkdir": len(list(observed.glob("directory-*"))) == step_count,
            "rename": (observed / str(step_count)).exists(),
            "append": (observed / "log").stat().st_size == step_count,
            "exchange": (observed / "even").stat().st_size == step_count % 2,
        }[kind]

    def run_steps(log: int) -> None:
        nonlocal step_count
        steps: dict[str, Callable[[], object]] = {
            "mkdir": lambda: os.mkdir(root / f"directory-{step_count}"),
            "rename": lambda: os.rename(root / str(step_count), root / str(step_count + 1)),
            "append": lambda: os.write(log, b"x"),
            "exchange": lambda: rename_with_flags(root / "even", root / "odd", RENAME_EXCHANGE),
        }
        while not is_stopped:
            steps[kind]()
            step_count += 1

    def lose_reply_of_commit() -> bool:
        cluster.heal_network()
        initial_count = step_count
        wait_until(lambda: step_count > initial_count + 20, "the steps continue")
        cluster.drop_packets((name, get_client_host("master-3")) for name in MASTERS)
        time.sleep(0.1)
        return not matches_step_count()

    with open_descriptor(root / "log", os.O_WRONLY | os.O_APPEND) as descriptor:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            future = executor.submit(run_steps, descriptor)
            try:
                wait_until(lose_reply_of_commit, "a committed step lacks its reply")
                cluster.kill_nodes("master-3")
            finally:
                is_stopped = True
                cluster.heal_network()
    future.result()
    assert matches_step_count()


@pytest.mark.parametrize("reboots", [False, True], ids=["restart", "reboot"])
def test_old_disk_does_not_outvote_unreachable_holders(
    routed_cluster: RoutedCluster, reboots: bool
) -> None:
    """Masters 1 to 3 hold a commit. Master 3 forgets it, and then reaches only masters 4 and 5."""
    cluster = routed_cluster
    cluster.kill_nodes("master-3")
    save_disk(cluster, "master-3")
    cluster.recover_nodes("master-3")
    writer, reader = cluster.mount_node("master-1").path, cluster.mount_node("master-4").path
    cluster.isolate_nodes("master-4", "master-5")
    data = os.urandom(100_000)
    (writer / "file").write_bytes(data)

    cluster.kill_nodes("master-3")
    restore_disk(cluster, "master-3")
    if reboots:
        erase_runtime_directories(cluster, "master-3")
    cluster.isolate_nodes("master-3", "master-4", "master-5", includes_clients=True)
    cluster.start_node("master-3")
    with pytest.raises(OSError) as error:
        (reader / "file").stat()
    assert error.value.errno == errno.EIO
    statuses = cluster.get_statuses()
    assert not [name for name in MASTERS if statuses[name].state == "serving"]

    cluster.heal_network()
    cluster.wait_for_equal_digests()
    cluster.kill_nodes("master-1", "master-2", "slave-1")
    assert (reader / "file").read_bytes() == data
