"""Measures thousands of sessions: at a steady rate, through a rack loss, and in overload.

Run it as `scripts/benchmark clients`. It prints one JSON line for each run.
"""

import argparse
import bisect
from typing import Any

from harness.bench import create_argument_parser, open_temporary_cluster
from harness.bench_run import populate_studio_tree, print_result, start_bench_run
from harness.cluster import Cluster
from harness.process import get_resident_bytes

SCENARIOS = ["steady", "rack-loss", "overload", "overload-rack-loss", "fairness"]
OVERLOAD_FACTOR = 2
INTERVAL_COUNT = 6  # Goodput and memory are reported for this many equal parts of a run.
ARTIST_OPTIONS = ["--clients=1", "--rate=200"]
BUILD_MACHINE_OPTIONS = ["--clients=1", "--concurrency=16384"]


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--scenarios", nargs="+", default=SCENARIOS, choices=SCENARIOS)
    parser.add_argument("--sessions", type=int, nargs="+", default=[1800, 5000])
    parser.add_argument("--rate", type=int, default=50_000, help="of steady and rack-loss")
    parser.add_argument("--duration", type=int, default=30, help="seconds per run")
    parser.add_argument("--threads", type=int, default=12, help="that run the sessions")
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--size-divisor", type=int, default=1000)
    return parser.parse_args()


def compute_client_skew(session_count: int) -> float:
    """Returns the Zipf exponent at which 1% of the sessions make half of the requests."""

    def compute_top_share(skew: float) -> float:
        weights: list[float] = [rank**-skew for rank in range(1, session_count + 1)]
        return sum(weights[: max(session_count // 100, 1)]) / sum(weights)

    skews = [step / 100 for step in range(400)]
    return skews[bisect.bisect_left(skews, 0.5, key=compute_top_share)]


def get_master_memory_mib(cluster: Cluster) -> int:
    """Returns the largest resident size of any master, without its page cache."""
    sizes = []
    for node in cluster.get_statuses().values():
        resident_bytes = get_resident_bytes(cluster.get_pid(node.name))
        sizes.append(resident_bytes - node.metrics.get("page_cache_bytes", 0))
    return round(max(sizes) / 2**20)


def summarize_service(report: Any, duration: int) -> dict[str, Any]:
    """Returns the successful operations per second over time, and the results by client class."""
    interval_ms = duration * 1000 / INTERVAL_COUNT
    counts = [0] * INTERVAL_COUNT
    for entry in report["timeline"]:
        if entry["time_ms"] < duration * 1000:
            counts[int(entry["time_ms"] / interval_ms)] += entry["completed"]
    return {"goodput": [round(count * 1000 / interval_ms) for count in counts]} | {
        f"{name}_p50_p99_max_ms_errors": [
            round(row[key], 1) for key in ("p50_ms", "p99_ms", "max_ms", "errors")
        ]
        for name, row in report["latency_by_client_class"].items()
        if report["options"]["clients"] > 1
    }


def measure_load(cluster: Cluster, scenario: str, options: list[str], duration: int) -> float:
    """Returns the operations per second."""
    memory_mib = []
    client_memory_mib = []
    with start_bench_run(cluster, options, duration) as run:
        for index in range(INTERVAL_COUNT):
            run.wait_until_fraction((index + 0.5) / INTERVAL_COUNT)
            client_memory_mib.append(get_resident_bytes(run.report["pid"]) // 2**20)
            memory_mib.append(get_master_memory_mib(cluster))
    print_result(
        scenario,
        run.report,
        **summarize_service(run.report, duration),
        client_memory_mib=client_memory_mib,
        master_memory_mib=memory_mib,
    )
    return float(run.report["ops_per_second"])


def measure_rack_loss(cluster: Cluster, scenario: str, options: list[str], duration: int) -> None:
    """Kills a rack with two masters: that of the sequencer, if it has two."""
    with start_bench_run(cluster, options, duration) as run:
        nodes = cluster.get_statuses().values()
        racks = [node.rack for node in nodes]
        rack = max(nodes, key=lambda node: (racks.count(node.rack), node.is_sequencer)).rack
        run.wait_until_fraction(0.5)
        cluster.kill_nodes(*(node.name for node in nodes if node.rack == rack))
    print_result(scenario, run.report, **summarize_service(run.report, duration))
    cluster.start_all_nodes()


def measure_fairness(cluster: Cluster, options: list[str], duration: int) -> None:
    measure_load(cluster, "artist-alone", options + ARTIST_OPTIONS, duration)
    # The build machine also covers the artist's warm-up.
    with start_bench_run(cluster, options + BUILD_MACHINE_OPTIONS, duration + 5) as build_machine:
        measure_load(cluster, "artist-beside-build-machine", options + ARTIST_OPTIONS, duration)
    print_result("build-machine", build_machine.report)


def measure_sessions(
    cluster: Cluster, options: list[str], count: int, arguments: argparse.Namespace
) -> None:
    options = [*options, f"--clients={count}", f"--client-skew={compute_client_skew(count)}"]
    options.append(f"--threads={arguments.threads}")
    steady_options = [*options, f"--rate={arguments.rate}"]
    if "steady" in arguments.scenarios:
        measure_load(cluster, f"steady-{count}", steady_options, arguments.duration)
    if "rack-loss" in arguments.scenarios:
        measure_rack_loss(cluster, f"rack-loss-{count}", steady_options, arguments.duration)
    if not {"overload", "overload-rack-loss"} & set(arguments.scenarios):
        return
    rate = measure_load(cluster, f"closed-loop-{count}", options, arguments.duration)
    options.append(f"--rate={round(OVERLOAD_FACTOR * rate)}")
    if "overload" in arguments.scenarios:
        measure_load(cluster, f"overload-{count}", options, arguments.duration)
    if "overload-rack-loss" in arguments.scenarios:
        measure_rack_loss(cluster, f"overload-rack-loss-{count}", options, arguments.duration)


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        cluster.start_all_nodes(slaves=0, caches=0)
        options = populate_studio_tree(cluster, arguments.files, arguments.size_divisor)
        for count in arguments.sessions:
            measure_sessions(cluster, options, count, arguments)
        if "fairness" in arguments.scenarios:
            measure_fairness(cluster, options, arguments.duration)


if __name__ == "__main__":
    main()
