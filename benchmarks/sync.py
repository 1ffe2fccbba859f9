"""Times `quorumfs sync` and `quorumfs rm --recursive` on small files, and verifies the copy.

Run it as `scripts/benchmark sync`. It prints one JSON line for each job.
"""

import argparse
import json
import os
import resource
import time
from pathlib import Path

from harness.bench import create_argument_parser, open_temporary_cluster
from harness.cluster import Cluster
from harness.command import Argument, run_command

FILES_PER_DIRECTORY = 100
CHANGED_FILE_STEP = 10  # The second build differs in every tenth file.


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--file-size", type=int, default=1000, help="in bytes")
    return parser.parse_args()


def write_random_files(root: Path, indexes: range, file_size: int) -> None:
    for index in indexes:
        parent_index, directory_index = divmod(index // FILES_PER_DIRECTORY, FILES_PER_DIRECTORY)
        directory = root / str(parent_index) / str(directory_index)
        if index % FILES_PER_DIRECTORY == 0:
            directory.mkdir(parents=True, exist_ok=True)
        (directory / f"file-{index}").write_bytes(os.urandom(file_size))


def fetch_live_bytes(cluster: Cluster) -> int:
    status = json.loads(cluster.run_client_command("status", "--json").stdout)
    return int(status["usage"]["live_bytes"])


def measure_jobs(cluster: Cluster, arguments: argparse.Namespace) -> None:
    def measure_command(job: str, *command: Argument) -> None:
        os.sync()
        initial_live_bytes = fetch_live_bytes(cluster)
        initial_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        start_time = time.monotonic()
        output = cluster.run_client_command(*command).stdout
        seconds = time.monotonic() - start_time
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        summary = {
            "job": job,
            "seconds": round(seconds, 2),
            "files_per_second": round(arguments.files / seconds),
            "user_seconds": round(usage.ru_utime - initial_usage.ru_utime, 2),
            "kernel_seconds": round(usage.ru_stime - initial_usage.ru_stime, 2),
            "added_live_bytes": fetch_live_bytes(cluster) - initial_live_bytes,
            "output": output.strip(),
        }
        print(json.dumps(summary), flush=True)

    source, copy, cache = map(cluster.directory.with_name, ("source", "copy", "cache"))
    os.environ["XDG_CACHE_HOME"] = str(cache)
    write_random_files(source, range(arguments.files), arguments.file_size)
    cluster.start_all_nodes(slaves=0, caches=0)
    for job in ("in", "in-unchanged"):
        measure_command(job, "sync", source, "quorumfs:/build-1")
    for job in ("out", "out-unchanged"):
        measure_command(job, "sync", "quorumfs:/build-1", copy)
    run_command("diff", "--recursive", source, copy, timeout=3600)
    write_random_files(source, range(0, arguments.files, CHANGED_FILE_STEP), arguments.file_size)
    measure_command("in-base", "sync", source, "quorumfs:/build-2", "--base", "quorumfs:/build-1")
    measure_command("rm", "rm", "--recursive", "quorumfs:/build-1")


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        measure_jobs(cluster, arguments)


if __name__ == "__main__":
    main()
