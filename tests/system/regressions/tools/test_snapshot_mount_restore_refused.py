"""A directory of a `--snapshot` mount is not the live directory, so it can be copied over that.

Steps: take a snapshot, overwrite /art/hero, and mount the snapshot. Run `quorumfs cp MOUNT/art/.
quorumfs:/art`.
Expected: status 0, and the file is restored.
Control: the source is the same snapshot in `.snapshots` of a live mount.
"""

import pytest

from regressions.support.cluster import create_directory
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import start_cluster


def restore_directory(context: Context) -> str:
    cluster = start_cluster(context)
    live_mount, snapshot_mount = cluster.mount_node(), cluster.create_mount_point()
    path = create_directory(live_mount / "art") / "hero"
    path.write_text("original")
    cluster.run_client("snapshot", "create", "monday")
    path.write_text("overwritten")
    cluster.run_client("mount", "--snapshot", "monday", snapshot_mount)
    source_root = live_mount / ".snapshots" / "monday" if context.is_control else snapshot_mount
    result = cluster.run_client("cp", f"{source_root}/art/.", "quorumfs:/art", check=False)
    return check_behavior(
        result.status == 0 and path.read_text() == "original",
        f"{result} contents={path.read_text()}",
    )


@pytest.mark.parametrize("case", [Case("restore_directory", restore_directory)], ids=str)
def test_snapshot_mount_restore_refused(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
