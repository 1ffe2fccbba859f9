"""Measures streaming writes of 1 MiB, and the CPU time that they cost the masters.

Run it as `scripts/benchmark stream_write`. It prints one JSON line for each number of writers.
"""

import argparse
import json

from harness.bench import create_argument_parser, open_temporary_cluster
from harness.cluster import Cluster
from harness.process import get_cpu_seconds


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("writer_counts", type=int, nargs="+", help="writes in flight in each run")
    parser.add_argument("--duration", default="5s", help="of each run")
    parser.add_argument("--mounts", type=int, default=0, help="0 uses the client library")
    parser.add_argument("--slaves", type=int, default=0)
    return parser.parse_args()


def measure_writes(cluster: Cluster, arguments: argparse.Namespace) -> None:
    cluster.start_all_nodes(slaves=arguments.slaves, caches=0)
    masters = cluster.get_node_names("master")
    pids = [cluster.get_pid(name) for name in masters]
    options = ["bench", "stream-write", "--json", "--keep-files", "--duration", arguments.duration]
    for index in range(arguments.mounts):
        cluster.mount_node(masters[index % len(masters)])
    if cluster.mounts:
        options.append("--mounts=" + ",".join(str(mount.path) for mount in cluster.mounts))
    for writer_count in arguments.writer_counts:
        initial_cpu_seconds = sum(map(get_cpu_seconds, pids))
        result = cluster.run_client_command(*options, f"--concurrency={writer_count}")
        cpu_seconds = sum(map(get_cpu_seconds, pids)) - initial_cpu_seconds
        report = json.loads(result.stdout)
        summary = {
            "writers": writer_count,
            "mb_per_second": round(report["written_bytes_per_second"] / 1e6),
            "cores_per_master": round(cpu_seconds / report["elapsed_seconds"] / len(pids), 1),
        }
        print(json.dumps(summary), flush=True)


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        measure_writes(cluster, arguments)


if __name__ == "__main__":
    main()
