"""On a writable lagging mount, msync drops each stored byte that equals the stale page.

Steps, with no fault, 20 times:
1. A file holds "idle". A writable lagging mount maps it with MAP_SHARED and reads it.
2. A strict mount overwrites it with "BUSY". That pwrite returns.
3. The lagging mount stores the four bytes "done", and msync and fsync succeed.

Expected: unless a call of step 3 fails, the file holds "done".
With --control, `quorumfs wait` runs between steps 2 and 3.
"""

import mmap
import os

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

ROUND_COUNT = 20


def check_store_after_write(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    strict_mount, lagging_mount = cluster.mount_node(), cluster.create_mount_point()
    cluster.run_client("mount", "--node", "cache-1", "--writable", lagging_mount)
    wrong_contents = []
    for index in range(ROUND_COUNT):
        path = strict_mount / f"file-{index}"
        path.write_bytes(b"idle")
        cluster.run_client("wait", lagging_mount)
        with (
            open(lagging_mount / path.name, "r+b") as mapped_file,
            open(path, "r+b") as written_file,
            mmap.mmap(mapped_file.fileno(), 4) as mapping,
        ):
            assert mapping[:] == b"idle"
            cluster.run_client("wait", lagging_mount)
            os.pwrite(written_file.fileno(), b"BUSY", 0)
            if context.is_control:
                cluster.run_client("wait", lagging_mount)
            mapping[:] = b"done"
            if try_call(mapping.flush) or try_call(os.fsync, mapped_file):
                continue
        if (contents := path.read_bytes()) != b"done":
            wrong_contents.append(contents)
    return check_behavior(
        not wrong_contents,
        f"{len(wrong_contents)} of {ROUND_COUNT} files differ from the "
        f"synced store b'done': {sorted(set(wrong_contents))}",
    )


@pytest.mark.parametrize(
    "case", [Case("mapping_drops_stored_bytes", check_store_after_write)], ids=str
)
def test_mapping_drops_stored_bytes(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
