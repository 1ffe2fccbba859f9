"""The recorded load of history/quiet_trees.py."""

import contextlib
import os
import random
import subprocess
import sys
from collections.abc import Iterator, Sequence

from harness.cluster import Cluster
from harness.command import Argument
from harness.load import Load, Recorder
from harness.polling import wait_until

WORKLOAD = "quiet-trees"
# The options of each mount and of its recorder, by preferred node.
MOUNTS: dict[str, tuple[list[str], list[str]]] = {
    "master-1": ([], []),
    "master-3": ([], []),
    "master-5": ([], ["--read-only"]),
    "slave-1": ([], ["--lagging", "--read-only"]),
    "cache-1": (["--writable"], ["--lagging"]),
}
INTERMITTENT_BUSY_LOOP = """
import random, time
while True:
    deadline = time.monotonic() + random.choice([0.02, 0.2, 1.5])
    while time.monotonic() < deadline:
        pass
    time.sleep(0.03)
"""


class TreeLoad(Load):
    """Runs no other workload, whose recalls would make the mounts stop requesting leases."""

    def start_tree_clients(self, walk_interval: float) -> None:
        """Each writer also edits through the mount of master-1, so leave that one running."""
        self.file_workloads = (WORKLOAD,)
        self.prepare_history()
        for node, (mount_options, options) in MOUNTS.items():
            self.mounts[node] = self.cluster.mount_node(node, *mount_options, *self.mount_options)
            arguments: list[Argument] = [
                f"--workload={WORKLOAD}",
                f"--mount={self.mounts[node].path}",
                f"--second-mount={self.mounts['master-1'].path}",
                f"--command-config={self.cluster.config_path}",
                f"--interval={walk_interval}",
            ]
            self._start_recorder(f"{WORKLOAD}-{node}", "record", *arguments, *options)

    @contextlib.contextmanager
    def starve_readers(self, *nodes: str) -> Iterator[None]:
        """Adds readers of the lowest priority on a busy core, which apply their replies late."""
        core = random.choice(list(os.sched_getaffinity(0)))
        prefix = ["taskset", "--cpu-list", str(core)]
        readers = []
        for node in nodes:
            arguments = [f"--workload={WORKLOAD}", f"--mount={self.mounts[node].path}"]
            arguments += [*MOUNTS[node][1], "--read-only"]
            path, idle_prefix = self.directory / f"idle-{node}.jsonl", [*prefix, "chrt", "-i", "0"]
            readers.append(Recorder(path, "record", *arguments, command_prefix=idle_prefix))
        with contextlib.ExitStack() as cleanup:
            for reader in readers:
                cleanup.callback(reader.wait_for_exit)
                cleanup.callback(reader.process.terminate)
            wait_until(lambda: all(each.has_progressed(0) for each in readers), "the readers run")
            busy_loop = subprocess.Popen([*prefix, sys.executable, "-c", INTERMITTENT_BUSY_LOOP])
            cleanup.enter_context(busy_loop)
            cleanup.callback(busy_loop.kill)
            yield


@contextlib.contextmanager
def run_tree_load(
    cluster: Cluster,
    allows_errors: bool = False,
    mount_options: Sequence[str] = (),
    walk_interval: float = 0.03,
) -> Iterator[TreeLoad]:
    """Like run_checked_load."""
    with contextlib.closing(TreeLoad(cluster, mount_options=mount_options)) as load:
        load.start_tree_clients(walk_interval)
        load.wait_for_progress()
        yield load
        load.check_promises(allows_errors)
