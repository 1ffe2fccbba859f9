"""Each open directory holds a private copy of its whole listing, outside memory_limit.

Steps: a mount with memory_limit = 16MiB opens a directory of 8,000 files 300 times, and reads
one entry through each descriptor.
Expected: the daemon's resident memory stays within memory_limit + 64 MiB + 2 KiB per open file.
The check allows twice that.
With --control, each descriptor is closed before the next is opened.
"""

import os
from pathlib import Path

import pytest

from harness import mark_known_bug
from regressions.support.cluster import MIB, create_directory, find_serving_daemon
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import PAGE_SIZE, mount_strict, start_cluster

pytestmark = mark_known_bug("5.6")

FILE_COUNT, OPEN_COUNT, MAX_RESIDENT_MIB = 8000, 300, 2 * (16 + 64 + 1)


def check_memory(context: Context) -> str:
    cluster = start_cluster(context)
    source = create_directory(Path("/dev/shm/source"))
    for index in range(FILE_COUNT):
        (source / f"texture_{index:06}_diffuse.png").touch()
    cluster.run_client("cp", source, "quorumfs:/assets")
    config_path = cluster.directory / "small.toml"
    config_path.write_text('memory_limit = "16MiB"\n' + cluster.config_path.read_text())
    mount_point = mount_strict(cluster, config_path=config_path)
    listings = []
    for _ in range(OPEN_COUNT):
        listings.append(os.scandir(mount_point / "assets"))
        next(listings[-1])
        if context.is_control:
            listings.pop().close()
    statm = Path(f"/proc/{find_serving_daemon(context, mount_point)}/statm").read_text()
    resident_mib = int(statm.split()[1]) * PAGE_SIZE // MIB
    return check_behavior(
        resident_mib <= MAX_RESIDENT_MIB,
        f"resident={resident_mib} MiB, limit={MAX_RESIDENT_MIB} MiB",
    )


@pytest.mark.parametrize("case", [Case("listing_memory", check_memory, timeout=150)], ids=str)
def test_listing_memory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
