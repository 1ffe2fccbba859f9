"""Measures the headline: a mixed workload at a fixed rate while masters fail.

Run it as `scripts/benchmark headline`. It prints one JSON line for each rate, whose
`costs_per_second` are measured before the first fault.
"""

import argparse
import collections
import contextlib
import functools
import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.bench import add_mount_options_argument, create_argument_parser, open_temporary_cluster
from harness.bench_run import summarize_report
from harness.cluster import Cluster
from harness.command import BINARY
from harness.disk import LoopDisk, erase_disk, move_to_loop_disks
from harness.lost_client import lose_client
from harness.process import get_cpu_seconds, read_process_counter

MAX_P99_MS = 10
MAX_LATENCY_MS = 150
STALL_SECONDS = 2
DISK_FAULTS = ["stall-sequencer-disk", "stall-follower-disk"]
BACKGROUND_TASKS = ["scrub", "snapshots", "remove-tree", "resync"]
SNAPSHOT_COUNT = 10
REMOVED_DIRECTORY = "removed"


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("rates", type=int, nargs="+", help="operations per second of each run")
    parser.add_argument("--workload", choices=["studio", "farm"], default="studio")
    parser.add_argument("--duration", type=int, default=60, help="seconds per run")
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--size-divisor", type=int, default=1000)
    parser.add_argument("--mounts", type=int, default=0, help="0 uses the client library")
    add_mount_options_argument(parser)
    parser.add_argument("--client-skew", type=float, default=1, help="0 loads all clients equally")
    parser.add_argument("--caches", type=int, default=1)
    parser.add_argument("--page-cache-size", default="1GiB")
    parser.add_argument(
        "--faults",
        nargs="*",
        default=["stop-sequencer", "kill-two"],
        choices=[
            "stop-sequencer",
            "stop-follower",
            "kill-two",
            "lose-client",
            *BACKGROUND_TASKS,
            *DISK_FAULTS,
        ],
        help="injected at even intervals; a disk fault moves the nodes to loop devices, as root",
    )
    parser.add_argument("--output-directory", type=Path, help="for the full report of each run")
    return parser.parse_args()


def inject_fault(cluster: Cluster, disks: dict[str, LoopDisk], fault: str) -> None:
    sequencer = cluster.wait_for_sequencer()
    # The first follower is the sequencer's successor, or else serves the busiest client.
    follower = next(name for name in cluster.get_node_names("master") if name != sequencer)
    if fault == "kill-two":
        cluster.kill_nodes(sequencer, follower)
    elif fault == "lose-client":
        lose_client(cluster, follower, STALL_SECONDS)
    elif fault == "scrub":
        cluster.run_client_command("scrub")
    elif fault == "snapshots":
        for action in ("create", "delete"):
            for index in range(SNAPSHOT_COUNT):
                cluster.run_client_command("snapshot", action, f"snapshot-{index}")
                time.sleep(1)
    elif fault == "remove-tree":
        cluster.run_client_command("rm", "--recursive", f"/{REMOVED_DIRECTORY}")
    elif fault == "resync":
        cluster.kill_nodes(follower)
        erase_disk(cluster, follower)
        cluster.start_node(follower)
    elif fault in DISK_FAULTS:
        with disks[sequencer if "sequencer" in fault else follower].stall_writes():
            time.sleep(STALL_SECONDS)
    else:
        name = sequencer if fault == "stop-sequencer" else follower
        cluster.pause_node(name)
        time.sleep(STALL_SECONDS)
        cluster.resume_node(name)


