"""A link followed by an unlink moves any amount of data into a directory with a quota.

1. /limited has a quota of 1 MiB and 2 files. Uid 1002 writes 5 files of 2 MiB outside it.
2. For each file, it calls link into /limited, and then unlink of the old name.

Expected: a call fails with EDQUOT, and the directory's totals stay within its quota. The control
uses rename.
"""

import os
from pathlib import Path

import pytest

from regressions.support.programs import call_as_user
from regressions.support.cluster import MIB, Cluster, create_directory
from regressions.support.runner import Case, Context, check_behavior, run_case

UID, MAX_FILE_COUNT = 1002, 2


def move_into_quota(context: Context) -> str:
    def publish_file(source: Path, destination: Path) -> None:
        source.write_bytes(os.urandom(2 * MIB))
        if context.is_control:
            return os.rename(source, destination)
        os.link(source, destination)
        os.unlink(source)

    cluster = Cluster(context).start_nodes("--masters", 3)
    root = cluster.mount_node()
    limited = create_directory(root / "limited")
    os.chown(limited, UID, UID)
    cluster.run_client("quota", "set", "/limited", "--size", "1MiB", "--files", MAX_FILE_COUNT)
    errors = {call_as_user(UID, publish_file, root / name, limited / name) for name in "abcde"} - {
        None
    }
    byte_count, file_count = (
        int(os.getxattr(limited, f"quorumfs.{name}")) for name in ("byte_count", "file_count")
    )
    return check_behavior(
        byte_count <= MIB and file_count <= MAX_FILE_COUNT,
        f"{byte_count=} max_bytes={MIB} {file_count=} max_file_count={MAX_FILE_COUNT} {errors=}",
    )


@pytest.mark.parametrize("case", [Case("move_into_quota", move_into_quota)], ids=str)
def test_quota_hard_link(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
