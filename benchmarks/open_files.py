"""Measures small-file fetches through a lagging mount that has other files open for reading.

Run it as `scripts/benchmark open_files`. Another mount commits continuously, so the txid advances.
It prints the mean microseconds of one open, read and close, by the number of open files, as JSON.
"""

import contextlib
import json
import multiprocessing
import os
import random
import resource
import time
from pathlib import Path

from harness import wait_until
from harness.bench import create_argument_parser, open_temporary_cluster

OPEN_FILE_COUNTS = (0, 1, 500, 2000)
FILE_SIZE = 4096
DURATION_SECONDS = 2


def write_continuously(path: Path) -> None:
    with path.open("wb") as file:
        while True:
            os.pwrite(file.fileno(), os.urandom(100), 0)


def measure_fetches(files: list[tuple[Path, bytes]], open_file_count: int) -> int:
    with contextlib.ExitStack() as stack:
        for path, _ in files[:open_file_count]:
            stack.callback(os.close, os.open(path, os.O_RDONLY))
        fetch_count = 0
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            # The index is log-uniform, which approximates a Zipf distribution.
            path, expected = files[-int(len(files) ** random.random())]
            descriptor = os.open(path, os.O_RDONLY)
            assert os.read(descriptor, FILE_SIZE) == expected
            os.close(descriptor)
            fetch_count += 1
    return round(DURATION_SECONDS * 1e6 / fetch_count)


def main() -> None:
    arguments = create_argument_parser(__doc__).parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with open_temporary_cluster(arguments.scratch_directory) as cluster:
        cluster.start_all_nodes(masters=1, slaves=0, caches=1)
        strict, lagging = (cluster.mount_node(name).path for name in ("master-1", "cache-1"))
        files = [(lagging / str(index), os.urandom(FILE_SIZE)) for index in range(2500)]
        for path, data in files:
            (strict / path.name).write_bytes(data)
        (strict / "log").touch()
        wait_until((lagging / "log").exists, "all files are visible")
        cluster.run_client_command("cache", "warm", "/")
        writer = multiprocessing.Process(target=write_continuously, args=(strict / "log",))
        writer.start()
        try:
            results = {count: measure_fetches(files, count) for count in OPEN_FILE_COUNTS}
        finally:
            writer.kill()
            writer.join()
    print(json.dumps(results))


if __name__ == "__main__":
    main()
