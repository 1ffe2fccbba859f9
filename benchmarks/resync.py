"""Measures the return of a master that missed changes: by diff, by log replay and by a full copy.

Run it as `scripts/benchmark resync`, after `ninja -C build quorumfs change_generator`. It prints
one JSON line for each case.
"""

import argparse
import dataclasses
import json
import statistics
import time
from typing import Any

from harness import Cluster, resync
from harness.bench import create_argument_parser, open_temporary_cluster, run_background_bench
from harness.disk import erase_disk

CASES = (*resync.DISTRIBUTIONS, "empty-disk")
BASELINE_SECONDS = 3
RETURN_TIMEOUT = 7200


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--files", type=int, default=250_000)
    parser.add_argument("--changes", type=int, help="default: 16%% of --files")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--log-mib", type=int, default=64)
    parser.add_argument(
        "--keep-log", action="store_true", help="replay the log, if --log-mib holds the changes"
    )
    parser.add_argument("--rate", type=int, default=0, help="of studio load during the return")
    parser.add_argument("--load-seconds", type=int, default=15)
    parser.add_argument("--slaves", type=int, default=0)
    parser.add_argument("--page-cache-size", default="1GiB")
    return parser.parse_args()


def get_median_p99(report: dict[str, Any], begin: float, end: float) -> float:
    """Returns the median p99, in ms, of the timeline's intervals from `begin` to `end` seconds."""
    intervals = [each for each in report["timeline"] if begin <= each["time_ms"] / 1000 <= end]
    return statistics.median(float(interval["p99_ms"]) for interval in intervals)


def measure_return(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    if not arguments.rate:
        return dataclasses.asdict(resync.measure_return(cluster, timeout=RETURN_TIMEOUT))
    options = f"--rate={arguments.rate}", f"--duration={BASELINE_SECONDS + arguments.load_seconds}s"
    nodes = "--nodes=master-1,master-2,master-3,master-4"
    with run_background_bench(cluster, "studio", "--size-divisor=1000", nodes, *options) as report:
        time.sleep(BASELINE_SECONDS)
        cost = resync.measure_return(cluster, timeout=RETURN_TIMEOUT)
    return dataclasses.asdict(cost) | {
        "finished_under_load": cost.seconds < arguments.load_seconds,
        "p99_ms_before": get_median_p99(report, 0, BASELINE_SECONDS),
        "p99_ms_during": get_median_p99(report, BASELINE_SECONDS, BASELINE_SECONDS + cost.seconds),
    }


def measure_cases(cluster: Cluster, arguments: argparse.Namespace) -> None:
    log_size = arguments.log_mib << 20
    cluster.start_all_nodes(
        slaves=arguments.slaves,
        caches=0,
        log_size=log_size,
        page_cache_size=arguments.page_cache_size,
    )
    tree = resync.NumberedTree(cluster)
    start_time = time.monotonic()
    tree.grow_to(arguments.files)
    seconds = round(time.monotonic() - start_time, 2)
    tree_bytes = int(cluster.get_statuses()["master-1"].metrics["tree_bytes"])
    print(json.dumps({"case": "create", "seconds": seconds, "tree_bytes": tree_bytes}), flush=True)
    for case in arguments.cases:
        resync.stop_converged_node(cluster)
        if case == "empty-disk":
            erase_disk(cluster, resync.ABSENT_MASTER)
        else:
            tree.change_files(arguments.changes or arguments.files * 16 // 100, case)
        if not arguments.keep_log:
            resync.overwrite_log(cluster, log_size)
        print(json.dumps({"case": case} | measure_return(cluster, arguments)), flush=True)
        cluster.wait_for_equal_digests(timeout=RETURN_TIMEOUT)


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        measure_cases(cluster, arguments)


if __name__ == "__main__":
    main()
