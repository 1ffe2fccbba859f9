"""Recorded load on a cluster, whose history is checked when the load ends."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.cluster import Cluster
from harness.command import Argument
from harness.history.checkers import History, check_history, summarize_history
from harness.history.operation import Operation, load_history, parse_history
from harness.history.workload import prepare_tree
from harness.mount import DENY_FSOPEN, Mount
from harness.polling import wait_until

PROGRESS_OPERATION_COUNT = 20
TAIL_SIZE = 50_000


def is_allowed_failure(operation: Operation) -> bool:
    """The fence denies a read with EPERM, and a page fault in a system call fails with EFAULT."""
    errors = ["EIO", "EROFS"]
    if operation.kind in ("data", "bytes", "read") or operation.call == "read":
        errors.append("EPERM")
    if operation.call in ("mmap", "msync"):
        errors.append("EFAULT")
    return operation.outcome in errors and operation.kind != "audit"


class Recorder:
    """One process of `python3 -m harness.history`."""

    def __init__(
        self, output_path: Path, *arguments: Argument, command_prefix: Sequence[str] = ()
    ) -> None:
        self.output_path = output_path
        self.is_read_only = "--read-only" in arguments
        output_path.touch()
        command = [sys.executable, "-m", "harness.history", *arguments, "--output", output_path]
        self.process = subprocess.Popen(
            [*command_prefix, *map(str, command)], cwd=Path(__file__).parents[1]
        )

    def read_operations(self, start_time: float) -> History:
        """Returns the operations that started after `start_time`."""
        with self.output_path.open("rb") as file:
            end_offset, size = file.seek(0, os.SEEK_END), TAIL_SIZE
            while True:
                file.seek(max(0, end_offset - size))
                operations = parse_history(file.read().splitlines(True)[1:])
                if size >= end_offset or any(each.end_time < start_time for each in operations):
                    return [each for each in operations if each.start_time > start_time]
                size *= 4

    def has_progressed(self, start_time: float) -> bool:
        assert self.process.poll() is None, f"the recorder of {self.output_path} has exited"
        return PROGRESS_OPERATION_COUNT <= sum(
            operation.has_result if self.is_read_only else operation.is_acknowledged
            for operation in self.read_operations(start_time)
        )

    def wait_for_exit(self) -> None:
        assert self.process.wait(timeout=120) == 0, f"the recorder of {self.output_path} failed"


class Load:
    """Clients of every kind. A recorder is named after its access path and preferred node."""

    def __init__(
        self, cluster: Cluster, uses_open_files: bool = False, mount_options: Sequence[str] = ()
    ) -> None:
        self.cluster = cluster
        self.mount_options = mount_options  # For every recorded mount.
        self.file_workloads: Sequence[str] = ("open-files", "mappings") if uses_open_files else ()
        self.directory = cluster.directory.with_name(f"{cluster.directory.name}-history")
        self.recorders: dict[str, Recorder] = {}
        self.mounts: dict[str, Mount] = {}  # By preferred node.
        self.allows_enospc = False
        self.finalization_time = 0.0  # Until then, an upgraded cluster refuses ACLs.
        self.history: History = []  # Set by check_promises.

    def prepare_history(self) -> None:
        self.directory.mkdir()
        mount = self.cluster.mount_node()
        prepare_tree(mount.path)
        mount.unmount()
        self.cluster.wait_for_equal_digests()

    def start_clients(self, creates_snapshots: bool) -> None:
        """Continues the history of an earlier load on the cluster, if there was one."""
        if not self.directory.exists():
            self.prepare_history()
        options = [f"--snapshot-config={self.cluster.config_path}"] if creates_snapshots else []
        self._add_mount("master-1", [], *options)
        self._add_library("master-2")
        self._add_mount("master-3", [])
        self._add_library("master-4")
        self._add_mount("master-5", [], has_fence=not self.file_workloads)
        self._add_mount("slave-1", [], "--lagging", "--read-only")
        self._add_library("slave-1", "--lagging")
        self._add_mount("cache-1", ["--writable"], "--lagging")

    def wait_for_progress(self, *names: str) -> None:
        """Waits until the recorders in `names`, or all, complete operations that start from now."""
        start_time = time.time()
        for name in names or self.recorders:
            wait_until(lambda: self.recorders[name].has_progressed(start_time), f"{name} commits")

    def wait_for_refusal(self, name: str) -> None:
        """Waits until a mutation that the recorder starts from now fails with EROFS."""
        start_time = time.time()
        recorder = self.recorders[name]
        wait_until(
            lambda: any(each.is_refused for each in recorder.read_operations(start_time)),
            f"{name} gets EROFS",
            timeout=120,
        )

    def check_promises(self, allows_errors: bool) -> None:
        """Ends the load. Every running node must converge, and the history must be valid."""
        self.wait_for_progress()
        for recorder in self.recorders.values():
            recorder.process.terminate()
        for recorder in self.recorders.values():
            recorder.wait_for_exit()
        nodes = [node for node in self.cluster.get_statuses().values() if node.pid]
        self.cluster.wait_for_equal_digests(*(node.name for node in nodes))
        for name in (node.name for node in nodes if node.role == "master"):
            options = f"--config={self.cluster.config_path}", f"--node={name}"
            self._start_recorder(f"audit-{name}", "audit", *options).wait_for_exit()
        for workload in self.file_workloads:
            options = f"--mount={self.cluster.mount_node().path}", f"--workload={workload}"
            self._start_recorder(f"audit-{workload}", "audit", *options).wait_for_exit()

        history = self.history = load_history(self.directory.iterdir())
        print(summarize_history(history))
        violations = check_history(history)
        assert not violations, "\n".join(violations[:10])
        failures = [operation for operation in history if not operation.has_result]
        if self.allows_enospc:
            failures = [failure for failure in failures if failure.outcome != "ENOSPC"]
        failures = [
            each
            for each in failures
            if (each.call, each.outcome) != ("acl", "ENOTSUP")
            or each.start_time > self.finalization_time
        ]
        if allows_errors:
            failures = [failure for failure in failures if not is_allowed_failure(failure)]
        assert not failures, "\n".join(map(str, failures[:10]))
        # This also fails if a member has exited.
        self.cluster.run_client_command("scrub")

    def close(self) -> None:
        for recorder in self.recorders.values():
            recorder.process.kill()

    def _add_mount(
        self, node: str, mount_options: list[str], *options: Argument, has_fence: bool = True
    ) -> None:
        prefix = () if has_fence else DENY_FSOPEN
        mount_options = [*mount_options, *self.mount_options]
        mount = self.cluster.mount_node(node, *mount_options, command_prefix=prefix)
        self.mounts[node] = mount
        arguments: list[Argument] = ["record", "--mount", mount.path, *options]
        with self.cluster.enter_client_host(node):
            self._start_recorder(f"mount-{node}", *arguments)
            for workload in self.file_workloads:
                selection = f"--workload={workload}", f"--writer-index={len(self.mounts)}"
                self._start_recorder(f"{workload}-{node}", *arguments, *selection)

    def _add_library(self, node: str, *options: Argument) -> None:
        access = f"--config={self.cluster.config_path}", f"--node={node}"
        with self.cluster.enter_client_host(node):
            self._start_recorder(f"library-{node}", "record", *access, *options)

    def _start_recorder(self, name: str, *arguments: Argument) -> Recorder:
        self.recorders[name] = Recorder(self.directory / f"{name}.jsonl", *arguments)
        return self.recorders[name]


@contextlib.contextmanager
def run_checked_load(
    cluster: Cluster,
    allows_errors: bool = False,
    uses_open_files: bool = False,
    creates_snapshots: bool = True,
    mount_options: Sequence[str] = (),
) -> Iterator[Load]:
    """Runs the body under load. `allows_errors` is for a lost quorum or mount daemon."""
    with contextlib.closing(Load(cluster, uses_open_files, mount_options)) as load:
        load.start_clients(creates_snapshots)
        load.wait_for_progress()
        yield load
        load.check_promises(allows_errors)
