"""Measures recovery and maintenance beside a client that measures its latency.

Each scenario runs once for each of --sizes, on a new cluster, and prints one JSON line for each
measurement. `p99_ms` has the median and the maximum of that client's p99 over intervals of 100 ms.
"""

import argparse
import concurrent.futures
import contextlib
import itertools
import json
import os
import signal
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import Cluster, run_command, wait_until
from harness.bench import create_argument_parser, open_temporary_cluster
from harness.disk import erase_disk, get_data_directory
from harness.process import get_resident_bytes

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


def run_survivors(cluster: Cluster, size: int) -> None:
    """Writes and deletes eight builds of `size` bytes, beside lasting files of 1% of that."""
    cluster.start_all_nodes(masters=1, slaves=0, caches=0)
    file_size, rate = 280_000, 1000
    options = "create", f"--file-size={file_size}", f"--duration={size // file_size}ms"
    with (
        measure(cluster, scenario="survivors", written_bytes=8 * size) as report,
        concurrent.futures.ThreadPoolExecutor() as pool,
    ):
        for index in range(8):
            assets = pool.submit(run_bench, cluster, f"a{index}", *options, f"--rate={rate / 100}")
            run_bench(cluster, "build", *options, f"--rate={rate}")
            assets.result()
            cluster.run_client_command("rm", "--recursive", "/build")
        paths = (get_data_directory(cluster, "master-1") / "chunks").glob("*.segment")
        report["segment_files"] = len(list(paths))
    cluster.run_client_command("scrub", timeout=TIMEOUT)


def run_start(cluster: Cluster, size: int) -> None:
    """A master starts with 64 segment files for each MiB of `size`. They are empty placeholders."""
    cluster.start_all_nodes(masters=5, slaves=0, caches=0)
    cluster.stop_node("master-5")
    directory, count = get_data_directory(cluster, "master-5") / "chunks", 64 * size // MIB
    directory.mkdir(exist_ok=True)
    for index in range(count):
        (directory / f"{2**63 + index:016x}.segment").touch()
    with measure(cluster, scenario="start", segment_files=count) as report:
        cluster.recover_nodes("master-5")
        report["memory_mib"] = get_resident_bytes(cluster.get_pid("master-5")) // MIB


def count_slowness_handovers(cluster: Cluster) -> int:
    logs = (cluster.get_log_path(name).read_text() for name in cluster.get_node_names("master"))
    return sum(log.count("its CPU or its link is slow") for log in logs)


def run_slow_sequencer(cluster: Cluster, size: int) -> None:
    """The sequencer runs for 1 ms in each 20, beside one mutation per second and MiB of `size`."""
    cluster.start_all_nodes(masters=5, slaves=0, caches=0)
    sequencer, follower, *_ = cluster.rank_masters()
    pid, log_path, rate = cluster.get_pid(sequencer), cluster.get_log_path(sequencer), size // MIB
    options = "create", "--file-size=100", f"--rate={rate}", "--duration=15s", f"--nodes={follower}"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        load = pool.submit(run_bench, cluster, "load", *options)
        with measure(cluster, follower, scenario="slow-sequencer", rate=rate) as report:
            log_size, deadline = len(log_path.read_text()), time.monotonic() + 10
            while "resigned" not in log_path.read_text()[log_size:] and time.monotonic() < deadline:
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.019)
                os.kill(pid, signal.SIGCONT)
                time.sleep(0.001)
            report["is_replaced"] = cluster.wait_for_sequencer() != sequencer
        load.result()


def run_busy_sequencer(cluster: Cluster, size: int) -> None:
    """1,800 sessions saturate the masters, with one operation in flight for each MiB of `size`."""
    cluster.start_all_nodes(masters=5, slaves=0, caches=0)
    options = "--clients=1800", f"--concurrency={size // MIB}", "--size-divisor=1000"
    with measure(cluster, scenario="busy-sequencer", concurrency=size // MIB) as report:
        load = run_bench(cluster, "load", "studio", *options, "--files=20000", "--duration=20s")
        report["ops_per_second"] = load["ops_per_second"]
        report["takeovers"] = get_metric(cluster, "master-1", "takeovers_total")
        report["handovers_for_slowness"] = count_slowness_handovers(cluster)


def run_maintenance(cluster: Cluster, size: int, file_size: int) -> None:
    cluster.start_all_nodes(masters=1, slaves=0, caches=1, cache_size=4 * size)
    write_files(cluster, ["files"], file_size, size)
    cluster.run_client_command("snapshot", "create", "first")
    stream = cluster.directory / "stream"
    commands: dict[str, list[str | Path]] = {
        "send": ["backup", "send", "first", "--file", stream],
        "warm": ["cache", "warm", "/files"],
        "scrub": ["scrub"],
        "receive": ["backup", "receive", "--file", stream, "--name=second", "/restored"],
    }
    for name, arguments in commands.items():
        with measure(cluster, scenario=name, file_size=file_size, bytes=size):
            cluster.run_client_command(*arguments, timeout=TIMEOUT)


SCENARIOS: dict[str, Callable[[Cluster, int], None]] = {
    "backfill-large": lambda cluster, size: run_backfill(cluster, size, MIB, False),
    "backfill-small": lambda cluster, size: run_backfill(cluster, size, 8000, False),
    "backfill-scattered": lambda cluster, size: run_backfill(cluster, size, 8000, True),
    "catch-up": run_catch_up,
    "survivors": run_survivors,
    "start": run_start,
    "slow-sequencer": run_slow_sequencer,
    "busy-sequencer": run_busy_sequencer,
    "maintenance-large": lambda cluster, size: run_maintenance(cluster, size, MIB),
    "maintenance-small": lambda cluster, size: run_maintenance(cluster, size, 8000),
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
