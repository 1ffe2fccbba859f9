"""`sync --delete` must stop a local deletion at a mount point, also if the source has a
directory of that name.

Steps: the source has an empty directory `cache`. Another filesystem with a file is mounted on
workspace/cache.
Expected: that file stays.
Control: the source has no such directory.
"""

import pytest

from regressions.support.cluster import create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files


def check_deletion(context: Context) -> str:
    cluster, source = start_cluster(context), write_files(
        context.directory / "out", {"file": b"data"}
    )
    if not context.is_control:
        (source / "cache").mkdir()
    cluster.run_client("sync", source, "quorumfs:/build")
    mount_point = create_directory(context.directory / "workspace/cache")
    run_command("mount", "-t", "tmpfs", "tmpfs", mount_point)
    write_files(mount_point, {"shared/asset": b"only copy"})
    result = cluster.run_client(
        "sync", "--delete", "quorumfs:/build", mount_point.parent, check=False
    )
    exists = (mount_point / "shared/asset").exists()
    return check_behavior(exists, f"sync {result} asset_exists={exists}")


@pytest.mark.parametrize("case", [Case("matching_directory", check_deletion)], ids=str)
def test_sync_deletes_inside_mount_point(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
