"""Measures how speed, space, memory and restart time change with the number of files.

Run it as `scripts/benchmark tree_size`. It prints one JSON line for each file count.
"""

import argparse
import json
import time
from typing import Any

from harness import Cluster
from harness.bench import create_argument_parser, open_temporary_cluster
from harness.process import read_process_counter

MASTER = "master-5"


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("file_counts", type=int, nargs="+")
    parser.add_argument("--page-cache-size", default="1GiB")
    parser.add_argument("--tree-page-size", default="16KiB")
    parser.add_argument("--duration", type=int, default=15, help="seconds of closed-loop load")
    return parser.parse_args()


def get_metric(cluster: Cluster, name: str) -> float:
    return cluster.get_statuses()[MASTER].metrics[name]


def measure_restart(cluster: Cluster) -> float:
    cluster.kill_nodes(*cluster.get_node_names())
    start_time = time.monotonic()
    cluster.start_all_nodes()
    cluster.run_client_command("snapshot", "list")
    return round(time.monotonic() - start_time, 2)


def measure_tree(cluster: Cluster, file_count: int, arguments: argparse.Namespace) -> Any:
    cluster.start_all_nodes(
        slaves=0,
        caches=0,
        page_cache_size=arguments.page_cache_size,
        tree_page_size=arguments.tree_page_size,
    )
    options = "bench", "studio", f"--files={file_count}", "--size-divisor=100000", "--json"
    start_time = time.monotonic()
    cluster.run_client_command(*options, "--populate-only", timeout=86400)
    populate_seconds = time.monotonic() - start_time
    time.sleep(12)  # Two checkpoints release the pages of older roots.
    tree_bytes = get_metric(cluster, "tree_bytes")

    load = *options, f"--duration={arguments.duration}s", "--keep-files"
    cluster.run_client_command(*load)  # Warms the page cache.
    pid = cluster.get_pid(MASTER)
    initial_bytes = read_process_counter(pid, "io", "write_bytes")
    initial_read_count = get_metric(cluster, "page_reads_total")
    report = json.loads(cluster.run_client_command(*load).stdout)
    written_bytes = read_process_counter(pid, "io", "write_bytes") - initial_bytes
    read_count = get_metric(cluster, "page_reads_total") - initial_read_count
    return {
        "files": file_count,
        "creates_per_second": round(file_count / populate_seconds),
        "ops_per_second": round(report["ops_per_second"]),
        "read_p99_ms": report["latency"]["reads"]["p99_ms"],
        "mutation_p99_ms": report["latency"]["mutations"]["p99_ms"],
        "bytes_per_file": round(tree_bytes / file_count),
        "written_bytes_per_mutation": written_bytes // report["latency"]["mutations"]["count"],
        "page_reads_per_second": round(read_count / arguments.duration),
        "peak_resident_mib": cluster.get_peak_memory(MASTER) >> 20,
        "restart_seconds": measure_restart(cluster),
    }


def main() -> None:
    arguments = parse_arguments()
    for file_count in arguments.file_counts:
        with open_temporary_cluster(arguments.scratch_directory) as cluster:
            print(json.dumps(measure_tree(cluster, file_count, arguments)), flush=True)


if __name__ == "__main__":
    main()
