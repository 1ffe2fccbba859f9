"""Measures streaming writes of 1 MiB, and the CPU time that they cost the masters.

Run it as `scripts/benchmark stream_write`. It prints one JSON line for each number of writers.
"""

import argparse
import contextlib
import json
import os
import sys
import tempfile
from pathlib import Path

from harness.cluster import Cluster


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("writer_counts", type=int, nargs="+", help="writes in flight in each run")
    parser.add_argument("--duration", default="5s", help="of each run")
    parser.add_argument("--mounts", type=int, default=0, help="0 uses the client library")
    parser.add_argument("--slaves", type=int, default=0)
    parser.add_argument("--scratch-directory", type=Path, default=Path("/var/tmp"))
    return parser.parse_args()


def get_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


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
    with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as directory:
        cluster = Cluster(Path(directory) / "cluster")
        try:
            measure_writes(cluster, arguments)
        finally:
            with contextlib.redirect_stdout(sys.stderr):
                cluster.close()


if __name__ == "__main__":
    main()
