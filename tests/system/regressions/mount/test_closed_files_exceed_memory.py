"""The daemon's memory must stay bounded after programs have read many files through the page
cache.

Steps: with memory_limit = "16MiB", three processes open 300,000 small files of a strict mount
one after another, read each with sendfile, and close it. mmap, and cp to another filesystem, use
the page cache too.
Expected: the daemon's peak resident memory is at most memory_limit plus the documented 64 MiB.
With --control, the files are read with read(2).
"""

import os
import re
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, create_directory
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.blocked_calls import Mount


DIRECTORY_COUNT, FILES_PER_DIRECTORY = 300, 1000
MAX_MEMORY_MIB = 16 + 64


def read_files(uses_sendfile: bool, directory: Path) -> float:
    """Returns the longest time for one file."""
    max_latency = 0.0
    with open(os.devnull, "wb") as output:
        for index in range(FILES_PER_DIRECTORY):
            start_time = time.monotonic()
            descriptor = os.open(f"{directory}/{index}", os.O_RDONLY)
            os.sendfile(output.fileno(), descriptor, 0, 4) if uses_sendfile else os.read(
                descriptor, 4
            )
            os.close(descriptor)
            max_latency = max(max_latency, time.monotonic() - start_time)
    return max_latency


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 1)
    cluster.config_path.write_text('memory_limit = "16MiB"\n' + cluster.config_path.read_text())
    mount = Mount(cluster)
    directories = [mount.path / str(index) for index in range(DIRECTORY_COUNT)]
    create_directory(directories[0])
    for index in range(FILES_PER_DIRECTORY):
        (directories[0] / str(index)).write_bytes(b"data")
    for directory in directories[1:]:
        cluster.run_client("clone", "/0", f"/{directory.name}")
    with ProcessPoolExecutor(3) as executor:
        max_latency = max(executor.map(partial(read_files, not context.is_control), directories))
    peak_mib = (
        int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{mount.daemon.pid}/status").read_text())[0])
        // 1024
    )
    return check_behavior(
        peak_mib <= MAX_MEMORY_MIB,
        f"peak_memory={peak_mib} MiB limit={MAX_MEMORY_MIB} MiB max_latency={max_latency:.2f} s",
    )


@pytest.mark.parametrize("case", [Case("closed_files", run_scenario, timeout=400)], ids=str)
def test_closed_files_exceed_memory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
