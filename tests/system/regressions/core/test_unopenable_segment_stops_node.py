"""A segment file that cannot be opened must be repaired like a missing one.

Steps, with three masters on ext4 disks:
1. Write two files with a restart between, which gives two segment files. Stop the masters.
2. On master-1 and master-2, flip one bit in the ext4 inode of a different segment file. open
   then fails with EBADMSG.
3. Start the masters, and read both files.
Expected: both files are readable, since each segment has two intact copies.
Control: those segment files are deleted instead.
"""

import os
import re
from pathlib import Path

import pytest

from regressions.support.cluster import MASTERS, MIB, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

NAMES = MASTERS[:3]
ACCESS_TIME_OFFSET = 8


def flip_inode_bit(image_path: Path, inode: int) -> None:
    output = run_command("debugfs", "-R", f"imap <{inode}>", image_path).stdout
    block, offset = re.findall(r"block (\d+), offset (0x\w+)", output)[0]
    position = int(block) * 4096 + int(offset, 16) + ACCESS_TIME_OFFSET
    with open(image_path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 1]), position)


def check_unopenable_segments(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, "--client-timeout", "5s")
    contents = {name: os.urandom(MIB) for name in NAMES[:2]}
    source_path = context.directory / "source"
    for name, data in contents.items():
        source_path.write_bytes(data)
        cluster.start_processes(*[master for master in NAMES if not cluster.find_pid(master)])
        cluster.run_client("cp", source_path, f"quorumfs:/{name}")
        cluster.wait_until_replicated()
        cluster.stop_processes(*NAMES)
    for index, name in enumerate(NAMES[:2]):
        image_path, directory = cluster.move_to_loop_disk(
            name, 512 * MIB
        ), cluster.get_data_directory(name)
        segment_path = sorted((directory / "chunks").glob("*.segment"))[index]
        if context.is_control:
            segment_path.unlink()
            continue
        inode = segment_path.stat().st_ino
        run_command("umount", directory)
        flip_inode_bit(image_path, inode)
        run_command("mount", "-o", "loop", image_path, directory)
    for name in NAMES:
        cluster.run_control("start", name, check=False)
    cluster.wait_until_healthy(10, check=False)
    readable_count = sum(cluster.read_file(f"/{name}") == data for name, data in contents.items())
    return check_behavior(
        readable_count == 2,
        f"readable_count={readable_count} "
        f"log={cluster.read_log('master-1').splitlines()[-1]!r}",
    )


@pytest.mark.parametrize("case", [Case("unopenable_segments", check_unopenable_segments)], ids=str)
def test_unopenable_segment_stops_node(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
