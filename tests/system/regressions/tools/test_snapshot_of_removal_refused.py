"""`cp` refuses to restore from a snapshot that was taken during a `quorumfs rm`, if its operand
does not spell out `.snapshots`.

Steps: kill `quorumfs rm --recursive /art` once it has marked the directory, and take a snapshot.
Copy `art` from a `--snapshot` mount, or by a relative path from within `.snapshots`.

Expected: status 0, as for an absolute path through `.snapshots`. The message asks to remove an
xattr, which a snapshot does not allow.
With --control, the snapshot is taken before the `rm`.
"""

import functools
import os

import pytest

from regressions.support.copying import pause_when, start_cluster, write_bulk_files
from regressions.support.runner import Case, Context, check_behavior, run_case

FILE_COUNT = 10_000


def check_restore(is_snapshot_mount: bool, context: Context) -> str:
    cluster = start_cluster(context)
    write_bulk_files(context.directory / "art/files", FILE_COUNT)
    cluster.run_client("cp", context.directory / "art", "quorumfs:/art")
    mount = cluster.mount_node()
    if context.is_control:
        cluster.run_client("snapshot", "create", "hourly")
    process = cluster.start_client("rm", "--recursive", "/art")
    with pause_when(process, lambda: os.listxattr(mount / "art")):
        process.kill()
    if not context.is_control:
        cluster.run_client("snapshot", "create", "hourly")
    directory = mount / ".snapshots/hourly"
    if is_snapshot_mount:
        directory = cluster.create_mount_point()
        cluster.run_client("mount", "--snapshot", "hourly", directory)
    result = cluster.run_client("cp", "art", "quorumfs:/restored", cwd=directory, check=False)
    return check_behavior(result.status == 0, str(result))


@pytest.mark.parametrize(
    "case",
    [
        Case("snapshot_mount", functools.partial(check_restore, True)),
        Case("relative_path", functools.partial(check_restore, False)),
    ],
    ids=str,
)
def test_snapshot_of_removal_refused(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
