"""Makes a node miss changes to a large tree, and measures what its return costs."""

import concurrent.futures
import dataclasses
import os
import time

from harness.cluster import Cluster
from harness.command import BINARY, run_command
from harness.polling import wait_until

GENERATOR = BINARY.with_name("change_generator")
PROCESS_COUNT = 8
ABSENT_MASTER = "master-5"
DISTRIBUTIONS = ("clustered", "spread")
IDLE_SECONDS = 2
FILLER_SIZE = 32_000


@dataclasses.dataclass(frozen=True)
class ResyncCost:
    resyncs: int
    pages: int  # Visited by the sources.
    records: int
    bytes: int
    seconds: float  # From the start of the process until it serves.


class NumberedTree:
    """The tree of change_generator.cc: directories of 100 files of 32 bytes."""

    def __init__(self, cluster: Cluster, file_count: int = 0) -> None:
        self.cluster = cluster
        self.file_count = file_count
        self.snapshot_count = 0
        self.snapshot_name: str | None = None

    def grow_to(self, file_count: int) -> None:
        self._run_steps(range(self.file_count, file_count), 1, only_creates=True)
        self.file_count = file_count
        wait_until_idle(self.cluster)

    def change_files(self, change_count: int, distribution: str) -> None:
        """Changes adjacent or evenly spread files. Halfway, a new snapshot replaces the last."""
        stride = {"clustered": 1, "spread": self.file_count / change_count}[distribution]
        self._run_steps(range(change_count // 2), stride)
        snapshot_name = f"tree-{self.snapshot_count}"
        self.cluster.run_client_command("snapshot", "create", snapshot_name)
        self.delete_snapshot()
        self.snapshot_name = snapshot_name
        self.snapshot_count += 1
        self._run_steps(range(change_count // 2, change_count), stride)

    def delete_snapshot(self) -> None:
        if self.snapshot_name:
            self.cluster.run_client_command("snapshot", "delete", self.snapshot_name)
        self.snapshot_name = None

    def _run_steps(self, steps: range, stride: float, only_creates: bool = False) -> None:
        def run_part(index: int) -> None:
            bounds = (steps.start + len(steps) * n // PROCESS_COUNT for n in (index, index + 1))
            access = self.cluster.config_path, f"master-{index % 4 + 1}"
            run_command(GENERATOR, *access, only_creates, *bounds, str(stride), timeout=86400)

        with concurrent.futures.ThreadPoolExecutor(PROCESS_COUNT) as executor:
            list(executor.map(run_part, range(PROCESS_COUNT)))


def get_newest_txid(cluster: Cluster) -> int:
    return max(node.applied_txid for node in cluster.get_statuses().values())


def wait_until_idle(cluster: Cluster) -> None:
    """Waits for the deferred work of earlier changes, which would count as missed changes."""

    def is_idle() -> bool:
        txid = get_newest_txid(cluster)
        time.sleep(IDLE_SECONDS)
        return get_newest_txid(cluster) == txid

    wait_until(is_idle, "nothing commits", timeout=600)


def stop_converged_node(cluster: Cluster, name: str = ABSENT_MASTER) -> None:
    """Stops the node once a checkpoint holds all transactions so far."""
    txid = get_newest_txid(cluster)
    wait_until(
        lambda: cluster.get_statuses()[name].metrics.get("checkpoint_txid", 0) >= txid,
        f"{name} has a checkpoint at txid={txid}",
    )
    cluster.kill_nodes(name)


def append_filler_entries(cluster: Cluster, size: int) -> None:
    """Appends about `size` bytes to the log, and leaves no record behind."""
    mount = cluster.mount_node("master-1")
    for _ in range(size // FILLER_SIZE):
        os.setxattr(mount.path, "user.filler", bytes(FILLER_SIZE))
    os.removexattr(mount.path, "user.filler")
    mount.unmount()


def overwrite_log(cluster: Cluster, log_size: int) -> None:
    """Pushes all earlier entries out of the masters' logs, in memory and on disk."""
    append_filler_entries(cluster, 2 * log_size)


def measure_return(cluster: Cluster, name: str = ABSENT_MASTER, timeout: float = 120) -> ResyncCost:
    start_time = time.monotonic()
    cluster.start_node(name)
    cluster.wait_until_serving(name, timeout=timeout)
    seconds = round(time.monotonic() - start_time, 2)
    metrics = cluster.get_statuses()[name].metrics
    totals = {key: int(metrics[f"resync_{key}_total"]) for key in ("pages", "records", "bytes")}
    return ResyncCost(resyncs=int(metrics["resyncs_total"]), seconds=seconds, **totals)
