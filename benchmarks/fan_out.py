"""Measures many read nodes: their cost to commits, their lag, chunk fan-out, and their faults.

Run it as `scripts/benchmark fan_out`. It prints one JSON line for each run.
"""

import argparse
import json
import random
import re
import statistics
import time
import urllib.request
from contextlib import AbstractContextManager

from harness.bench import create_argument_parser, open_temporary_cluster
from harness.bench_run import BenchRun, populate_studio_tree, print_result, start_bench_run
from harness.cluster import Cluster, NodeStatus

STALL_SECONDS = 2
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_applied_txid(node: NodeStatus) -> float:
    with HTTP_OPENER.open(f"http://{node.http_address}/metrics", timeout=10) as response:
        text = response.read().decode()
    return float(re.findall(r"^quorumfs_applied_txid\S* (\S+)$", text, re.MULTILINE)[0])


class FanOutBenchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        cluster.start_all_nodes(slaves=arguments.slaves, caches=arguments.caches)
        self.cluster = cluster
        self.arguments = arguments
        self.options = populate_studio_tree(cluster, arguments.files, arguments.size_divisor)
        self.options.append(f"--rate={arguments.rate}")
        nodes = cluster.get_statuses().values()
        self.masters = [node for node in nodes if node.role == "master"]
        self.read_nodes = [node for node in nodes if node.role != "master"]
        self.client_options = [
            f"--clients={arguments.clients}",
            "--nodes=" + ",".join(cluster.get_node_names("cache")),
        ]

    def measure_commits(self) -> None:
        """Runs the same load through the masters, with and without read nodes that follow."""
        with start_bench_run(self.cluster, self.options, self.arguments.duration) as run:
            run.wait_until_fraction(1)
        print_result("commits-with-read-nodes", run.report)
        for node in reversed(self.read_nodes):
            self.cluster.stop_node(node.name)
        with start_bench_run(self.cluster, self.options, self.arguments.duration) as run:
            run.wait_until_fraction(1)
        print_result("commits-without-read-nodes", run.report)

    def measure_lag(self) -> None:
        with self.start_cache_clients() as run:
            lags = []
            while run.get_elapsed_fraction() < 1:
                lags.append(self.sample_lag_ms())
                time.sleep(0.01)
            percentiles = statistics.quantiles(lags, n=100, method="inclusive")
            summary = [round(lag, 1) for lag in (percentiles[49], percentiles[98], max(lags))]
        print_result("lag", run.report, lag_p50_p99_max_ms=summary, samples=len(lags))

    def measure_build_fetch(self) -> None:
        """Every client reads one new file. The count includes the copies that the slaves keep."""
        first_count = self.count_master_chunk_reads()
        size_mib = self.arguments.build_size_mib  # One chunk each.
        result = self.cluster.run_client_command(
            *("bench", "stream-read", "--files=1", f"--file-size={size_mib}MiB", "--json"),
            *("--duration=120s", f"--concurrency={self.arguments.clients}", *self.client_options),
            check=False,
        )
        report = json.loads(result.stdout)
        summary = {
            "scenario": "build-fetch",
            "errors": report["errors"],
            "read_bytes_per_second": round(report["read_bytes_per_second"]),
            "master_reads_per_chunk": (self.count_master_chunk_reads() - first_count) / size_mib,
        }
        print(json.dumps(summary), flush=True)

    def measure_read_node_faults(self) -> None:
        """The first caches have the busiest clients."""
        with self.start_cache_clients() as run:
            run.wait_until_fraction(0.2)
            self.stall_node(self.get_upstream_name("cache-1"))
            run.wait_until_fraction(0.5)
            self.stall_node("cache-1")
            run.wait_until_fraction(0.8)
            self.cluster.kill_nodes("cache-2", self.get_upstream_name("cache-3"))
        print_result("read-node-faults", run.report)

    def measure_master_stall(self) -> None:
        """Stops the master whose feed reaches the busiest client."""
        with self.start_cache_clients() as run:
            name = "cache-1"
            while not name.startswith("master"):
                name = self.get_upstream_name(name)
            run.wait_until_fraction(0.5)
            self.stall_node(name)
        print_result("master-stall", run.report)

    def start_cache_clients(self) -> AbstractContextManager[BenchRun]:
        """The clients write through the masters and read their writes through the caches."""
        options = self.options + self.client_options
        return start_bench_run(self.cluster, options, self.arguments.duration)

    def sample_lag_ms(self) -> float:
        """Returns an upper bound of the time in which a read node reaches a master's txid."""
        start_time = time.monotonic()
        txid = fetch_applied_txid(random.choice(self.masters))
        node = random.choice(self.read_nodes)
        while fetch_applied_txid(node) < txid:
            time.sleep(0.001)
        return (time.monotonic() - start_time) * 1000

    def count_master_chunk_reads(self) -> float:
        """Counts the reads on demand, and each MiB that a slave has backfilled."""
        count = 0.0
        for node in self.cluster.get_statuses().values():
            if node.role == "master":
                count += node.metrics["chunk_reads_total"]
            elif node.role == "slave":
                count += node.metrics["chunk_backfilled_bytes_total"] / 2**20
        return round(count)

    def get_upstream_name(self, name: str) -> str:
        statuses = self.cluster.get_statuses()  # In the order of their IDs, which start at 1.
        return list(statuses)[int(statuses[name].metrics["upstream_node_id"]) - 1]

    def stall_node(self, name: str) -> None:
        self.cluster.pause_node(name)
        time.sleep(STALL_SECONDS)
        self.cluster.resume_node(name)


SCENARIOS = {
    "lag": FanOutBenchmark.measure_lag,
    "build-fetch": FanOutBenchmark.measure_build_fetch,
    "master-stall": FanOutBenchmark.measure_master_stall,
    "read-node-faults": FanOutBenchmark.measure_read_node_faults,
    "commits": FanOutBenchmark.measure_commits,
}


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--scenarios", nargs="+", default=list(SCENARIOS), choices=SCENARIOS)
    parser.add_argument("--slaves", type=int, default=4)
    parser.add_argument("--caches", type=int, default=36)
    parser.add_argument("--clients", type=int, default=1800)
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--duration", type=int, default=20, help="seconds per run")
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--size-divisor", type=int, default=1000)
    parser.add_argument("--build-size-mib", type=int, default=32)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        benchmark = FanOutBenchmark(cluster, arguments)
        for scenario in arguments.scenarios:
            cluster.start_all_nodes()
            SCENARIOS[scenario](benchmark)


if __name__ == "__main__":
    main()
