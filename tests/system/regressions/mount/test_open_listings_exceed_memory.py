"""A mount keeps a whole listing for each open directory, outside `memory_limit`.

Steps, with no fault:
1. Create one directory with 30,000 files, and mount cache-1 with the default memory_limit of 256
   MiB.
2. Open that directory 150 times, and read one entry from each descriptor.

Expected: the daemon's resident memory stays within memory_limit plus the documented overheads
(64 MiB and an eighth of memory_limit). The limit here allows 64 MiB more.
With --control, each descriptor is closed after its first entry.
"""

import os
import re
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, create_directory, find_serving_daemon
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("5.6")

FILE_COUNT, DESCRIPTOR_COUNT = 30_000, 150
MAX_RESIDENT_MIB = 256 + 64 + 256 // 8 + 64


def check_daemon_memory(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    source_directory = create_directory(context.directory / "source")
    for index in range(FILE_COUNT):
        (source_directory / f"texture-with-a-long-name-{index}").touch()
    cluster.run_client("cp", source_directory, "quorumfs:/assets")
    mount_point = cluster.mount_node("cache-1")
    cluster.run_client("wait", mount_point)
    listings = [os.scandir(mount_point / "assets") for _ in range(DESCRIPTOR_COUNT)]
    for listing in listings:
        next(listing)
        if context.is_control:
            listing.close()
    status = Path(f"/proc/{find_serving_daemon(context, mount_point)}/status").read_text()
    resident_mib = int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) // 1024
    return check_behavior(
        resident_mib <= MAX_RESIDENT_MIB,
        f"resident={resident_mib} MiB limit={MAX_RESIDENT_MIB} "
        f"MiB after {DESCRIPTOR_COUNT} listings",
    )


@pytest.mark.parametrize(
    "case", [Case("open_listings_exceed_memory", check_daemon_memory, timeout=170)], ids=str
)
def test_open_listings_exceed_memory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
