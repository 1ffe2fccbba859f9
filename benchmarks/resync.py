"""Measures the return of a master that missed changes: by diff, by log replay and by a full copy.

Run it as `scripts/benchmark resync`, after `ninja -C build quorumfs change_generator`. All cases
use one cluster, and each prints one JSON line when it ends.
"""

import argparse
import dataclasses
import json
import statistics
import time
from pathlib import Path
from typing import Any

from harness import Cluster, resync
from harness.bench import (
    create_argument_parser,
    open_cluster,
    open_temporary_cluster,
    run_background_bench,
)
from harness.disk import erase_disk

# An empty disk receives the tree of the previous case, with its snapshot.
CASES = (*resync.DISTRIBUTIONS, "empty-disk", "log-replay")
BASELINE_SECONDS = 5
RETURN_TIMEOUT = 7200
MIN_LOG_SIZE = 256 << 20  # The default of a cluster.
LOG_BYTES_PER_CHANGE = 360  # Masters keep half of log_size for peers that are behind.


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--files", type=int, default=250_000)
    parser.add_argument("--changes", type=int, help="default: 16%% of --files")
    parser.add_argument("--cases", nargs="*", choices=CASES, default=CASES)
    parser.add_argument("--rate", type=int, default=0, help="of studio load during the return")
    parser.add_argument("--load-seconds", type=int, default=15)
    parser.add_argument("--slaves", type=int, default=0)
    parser.add_argument("--page-cache-size", default="1GiB")
    parser.add_argument(
        "--cluster-directory",
        type=Path,
        help="keeps the cluster there, so that later runs with the same --files do not populate",
    )
    arguments = parser.parse_args()
    arguments.changes = arguments.changes or arguments.files * 16 // 100
    return arguments


def summarize_p99(report: dict[str, Any], begin: float, end: float) -> dict[str, float]:
    """Summarizes the p99 values, in ms, of the 100 ms intervals from `begin` to `end` seconds."""
    values = [row["p99_ms"] for row in report["timeline"] if begin <= row["time_ms"] / 1000 < end]
    return {"median": round(statistics.median(values), 2), "max": max(values)}


def measure_cost(cluster: Cluster) -> dict[str, Any]:
    cost = resync.measure_return(cluster, timeout=RETURN_TIMEOUT)
    metrics = cluster.get_statuses()[resync.ABSENT_MASTER].metrics
    return dataclasses.asdict(cost) | {
        "records_per_second": round(cost.records / cost.seconds),
        "record_bytes": int(metrics.get("resync_record_bytes_total", 0)),
        "page_reads": int(metrics["page_reads_total"]),
        "page_writes": int(metrics["page_writes_total"]),
    }


def measure_return(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    if not arguments.rate:
        return measure_cost(cluster)
    options = f"--rate={arguments.rate}", f"--duration={BASELINE_SECONDS + arguments.load_seconds}s"
    nodes = "--nodes=master-1,master-2,master-3,master-4"
    with run_background_bench(cluster, "studio", "--size-divisor=1000", nodes, *options) as report:
        time.sleep(BASELINE_SECONDS)
        cost = measure_cost(cluster)
    end = BASELINE_SECONDS + min(cost["seconds"], arguments.load_seconds)
    return cost | {
        "finished_under_load": cost["seconds"] < arguments.load_seconds,
        "p99_ms_before": summarize_p99(report, 0, BASELINE_SECONDS),
        "p99_ms_during": summarize_p99(report, BASELINE_SECONDS, end),
    }


def measure_cases(cluster: Cluster, arguments: argparse.Namespace) -> None:
    is_populated = cluster.config_path.exists()
    log_size = max(MIN_LOG_SIZE, arguments.changes * LOG_BYTES_PER_CHANGE)
    cluster.start_all_nodes(
        slaves=arguments.slaves,
        caches=0,
        log_size=log_size,
        page_cache_size=arguments.page_cache_size,
    )
    tree = resync.NumberedTree(cluster, arguments.files if is_populated else 0)
    start_time = time.monotonic()
    tree.grow_to(arguments.files)
    seconds = round(time.monotonic() - start_time, 2)
    tree_bytes = int(cluster.get_statuses()["master-1"].metrics["tree_bytes"])
    print(json.dumps({"case": "create", "seconds": seconds, "tree_bytes": tree_bytes}), flush=True)
    for case in arguments.cases:
        if case != "empty-disk":
            tree.delete_snapshot()
        resync.stop_converged_node(cluster)
        if case == "empty-disk":
            erase_disk(cluster, resync.ABSENT_MASTER)
        elif case == "log-replay":
            tree.change_files(arguments.changes, "spread")
        else:
            tree.change_files(arguments.changes, case)
            resync.append_filler_entries(cluster, log_size // 2)
        resync.wait_until_idle(cluster)  # Deferred work would raise p99_ms_before.
        print(json.dumps({"case": case} | measure_return(cluster, arguments)), flush=True)
        cluster.wait_for_equal_digests(timeout=RETURN_TIMEOUT)


def main() -> None:
    arguments = parse_arguments()
    with (
        open_cluster(arguments.cluster_directory)
        if arguments.cluster_directory
        else open_temporary_cluster(arguments.scratch_directory)
    ) as cluster:
        measure_cases(cluster, arguments)


if __name__ == "__main__":
    main()
