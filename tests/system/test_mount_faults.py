"""Every kind of read and write is recorded while mount daemons, nodes and the network fail."""

import collections
import contextlib
import time
from collections.abc import Iterator

import pytest

from harness import Cluster, pause_daemon, wait_until
from harness.history.open_files import list_read_calls
from harness.history.system_calls import has_io_uring
from harness.load import Load, Recorder, run_checked_load
from harness.network import RoutedCluster, get_client_host

pytestmark = pytest.mark.slow

# The preferred nodes of a strict, a read-only lagging and a writable lagging mount.
VICTIMS = ("master-3", "slave-1", "cache-1")
SHORT_PAUSE = 0.4  # Less than a lease.
LONG_PAUSE = 2
SESSION_TIMEOUT = 15
MIN_SUCCESS_COUNT = 5


class FaultLog:
    """Proves that a run was not vacuous: each kind of call has met the faults, and succeeded."""

    def __init__(self) -> None:
        self.intervals: dict[str, list[tuple[float, float]]] = collections.defaultdict(list)

    @contextlib.contextmanager
    def record_fault(self, *nodes: str) -> Iterator[None]:
        """The body is a fault of the mounts that prefer `nodes`."""
        start_time = time.time()
        yield
        for node in nodes:
            self.intervals[node].append((start_time, time.time()))

    def wait_for_successes(self, load: Load) -> None:
        """The calls are drawn at random, so a slow machine may not have made the rare ones yet."""

        def has_successes(node: str) -> bool:
            counts = count_successes(load, node)
            reads, others = list_expected_calls(is_read_only=node == "slave-1")
            return all(counts[name] >= MIN_SUCCESS_COUNT for name in reads + others)

        for node in self.intervals:
            wait_until(lambda: has_successes(node), f"each kind of call succeeds on {node}")

    def check_coverage(self, load: Load) -> None:
        for node, intervals in self.intervals.items():
            success_counts, fault_counts = collections.Counter[str](), collections.Counter[str]()
            for operation in load.history:
                if operation.client.endswith(str(load.mounts[node].path)):
                    name = f"{operation.kind}:{operation.call}"
                    success_counts[name] += operation.has_result
                    fault_counts[name] += any(
                        operation.start_time < end and start < operation.end_time
                        for start, end in intervals
                    )
            print(f"node={node} success_counts={success_counts} fault_counts={fault_counts}")
            reads, others = list_expected_calls(is_read_only=node == "slave-1")
            for name in reads + others:
                assert success_counts[name] >= MIN_SUCCESS_COUNT, f"node={node} call={name}"
            for name in reads:
                assert fault_counts[name] > 0, f"node={node} call={name}"


def list_expected_calls(is_read_only: bool) -> tuple[list[str], list[str]]:
    """Returns the reads of open files, and all other calls."""
    reads = [
        f"{'size' if call in ('fstat', 'lseek') else 'data'}:{call}"
        for call in list_read_calls(is_read_only)
    ]
    others = ["bytes:mmap", "bytes:pread"]
    if not is_read_only:
        others += ["set:msync", "set:pwrite", "change:pwrite"]
        others += ["change:io_uring", "rename:io_uring"] if has_io_uring() else []
    return reads, others


def count_successes(load: Load, node: str) -> collections.Counter[str]:
    return collections.Counter(
        f"{operation.kind}:{operation.call}"
        for workload in ("mount", *load.file_workloads)
        for operation in load.recorders[f"{workload}-{node}"].read_operations(0)
        if operation.has_result
    )


def wait_for_each_read(load: Load, node: str) -> None:
    """A reader makes no copy, which a fault could meet, until it has created the destinations."""
    reads, _ = list_expected_calls(is_read_only=node == "slave-1")
    wait_until(
        lambda: count_successes(load, node).keys() >= set(reads),
        f"each kind of read has begun on {node}",
        timeout=180,
    )


@contextlib.contextmanager
def run_covered_load(cluster: Cluster, allows_errors: bool) -> Iterator[tuple[Load, FaultLog]]:
    faults = FaultLog()
    with run_checked_load(cluster, allows_errors, uses_open_files=True) as load:
        for node in VICTIMS:
            wait_for_each_read(load, node)
        yield load, faults
        faults.wait_for_successes(load)
    faults.check_coverage(load)


def wait_for_other_writers(load: Load) -> None:
    """Changes are then acknowledged that the victims have not been told of."""
    load.wait_for_progress("open-files-master-1", "open-files-master-5")