def mount_nodes(cluster: Cluster, mount_count: int, options: list[str]) -> list[str]:
    """Mounts one master for each six mounts of read nodes. Returns the options for bench."""
    masters = cluster.get_node_names("master")
    read_nodes = [name for name in cluster.get_node_names() if name not in masters]
    for index in range(mount_count):
        if index % 7 == 6:
            cluster.mount_node(masters[index // 7 % len(masters)], *options)
        else:
            cluster.mount_node(read_nodes[index % len(read_nodes)], "--writable", *options)
    paths = ",".join(str(mount.path) for mount in cluster.mounts)
    return [f"--mounts={paths}"] if paths else []


def get_term(cluster: Cluster) -> int:
    return int(max(node.metrics.get("term", 0) for node in cluster.get_statuses().values()))


def read_counters(cluster: Cluster, bench_pid: int) -> dict[str, float]:
    """Returns CPU seconds by kind of process, and the mounts' replies to the kernel."""
    counters: dict[str, float] = collections.defaultdict(float)
    processes = [(name.split("-")[0], cluster.get_pid(name)) for name in cluster.get_node_names()]
    processes += [("mount", mount.daemon.pid) for mount in cluster.mounts]
    for kind, pid in [*processes, ("bench", bench_pid)]:
        counters[f"{kind}_cpu"] += get_cpu_seconds(pid)
        if kind == "mount":
            counters["mount_replies"] += read_process_counter(pid, "io", "syscw")
    if cluster.mounts:
        fields = Path(f"/proc/{cluster.mounts[0].daemon.pid}/schedstat").read_text().split()
        counters["busiest_mount_loop_cpu"] = int(fields[0]) / 1e9
        counters["busiest_mount_loop_run_delay"] = int(fields[1]) / 1e9
    for node in cluster.get_statuses().values():
        for name in ("queries", "mutations"):
            counters[name] += node.metrics.get(f"{name}_total", 0)
    return counters


def measure_costs(cluster: Cluster, bench_pid: int, seconds: float) -> dict[str, float]:
    """Returns the increase per second of each counter."""
    initial = read_counters(cluster, bench_pid)
    start_time = time.monotonic()
    time.sleep(seconds)
    final = read_counters(cluster, bench_pid)
    elapsed = time.monotonic() - start_time
    return {name: round((final[name] - initial[name]) / elapsed, 2) for name in final}


def run_bench(
    cluster: Cluster, options: list[str], duration: int, faults: list[Callable[[], None]]
) -> Any:
    command = [str(BINARY), *options, f"--duration={duration}s", "--warmup=3s", "--json"]
    with subprocess.Popen(
        [*command, f"--config={cluster.config_path}"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as bench:
        assert bench.stderr is not None
        if not any("Measuring for" in line for line in bench.stderr):
            raise RuntimeError(f"bench ended before its measurement: {command}")
        start_time = time.monotonic()
        costs = measure_costs(cluster, bench.pid, duration / (len(faults) + 1) * 0.7)
        for index, run_fault in enumerate(faults, 1):
            fault_time = start_time + duration * index / (len(faults) + 1)
            time.sleep(max(0, fault_time - time.monotonic()))
            run_fault()
        return json.loads(bench.communicate()[0]) | {"costs_per_second": costs}


def meets_limits(report: Any) -> bool:
    latencies = [report["latency"][kind] for kind in ("reads", "mutations")]
    return report["errors"] == 0 and all(
        latency["p99_ms"] <= MAX_P99_MS and latency["max_ms"] <= MAX_LATENCY_MS
        for latency in latencies
    )


def measure_rates(
    cluster: Cluster, arguments: argparse.Namespace, cleanup: contextlib.ExitStack
) -> None:
    cluster.start_all_nodes(caches=arguments.caches, page_cache_size=arguments.page_cache_size)
    disks = {}
    if set(arguments.faults) & set(DISK_FAULTS):
        disks = cleanup.enter_context(move_to_loop_disks(cluster))
    faults: list[Callable[[], None]] = [
        functools.partial(inject_fault, cluster, disks, fault) for fault in arguments.faults
    ]
    options = ["bench", arguments.workload, f"--files={arguments.files}"]
    options.append(f"--client-skew={arguments.client_skew}")
    options.append(f"--size-divisor={arguments.size_divisor}")
    cluster.run_client_command(*options, "--populate-only", timeout=3600)
    removed_tree_options = [*options, f"--directory={REMOVED_DIRECTORY}", "--populate-only"]
    options += mount_nodes(cluster, arguments.mounts, arguments.mount_options)
    for index, rate in enumerate(arguments.rates):
        cluster.start_all_nodes()
        if "remove-tree" in arguments.faults:
            cluster.run_client_command(*removed_tree_options, timeout=3600)
        first_term = get_term(cluster)
        report = run_bench(cluster, [*options, f"--rate={rate}"], arguments.duration, faults)
        summary = summarize_report(report) | {
            "meets_limits": meets_limits(report),
            "elections": get_term(cluster) - first_term,
            "costs_per_second": report["costs_per_second"],
        }
        print(json.dumps(summary), flush=True)
        if arguments.output_directory:
            (arguments.output_directory / f"{index}-{rate}.json").write_text(json.dumps(report))


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        with contextlib.ExitStack() as cleanup:
            measure_rates(cluster, arguments, cleanup)


if __name__ == "__main__":
    main()
