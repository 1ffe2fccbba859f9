"""A `sync` that is repeated after a power cut of the fetching machine must leave the right
contents.

Steps:
1. Publish a build of eight files, each with data and then a hole of 1 MiB, as a disk image or a
   padded archive has.
2. Fetch it with `quorumfs sync` to an ext4 filesystem with default options, on a loop device.
3. After 8 s, cut the power of that filesystem: EXT4_IOC_SHUTDOWN drops all that it has not
   written. Mount it again.
4. Repeat the `sync`.

Expected: the repeated `sync` fails, or every file equals its source.
With --control, the files end in written zeros instead of a hole.
"""

import fcntl
import os
import struct
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MIB, Cluster, create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def simulate_power_cut(image: Path, mount_point: Path) -> None:
    descriptor = os.open(mount_point, os.O_RDONLY)
    assert (
        os.fstat(descriptor).st_dev != image.stat().st_dev
    ), "mount_point must be the loop device's filesystem"
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    run_command("umount", mount_point)
    run_command("mount", "-o", "loop", image, mount_point)


def run_scenario(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    os.environ["XDG_CACHE_HOME"] = str(context.directory / "disk/cache")
    source = create_directory(context.directory / "source")
    contents = {f"file-{index}": os.urandom(2 * MIB) + bytes(MIB) for index in range(8)}
    for name, content in contents.items():
        (source / name).write_bytes(content if context.is_control else content[:-MIB])
        os.truncate(source / name, len(content))
    cluster.run_client("sync", source, "quorumfs:/build")

    image, disk = context.directory / "disk.img", create_directory(context.directory / "disk")
    run_command("mkfs.ext4", "-q", "-b", 4096, image, "128M")
    run_command("mount", "-o", "loop", image, disk)
    cluster.run_client("sync", "quorumfs:/build", disk / "build")
    time.sleep(8)  # ext4 commits its journal after 5 s, and writes file data after 30 s.
    simulate_power_cut(image, disk)

    result = cluster.run_client("sync", "quorumfs:/build", disk / "build", check=False)
    if result.status:
        return f"the repeated sync fails: {result}"
    actual = {name: (disk / "build" / name).read_bytes() for name in contents}
    wrong_names = [name for name in contents if actual[name] != contents[name]]
    zeroed_count = sum(not any(actual[name]) for name in wrong_names)
    return check_behavior(
        not wrong_names,
        f"the repeated sync exits with 0; {len(wrong_names)} of 8 files differ, "
        f"{zeroed_count} hold only zeros: {(result.stdout + result.stderr).strip()}",
    )


@pytest.mark.parametrize(
    "case", [Case("power_cut_zeroes_fetched_files", run_scenario, 90)], ids=str
)
def test_power_cut_zeroes_fetched_files(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
