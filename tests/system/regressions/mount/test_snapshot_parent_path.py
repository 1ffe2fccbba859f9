"""A cluster path that leaves DIRECTORY/.snapshots/NAME through `..` names another file than in a
mount.

1. /project/maps/link is a symbolic link to ../../settings. /settings and /project/maps/settings
   differ.
2. After a snapshot, `quorumfs cp` and a mount read /project/maps/.snapshots/first/link/value.

Expected: a cluster path "resolves as in a mount", so both read the same file, or both fail. The
control enters the snapshot at the volume's root.
"""

import pytest

from regressions.support.cluster import Cluster, create_directory, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case


def resolve_parent_in_snapshot(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3)
    root = cluster.mount_node()
    (create_directory(root / "settings") / "value").write_text("/settings in the snapshot")
    (create_directory(root / "project/maps") / "link").symlink_to("../../settings")
    cluster.run_client("snapshot", "create", "first")
    (create_directory(root / "project/maps/settings") / "value").write_text(
        "live /project/maps/settings"
    )
    path = (
        ".snapshots/first/project/maps" if context.is_control else "project/maps/.snapshots/first"
    ) + "/link/value"
    cluster.run_client("cp", f"quorumfs:/{path}", context.directory / "copy", check=False)
    from_command, from_mount = try_call((context.directory / "copy").read_text), try_call(
        (root / path).read_text
    )
    return check_behavior(from_command == from_mount, f"{from_command=} {from_mount=}")


@pytest.mark.parametrize(
    "case", [Case("resolve_parent_in_snapshot", resolve_parent_in_snapshot)], ids=str
)
def test_snapshot_parent_path(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
