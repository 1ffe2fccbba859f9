"""Records disk use and resident memory while files are overwritten and deleted, and afterwards.

Run it as `scripts/benchmark soak`. It prints one JSON line for each sample.
"""

import argparse
import itertools
import json
import os
import random
import time
from pathlib import Path

from harness import Cluster
from harness.bench import create_argument_parser, open_temporary_cluster
from harness.disk import get_allocated_bytes
from harness.process import get_resident_bytes

KIB = 1 << 10
MIB = 1 << 20
FILE_SIZES = [2 * MIB] * 32 + [200 * KIB] * 32 + [6 * KIB] * 128
SNAPSHOT_COUNT = 2
SAMPLE_SECONDS = 60
DRAIN_SAMPLE_SECONDS = 15


def parse_arguments() -> argparse.Namespace:
    parser = create_argument_parser(__doc__)
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--rate", type=int, default=50, help="changes per second")
    parser.add_argument("--drain-seconds", type=int, default=90, help="sampled after the deletion")
    return parser.parse_args()


class FileSet:
    """Changes files at random through several mounts, and keeps their expected contents."""

    def __init__(self, mount_paths: list[Path]) -> None:
        self.mount_paths = mount_paths
        self.contents: dict[int, bytearray] = {}

    def choose_path(self, index: int) -> Path:
        return random.choice(self.mount_paths) / f"file-{index}"

    def change_file(self) -> None:
        index = random.randrange(len(FILE_SIZES))
        action = random.choices(["overwrite", "replace", "delete"], [90, 5, 5])[0]
        if index not in self.contents or action == "replace":
            self.contents[index] = bytearray(os.urandom(FILE_SIZES[index]))
            self.choose_path(index).write_bytes(self.contents[index])
        elif action == "delete":
            self.delete_file(index)
        else:
            offset = random.randrange(FILE_SIZES[index])
            data = os.urandom(min(FILE_SIZES[index] - offset, 1 << random.randint(9, 18)))
            with self.choose_path(index).open("r+b") as file:
                file.seek(offset)
                file.write(data)
            self.contents[index][offset : offset + len(data)] = data

    def delete_file(self, index: int) -> None:
        assert self.choose_path(index).read_bytes() == self.contents.pop(index), f"index={index}"
        self.choose_path(index).unlink()


def print_sample(cluster: Cluster, files: FileSet, phase: str, seconds: int) -> None:
    usage = json.loads(cluster.run_client_command("status", "--json").stdout)["usage"]
    nodes = cluster.get_statuses().values()
    sample = {
        "phase": phase,
        "seconds": seconds,
        "file_mib": sum(map(len, files.contents.values())) // MIB,
        **{f"{key}_mib": usage[f"{key}_bytes"] // MIB for key in ("live", "snapshot")},
        "disk_mib": {
            node.name: get_allocated_bytes(Path(node.data_directory)) // MIB for node in nodes
        },
        "resident_mib": {
            node.name: get_resident_bytes(cluster.get_pid(node.name)) // MIB for node in nodes
        }
        | {"mount": max(get_resident_bytes(mount.daemon.pid) for mount in cluster.mounts) // MIB},
    }
    print(json.dumps(sample), flush=True)


def run_soak(cluster: Cluster, arguments: argparse.Namespace) -> None:
    cluster.start_all_nodes(log_size="32MiB", feed_size="32MiB")
    files = FileSet([cluster.mount_node(name).path for name in ("master-1", "master-2")])
    print_sample(cluster, files, "empty", 0)
    change_times = itertools.count(time.monotonic(), 1 / arguments.rate)
    for minute in range(arguments.minutes):
        for change_time in itertools.islice(change_times, arguments.rate * SAMPLE_SECONDS):
            time.sleep(max(0, change_time - time.monotonic()))
            files.change_file()
        print_sample(cluster, files, "load", (minute + 1) * SAMPLE_SECONDS)
        if minute >= SNAPSHOT_COUNT:
            cluster.run_client_command("snapshot", "delete", minute - SNAPSHOT_COUNT)
        cluster.run_client_command("snapshot", "create", minute)

    for index in list(files.contents):
        files.delete_file(index)
    for minute in range(arguments.minutes)[-SNAPSHOT_COUNT:]:
        cluster.run_client_command("snapshot", "delete", minute)
    for seconds in range(0, arguments.drain_seconds, DRAIN_SAMPLE_SECONDS):
        time.sleep(DRAIN_SAMPLE_SECONDS)
        print_sample(cluster, files, "deleted", seconds + DRAIN_SAMPLE_SECONDS)


def main() -> None:
    arguments = parse_arguments()
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        run_soak(cluster, arguments)


if __name__ == "__main__":
    main()
