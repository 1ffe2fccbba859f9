"""A master must stay within `page_cache_size`, an eighth more and 0.5 GiB.

Three masters have a page cache of 16 MiB, and otherwise the default settings. With no fault, a
client uploads 6,000 files of 30 KiB and one of 384 MiB, and fetches the large one. Then 12
clients upload 32 MiB each.

Expected: no master's peak resident size exceeds 530 MiB. The control has a tenth of the data.
"""

import os
import re
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MIB, Cluster, create_directory
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("master_exceeds_memory")

MAX_RESIDENT_MIB = 16 + 2 + 512


def measure_memory(context: Context) -> str:
    cluster = Cluster(context).start_nodes(
        "--masters", 3, "--page-cache-size", "16MiB", log_size="256MiB"
    )
    divisor = 10 if context.is_control else 1
    source = create_directory(Path("/dev/shm/source"))
    for index in range(6000 // divisor):
        (source / str(index)).write_bytes(os.urandom(30 * 1024))
    cluster.run_client("cp", source, "quorumfs:/small")
    (large := source.with_name("large")).write_bytes(os.urandom(384 * MIB // divisor))
    cluster.run_client("cp", large, "quorumfs:/large")
    cluster.run_client("cp", "--node", "master-1", "quorumfs:/large", large)
    os.truncate(large, 32 * MIB // divisor)
    for process in [
        cluster.start_client("cp", large, f"quorumfs:/copy-{index}") for index in range(12)
    ]:
        process.wait()
    peak_sizes = [
        int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1024
        for pid in cluster.get_pids(["master-1", "master-2", "master-3"])
    ]
    return check_behavior(
        max(peak_sizes) <= MAX_RESIDENT_MIB, f"peak_mib={peak_sizes} limit_mib={MAX_RESIDENT_MIB}"
    )


@pytest.mark.parametrize("case", [Case("measure_memory", measure_memory)], ids=str)
def test_master_exceeds_memory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