@contextlib.contextmanager
def pause_victims(load: Load, faults: FaultLog) -> Iterator[None]:
    with contextlib.ExitStack() as pauses:
        for node in VICTIMS:
            pauses.enter_context(pause_daemon(load.mounts[node]))
        with faults.record_fault(*VICTIMS):
            yield


def test_calls_are_right_while_daemons_pause(cluster: Cluster, round_count: int) -> None:
    with run_covered_load(cluster, allows_errors=True) as (load, faults):
        for _ in range(round_count):
            for _ in range(3):
                with pause_victims(load, faults):
                    time.sleep(SHORT_PAUSE)
                time.sleep(SHORT_PAUSE)
            for _ in range(2):
                with pause_victims(load, faults):
                    wait_for_other_writers(load)
                    time.sleep(LONG_PAUSE)
                load.wait_for_progress()


def test_calls_are_right_after_daemons_lose_their_sessions(
    cluster: Cluster, round_count: int
) -> None:
    with run_covered_load(cluster, allows_errors=True) as (load, faults):
        for _ in range(round_count):
            with pause_victims(load, faults):
                time.sleep(SESSION_TIMEOUT + 2)
                wait_for_other_writers(load)
            load.wait_for_progress()


def test_calls_are_right_while_daemons_and_supervisors_are_killed(
    cluster: Cluster, round_count: int
) -> None:
    with run_covered_load(cluster, allows_errors=True) as (load, faults):
        for _ in range(round_count):
            with faults.record_fault(*VICTIMS):
                for node in VICTIMS:
                    load.mounts[node].kill_daemon()
            load.wait_for_progress()
            for node in VICTIMS:
                load.mounts[node].kill_supervisor()
            # The new supervisors must raise the fences, and the new daemons must keep the views.
            cluster.pause_node("slave-1")
            load.wait_for_progress()
            with contextlib.suppress(ProcessLookupError), pause_victims(load, faults):
                wait_for_other_writers(load)
                time.sleep(LONG_PAUSE)
                for node in VICTIMS:
                    load.mounts[node].kill_daemon()
                cluster.resume_node("slave-1")
            load.wait_for_progress()


def test_calls_are_right_while_nodes_fail_and_mounts_are_cut_off(
    routed_cluster: RoutedCluster, round_count: int
) -> None:
    cluster = routed_cluster
    with run_covered_load(cluster, allows_errors=True) as (load, faults):
        for _ in range(round_count):
            # The read nodes fall behind with their mounts, which must then leave them.
            with faults.record_fault(*VICTIMS):
                cluster.isolate_nodes(*VICTIMS, includes_clients=True)
                wait_for_other_writers(load)
                time.sleep(LONG_PAUSE)
            cluster.isolate_nodes(*VICTIMS)
            wait_for_other_writers(load)
            victims = cluster.rank_masters()[0], "slave-1"
            cluster.kill_nodes(*victims)
            cluster.heal_network()
            load.wait_for_progress()
            cluster.recover_nodes(*victims)
            with faults.record_fault(*VICTIMS):
                cluster.isolate_nodes(*map(get_client_host, VICTIMS))
                wait_for_other_writers(load)
                time.sleep(LONG_PAUSE)
            cluster.heal_network()
            load.wait_for_progress()


def test_contended_creates_are_right_while_daemons_fail(cluster: Cluster, round_count: int) -> None:
    """With these options, a mount commits such a create outside the lock of its directory."""
    options = "-o", "default_permissions"
    with run_checked_load(cluster, allows_errors=True, mount_options=options) as load:
        flags_by_node: dict[str, list[str]] = {"master-3": [], "cache-1": ["--lagging"]}
        for node, flags in flags_by_node.items():
            arguments = [f"--mount={load.mounts[node].path}", "--contended", "--workers=6", *flags]
            path = load.directory / f"contended-{node}.jsonl"
            load.recorders[path.stem] = Recorder(path, "record", *arguments)
        for _ in range(round_count):
            for node in flags_by_node:
                load.wait_for_progress()
                with pause_daemon(load.mounts[node]):
                    time.sleep(LONG_PAUSE)
                load.wait_for_progress()
                load.mounts[node].kill_daemon()
            sequencer = cluster.wait_for_sequencer()
            cluster.kill_nodes(sequencer)
            cluster.recover_nodes(sequencer)
