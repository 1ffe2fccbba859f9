"""Times the patch and the deletion of a build that many sessions have leased, one of them dead.

Run it as `scripts/benchmark leased_build`, after building the tests. It prints one JSON line for
each change, with the latency of another mount's unrelated changes before and during it.
"""

import concurrent.futures
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from harness.bench import create_argument_parser, open_temporary_cluster
from harness.cluster import Cluster

HOLDER_PROGRAM = Path(__file__).parents[1] / "build/bin/lease_holders"
MAX_SESSIONS_PER_PROCESS = 150


def publish_build(root: Path) -> None:
    for index in range(50):
        directory = root / str(index // 10)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / str(index)).write_bytes(os.urandom(4096))


def patch_build(root: Path) -> None:
    (root / "4" / "49").write_bytes(os.urandom(4096))


@contextlib.contextmanager
def start_holders(
    cluster: Cluster, root: Path, session_count: int
) -> Iterator[subprocess.Popen[str]]:
    command = [HOLDER_PROGRAM, cluster.config_path, root.stat().st_ino, session_count]
    with subprocess.Popen(
        list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        assert process.stdout is not None
        assert process.stdout.readline() == "leased\n", f"no leases were acquired: root={root}"
        yield process


def measure_changes(path: Path, is_finished: Callable[[], bool]) -> list[float]:
    """Returns the median and the maximum time of a chmod of `path`, in milliseconds."""
    latencies: list[float] = []
    while not latencies or not is_finished():
        start_time = time.monotonic()
        path.chmod(0o644)
        latencies.append((time.monotonic() - start_time) * 1000)
    return [round(statistics.median(latencies), 1), round(max(latencies), 1)]


def time_change(change: Callable[[Path], None], root: Path) -> float:
    start_time = time.monotonic()
    change(root)
    return round(time.monotonic() - start_time, 3)


def measure_recall(cluster: Cluster, change: Callable[[Path], None], session_count: int) -> None:
    writer, bystander = (mount.path / "builds" for mount in cluster.mounts)
    root, unrelated_file = writer / change.__name__, bystander / "other" / "file"
    publish_build(root)
    unrelated_file.parent.mkdir(exist_ok=True)
    unrelated_file.touch()
    with contextlib.ExitStack() as cleanup, concurrent.futures.ThreadPoolExecutor() as executor:
        for count in range(session_count - 1, 0, -MAX_SESSIONS_PER_PROCESS):
            cleanup.enter_context(
                start_holders(cluster, root, min(count, MAX_SESSIONS_PER_PROCESS))
            )
        dead_holder = cleanup.enter_context(start_holders(cluster, root, 1))
        end_time = time.monotonic() + 1
        before = measure_changes(unrelated_file, lambda: time.monotonic() > end_time)
        dead_holder.kill()
        duration = executor.submit(time_change, change, root)
        during = measure_changes(unrelated_file, duration.done)
        summary = {
            "change": change.__name__,
            "seconds": duration.result(),
            "unrelated_before_p50_max_ms": before,
            "unrelated_during_p50_max_ms": during,
        }
        print(json.dumps(summary), flush=True)


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--sessions", type=int, default=1800)
    arguments = parser.parse_args()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        cluster.start_all_nodes(slaves=0, caches=0)
        for name in cluster.rank_masters()[1:3]:
            cluster.mount_node(name)
        measure_recall(cluster, patch_build, arguments.sessions)
        measure_recall(cluster, shutil.rmtree, arguments.sessions)


if __name__ == "__main__":
    main()
