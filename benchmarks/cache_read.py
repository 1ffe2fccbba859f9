"""Measures streaming reads from one warm cache, through the library and through one mount.

Run it as `scripts/benchmark cache_read`. It prints the MB/s of each run as JSON.
"""

import argparse
import json

from harness.bench import create_argument_parser, open_temporary_cluster
from harness.cluster import Cluster


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--runs", type=int, default=3, help="of each scenario")
    return parser.parse_args()


def measure_reads(cluster: Cluster, options: list[str]) -> int:
    result = cluster.run_client_command("bench", "stream-read", "--json", *options)
    return int(json.loads(result.stdout)["read_bytes_per_second"] / 1e6)


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        cluster.start_all_nodes(masters=1, slaves=0, caches=1)
        mount = f"--mounts={cluster.mount_node('cache-1').path}"
        library = ["--nodes=cache-1", "--clients=8", "--threads=8", "--concurrency=8"]
        # The files are larger than the memory of the cache node, so it reads them from its disk.
        files = ["--files=8", "--file-size=512MiB"]
        scenarios = {
            "library-8-readers": library,
            "mount-8-readers": [mount, "--concurrency=8"],
            "mount-1-reader": [mount, "--concurrency=1"],
            "mount-1-reader-128KiB": [mount, "--concurrency=1", "--block-size=128KiB"],
        }
        measure_reads(cluster, files + library)
        cluster.run_client_command("cache", "warm", "/bench")
        results = {
            name: [measure_reads(cluster, files + options) for _ in range(arguments.runs)]
            for name, options in scenarios.items()
        }
    print(json.dumps(results))


if __name__ == "__main__":
    main()
