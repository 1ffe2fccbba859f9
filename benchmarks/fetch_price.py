"""Measures what caching and fetching ahead cost a lagging mount.

Run it as `scripts/benchmark fetch_price`, and compare builds with QUORUMFS_BINARY. It prints one
JSON line for each scenario.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import time
from typing import Any

from harness import Cluster, wait_until
from harness.bench import create_argument_parser, open_temporary_cluster
from harness.process import get_cpu_seconds, read_process_counter

FILE_SIZE = 4096
FILES_PER_DIRECTORY = 50
CHANGE_COUNT = 300
IDLE_SECONDS = 5


def count_sent_bytes(cluster: Cluster) -> int:
    """Returns all that the cache has written, which on a warm cache is its responses."""
    return read_process_counter(cluster.get_pid("cache-1"), "io", "wchar")


def measure_random_reads(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Reads single files of a tree that the cache holds, and that the mount has never seen."""
    source = cluster.directory.with_name("source")
    paths = [f"{index // FILES_PER_DIRECTORY}/{index}" for index in range(arguments.random_files)]
    for path in paths:
        (source / path).parent.mkdir(parents=True, exist_ok=True)
        (source / path).write_bytes(os.urandom(FILE_SIZE))
    cluster.run_client_command("cp", source, "quorumfs:/random")
    cluster.run_client_command("cache", "warm", "/random")
    expected = {
        path: (source / path).read_bytes()
        for path in random.Random(1).sample(paths, arguments.reads)
    }
    root = cluster.mount_node("cache-1").path / "random"
    first_byte_count = count_sent_bytes(cluster)
    start_time = time.monotonic()
    for path, contents in expected.items():
        assert (root / path).read_bytes() == contents
    return {
        "microseconds_per_read": round((time.monotonic() - start_time) * 1e6 / len(expected)),
        "bytes_per_read": (count_sent_bytes(cluster) - first_byte_count) // len(expected),
    }


def measure_change_delay(cluster: Cluster, _: argparse.Namespace) -> dict[str, Any]:
    """Creates names whose absence the lagging mount has cached."""
    strict, lagging = (cluster.mount_node(name).path / "names" for name in ("master-1", "cache-1"))
    strict.mkdir()
    wait_until(lagging.exists, "the directory is visible")
    delays = []
    for name in map(str, range(CHANGE_COUNT)):
        assert not (lagging / name).exists()
        time.sleep(random.uniform(0, 0.02))
        (strict / name).mkdir()
        start_time = time.monotonic()
        while not (lagging / name).exists():
            time.sleep(0.0005)
        delays.append((time.monotonic() - start_time) * 1000)
    percentiles = statistics.quantiles(delays, n=100, method="inclusive")
    summary = (percentiles[49], percentiles[98], max(delays))
    return {"delay_p50_p99_max_ms": [round(delay, 1) for delay in summary]}


def measure_walk(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Calls stat on each file of a tree that exceeds the mount's cache, and then stays idle."""
    file_option = f"--files={arguments.walked_files}"
    cluster.run_client_command(
        "bench", "studio", "--populate-only", file_option, "--size-divisor=10000"
    )
    mount = cluster.mount_node("cache-1")
    first_count = cluster.get_statuses()["cache-1"].metrics["queries_total"]
    start_time = time.monotonic()
    sizes = subprocess.check_output(["find", mount.path / "bench", "-type", "f", "-printf", "%s\n"])
    seconds = time.monotonic() - start_time
    assert sizes.count(b"\n") >= arguments.walked_files
    query_count = cluster.get_statuses()["cache-1"].metrics["queries_total"] - first_count
    first_cpu_seconds = get_cpu_seconds(mount.daemon.pid)
    time.sleep(IDLE_SECONDS)
    return {
        "seconds": round(seconds, 1),
        "queries_per_file": round(query_count / arguments.walked_files, 4),
        "peak_memory_mib": read_process_counter(mount.daemon.pid, "status", "VmHWM") // 1024,
        "idle_cpu": round(
            (get_cpu_seconds(mount.daemon.pid) - first_cpu_seconds) / IDLE_SECONDS, 4
        ),
    }


SCENARIOS = {
    "random-reads": measure_random_reads,
    "change-delay": measure_change_delay,
    "walk": measure_walk,
}


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--scenarios", nargs="+", default=list(SCENARIOS), choices=SCENARIOS)
    parser.add_argument("--random-files", type=int, default=20_000)
    parser.add_argument("--reads", type=int, default=1000)
    parser.add_argument("--walked-files", type=int, default=1_000_000)
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        with open_temporary_cluster(arguments.scratch_directory) as cluster:
            cluster.start_all_nodes(masters=3, slaves=0, caches=1)
            print(json.dumps({"scenario": scenario, **SCENARIOS[scenario](cluster, arguments)}))


if __name__ == "__main__":
    main()
