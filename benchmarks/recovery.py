"""Measures recovery and maintenance beside a client that measures its latency.

Each scenario runs once for each of --sizes, on a new cluster, and prints one JSON line for each
measurement. `p99_ms` has the median and the maximum of that client's p99 over intervals of 100 ms.
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import json
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import Cluster, run_command, wait_until
from harness.bench import create_argument_parser, open_temporary_cluster
from harness.disk import erase_disk

MIB = 2**20
TIMEOUT = 7200
PROBE_OPTIONS = "create", "--rate=1000", "--file-size=2000", "--duration=3s", "--clients=1"
QUIET_SECONDS = 3
SLAVE = "slave-1"

Report = dict[str, Any]


def run_bench(cluster: Cluster, directory: str, *options: str) -> Report:
    arguments = "bench", *options, f"--directory={directory}", "--keep-files", "--json"
    report: Report = json.loads(cluster.run_client_command(*arguments, timeout=TIMEOUT).stdout)
    return report


class LatencyProbe:
    """Creates small files at a fixed rate, on a thread that runs one short bench after another."""

    def __init__(self, cluster: Cluster, node: str) -> None:
        self._p99_by_time: dict[float, float] = {}
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._run_benches, args=(cluster, node))
        self._thread.start()

    def stop(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def summarize_p99(self, begin: float, end: float) -> dict[str, float]:
        """Covers the intervals that overlap the given Unix times. Call it after stop."""
        values = [p99 for start, p99 in self._p99_by_time.items() if begin - 0.1 < start < end]
        return {"median": round(statistics.median(values), 2), "max": max(values)} if values else {}

    def _run_benches(self, cluster: Cluster, node: str) -> None:
        while not self._is_stopped.is_set():
            report = run_bench(cluster, f"probe-{time.time()}", *PROBE_OPTIONS, f"--nodes={node}")
            for row in report["timeline"]:
                if row["completed"] > 0:
                    start_time = report["start_unix_time"] + row["time_ms"] / 1000
                    self._p99_by_time[start_time] = row["p99_ms"]


@contextlib.contextmanager
def measure(cluster: Cluster, node: str = "master-1", **labels: Any) -> Iterator[Report]:
    """Times the body, and prints the report that it has filled in. `bytes` becomes a rate."""
    report = dict(labels)
    probe = LatencyProbe(cluster, node)
    try:
        time.sleep(QUIET_SECONDS)
        begin = time.time()
        yield report
        end = time.time()
    finally:
        probe.stop()
    report["seconds"] = round(end - begin, 2)
    if "bytes" in report:
        report["mb_per_second"] = round(report["bytes"] / (end - begin) / 1e6)
    report["quiet_p99_ms"] = probe.summarize_p99(begin - QUIET_SECONDS, begin - 0.1)
    report["p99_ms"] = probe.summarize_p99(begin, end)
    print(json.dumps(report), flush=True)


def get_metric(cluster: Cluster, node: str, name: str) -> float:
    return cluster.get_statuses()[node].metrics.get(name, 0)


def write_files(cluster: Cluster, directories: list[str], file_size: int, size: int) -> None:
    """Writes about `size` bytes to each directory. Their chunks alternate in the segments."""
    rate = min(10_000, 200 * MIB // file_size) // len(directories)
    duration = f"--duration={max(1, round(1000 * size / file_size / rate))}ms"
    options = "create", f"--file-size={file_size}", f"--rate={rate}", duration, "--client-skew=0"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda directory: run_bench(cluster, directory, *options), directories))


def measure_copy_rate(directory: Path, size: int) -> int:
    """Returns the MB/s at which the disk reads and writes at once, as source and target do."""
    paths = [(directory / f"source-{index}", directory / f"copy-{index}") for index in range(4)]
    options = "bs=4M", f"count={max(1, size // len(paths) // (4 * MIB))}", "oflag=direct"

    def copy_file(source: Path, target: Path) -> None:
        run_command("dd", f"if={source}", f"of={target}", *options, "iflag=direct", "conv=fsync")

    for source, _ in paths:
        run_command("dd", "if=/dev/urandom", f"of={source}", *options, "iflag=fullblock")
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(len(paths)) as pool:
        list(pool.map(copy_file, *zip(*paths)))
    rate = sum(target.stat().st_size for _, target in paths) / (time.monotonic() - start_time)
    for path in itertools.chain(*paths):
        path.unlink()
    return round(rate / 1e6)


def wait_until_complete(cluster: Cluster, node: str) -> None:
    wait_until(lambda: cluster.get_statuses()[node].data_complete, f"{node} is complete", TIMEOUT)


def refill_slave(cluster: Cluster, report: Report) -> None:
    erase_disk(cluster, SLAVE)
    cluster.recover_nodes(SLAVE)
    wait_until_complete(cluster, SLAVE)
    report["bytes"] = int(get_metric(cluster, SLAVE, "chunk_backfilled_bytes_total"))


def run_backfill(cluster: Cluster, size: int, file_size: int, is_sparse: bool) -> None:
    """An empty slave fetches the data. A master that returns runs the same code."""
    cluster.start_all_nodes(masters=1, slaves=1, caches=0)
    cluster.stop_node(SLAVE)
    write_files(cluster, ["kept", "deleted"] if is_sparse else ["kept"], file_size, size)
    if is_sparse:
        cluster.run_client_command("rm", "--recursive", "/deleted")
        time.sleep(20)  # The master releases the space.
    limit = measure_copy_rate(cluster.directory, min(size, 1024 * MIB))
    labels: Report = {"file_size": file_size, "is_sparse": is_sparse, "disk_mb_per_second": limit}
    with measure(cluster, scenario="backfill", **labels) as report:
        refill_slave(cluster, report)


def run_catch_up(cluster: Cluster, size: int) -> None:
    """A slave misses `size` bytes, and returns while clients write at 70% of its highest rate."""
    file_size = 36_000
    cluster.start_all_nodes(masters=1, slaves=1, caches=0)
    cluster.stop_node(SLAVE)
    write_files(cluster, ["first"], file_size, min(size, 1024 * MIB))
    first: Report = {}
    start_time = time.monotonic()
    refill_slave(cluster, first)
    # The master's writes take a share of the one disk too.
    rate = 0.7 * first["bytes"] / (time.monotonic() - start_time) / 2
    cluster.stop_node(SLAVE)
    write_files(cluster, ["missed"], file_size, size)
    duration = f"--duration={round(4 * size / rate) + 2 * QUIET_SECONDS}s"
    options = "create", f"--file-size={file_size}", f"--rate={rate / file_size}", duration
    with concurrent.futures.ThreadPoolExecutor() as pool:
        load = pool.submit(run_bench, cluster, "load", *options)
        labels: Report = {"missed_bytes": size, "load_mb_per_second": round(rate / 1e6)}
        with measure(cluster, scenario="catch-up", **labels) as report:
            cluster.recover_nodes(SLAVE)
            wait_until_complete(cluster, SLAVE)
            report["finished_under_load"] = not load.done()
        load.result()


SCENARIOS: dict[str, Callable[[Cluster, int], None]] = {
    "backfill-large": lambda cluster, size: run_backfill(cluster, size, MIB, False),
    "backfill-small": lambda cluster, size: run_backfill(cluster, size, 8000, False),
    "backfill-scattered": lambda cluster, size: run_backfill(cluster, size, 8000, True),
    "catch-up": run_catch_up,
}


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--sizes", nargs="+", type=int, default=[400, 4000], help="of data, in MiB")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    for name, size in itertools.product(arguments.scenarios, arguments.sizes):
        with open_temporary_cluster(arguments.scratch_directory) as cluster:
            SCENARIOS[name](cluster, size * MIB)


if __name__ == "__main__":
    main()
