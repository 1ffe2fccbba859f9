"""An upload must not publish a mixture of two versions of a file whose build tool fixes its
modification time.

Steps: run `sync --checksum --atomic` of a file of 256 MiB. Pause it once it has read 16 MiB.
Rewrite the file with other bytes, give it the same fixed modification time, and let `sync`
continue.
Expected: `sync` fails, or the published file is one of the two versions.
Control: the second version has another modification time.
"""

import os
import time
from pathlib import Path

import pytest

from regressions.support.cluster import MIB, pause_processes
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files

SIZE = 256 * MIB
FIXED_TIME = 315_532_800


def check_upload(context: Context) -> str:
    cluster = start_cluster(context)
    path = write_files(context.directory / "out", {"game.pak": b"1" * SIZE}) / "game.pak"
    os.utime(path, (FIXED_TIME, FIXED_TIME))
    process = cluster.start_client("sync", "--checksum", "--atomic", path.parent, "quorumfs:/build")
    while int(Path(f"/proc/{process.pid}/io").read_text().split()[1]) < 16 * MIB:
        assert process.poll() is None, "sync ended before it was paused"
    with pause_processes([process.pid]):
        time.sleep(0.2)
        path.write_bytes(b"2" * SIZE)
        os.utime(path, (FIXED_TIME, FIXED_TIME + context.is_control))
    if status := process.wait(30):
        return f"sync status={status}"
    with open(cluster.mount_node() / "build/game.pak", "rb") as file:
        samples = b"".join(os.pread(file.fileno(), 1, offset) for offset in range(0, SIZE, MIB))
    return check_behavior(
        len(set(samples)) == 1,
        f"sync status=0 old_mib={samples.count(b'1')} new_mib={samples.count(b'2')}",
    )


@pytest.mark.parametrize("case", [Case("rewritten_source", check_upload)], ids=str)
def test_fixed_time_hides_source_change(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
