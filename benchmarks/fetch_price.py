"""Measures what caching and fetching ahead cost a lagging mount.

Run it as `scripts/benchmark fetch_price`, and compare builds with QUORUMFS_BINARY. It prints one
JSON line for each scenario.
"""

import argparse
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import time
from typing import Any

from harness import Cluster, run_command, wait_until
from harness.bench import create_argument_parser, open_temporary_cluster, run_background_bench
from harness.bench_run import populate_studio_tree
from harness.mount import Mount
from harness.process import get_cpu_seconds, read_process_counter

FILE_SIZE = 4096
FILES_PER_DIRECTORY = 50
CHANGE_COUNT = 300
SETTLE_SECONDS = 25  # The mount first releases what the walk has left in use.
IDLE_SECONDS = 5
SIZE_DIVISOR = 100_000
UNRELATED_CHANGE_RATE = 5000


def count_transferred_bytes(mount: Mount) -> int:
    """Returns the bytes that the daemon's open connections have sent and received."""
    lines = run_command("ss", "--tcp", "--info", "--processes", "--numeric", "--oneline").stdout
    own_lines = "".join(line for line in lines.splitlines() if f"pid={mount.daemon.pid}," in line)
    return sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", own_lines)))


def count_queries(cluster: Cluster) -> int:
    return round(sum(node.metrics["queries_total"] for node in cluster.get_statuses().values()))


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
    mount = cluster.mount_node("cache-1")
    root = mount.path / "random"
    first_byte_count = count_transferred_bytes(mount)
    start_time = time.monotonic()
    for path, contents in expected.items():
        assert (root / path).read_bytes() == contents
    return {
        "microseconds_per_read": round((time.monotonic() - start_time) * 1e6 / len(expected)),
        "bytes_per_read": (count_transferred_bytes(mount) - first_byte_count) // len(expected),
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
    populate_studio_tree(cluster, arguments.walked_files, SIZE_DIVISOR)
    mount = cluster.mount_node("cache-1")
    first_count = count_queries(cluster)
    start_time = time.monotonic()
    sizes = subprocess.check_output(["find", mount.path / "bench", "-type", "f", "-printf", "%s\n"])
    seconds = time.monotonic() - start_time
    assert sizes.count(b"\n") >= arguments.walked_files
    query_count = count_queries(cluster) - first_count
    time.sleep(SETTLE_SECONDS)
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


def measure_repeated_calls(cluster: Cluster, _: argparse.Namespace) -> dict[str, Any]:
    """Counts the queries of three runs of each job, on a strict and on a lagging mount."""
    source = cluster.directory.with_name("source")
    shutil.copytree("/usr/include/linux", source / "linux")
    shutil.copy(run_command("gcc", "-print-prog-name=cc1").stdout.strip(), source)
    (source / "main.c").write_text("#include <linux/bpf.h>\n#include <linux/videodev2.h>\n")
    cluster.run_client_command("cp", source, "quorumfs:/tools")
    time.sleep(1)  # Only a tree that has stopped changing is leased.
    jobs = {
        "compile": "./cc1 -quiet -imultiarch $(gcc -print-multiarch) -I. main.c -o /dev/null",
        "small_reads": "dd if=cc1 bs=16 count=5000 of=/dev/null",
        "walk": "find . -printf %s",
        "read_tree": "grep -rc define linux",
    }
    query_counts: dict[str, list[int]] = {}
    for node in ("master-1", "cache-1"):
        root = cluster.mount_node(node).path / "tools"
        for name, command in jobs.items():
            counts = query_counts[f"{node}/{name}"] = []
            while len(counts) < 3:
                first_count = count_queries(cluster)
                subprocess.run(command, shell=True, cwd=root, check=True, capture_output=True)
                counts.append(count_queries(cluster) - first_count)
    return query_counts


def measure_sessions(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Measures the cache's CPU time with and without changes to files that no session holds."""

    def measure_cache() -> dict[str, float]:
        first_metrics = cluster.get_statuses()["cache-1"].metrics
        pid = cluster.get_pid("cache-1")
        first_cpu_seconds = get_cpu_seconds(pid)
        time.sleep(IDLE_SECONDS)
        cores = (get_cpu_seconds(pid) - first_cpu_seconds) / IDLE_SECONDS
        metrics = cluster.get_statuses()["cache-1"].metrics
        key = "subscription_updates_total"
        gauges = {name: metrics[name] for name in ("subscriptions", "watched_inodes")}
        return {"cores": round(cores, 3), "updates": metrics[key] - first_metrics[key]} | gauges

    def measure_with_changes() -> dict[str, float]:
        options = [f"--rate={UNRELATED_CHANGE_RATE}", "--directory=unrelated", "--keep-files"]
        with run_background_bench(cluster, "create", f"--duration={IDLE_SECONDS + 1}s", *options):
            return measure_cache()

    options = populate_studio_tree(cluster, 100 * arguments.sessions, SIZE_DIVISOR)
    options += [f"--clients={arguments.sessions}", f"--rate={arguments.sessions}"]
    options += ["--nodes=cache-1", "--cache-names", "--mutation-percent=0", "--client-skew=0"]
    results = {"changes": measure_with_changes()}
    duration_option = f"--duration={3 * IDLE_SECONDS}s"
    with run_background_bench(cluster, *options, "--warmup=30s", duration_option):
        results |= {"sessions": measure_cache(), "both": measure_with_changes()}
    return results


SCENARIOS = {
    "random-reads": measure_random_reads,
    "change-delay": measure_change_delay,
    "repeated-calls": measure_repeated_calls,
    "sessions": measure_sessions,
    "walk": measure_walk,
}


def main() -> None:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--scenarios", nargs="+", default=list(SCENARIOS), choices=SCENARIOS)
    parser.add_argument("--random-files", type=int, default=20_000)
    parser.add_argument("--reads", type=int, default=1000)
    parser.add_argument("--walked-files", type=int, default=1_000_000)
    parser.add_argument("--sessions", type=int, default=1800)
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        with open_temporary_cluster(arguments.scratch_directory) as cluster:
            cluster.start_all_nodes(masters=3, slaves=0, caches=1)
            print(json.dumps({"scenario": scenario, **SCENARIOS[scenario](cluster, arguments)}))


if __name__ == "__main__":
    main()
