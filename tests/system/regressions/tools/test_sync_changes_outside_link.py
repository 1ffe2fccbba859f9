"""`sync` must not change a file outside its destination through a hard link.

Steps: sync a private file, and keep that version with `cp -al`, as backup rotation does. The
source file has a second link outside the source, as in a package store. Give it another owner
and mode 0644, and sync again.
Expected: the kept version still has its owner and mode 0600, as it does when the source has one
link. Control: the source file has one link.
"""

import os
import stat

import pytest

from regressions.support.cluster import create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.small_cluster import start_cluster


def sync_linked_file(context: Context) -> str:
    cluster = start_cluster(context)
    mount = cluster.mount_node()
    source_file = create_directory(context.directory / "source") / "file"
    source_file.write_text("contents")
    source_file.chmod(0o600)
    if not context.is_control:
        os.link(source_file, context.directory / "store-entry")
    cluster.run_client("sync", source_file.parent, "quorumfs:/current")
    run_command("cp", "-al", mount / "current", mount / "previous")
    os.chown(source_file, 1001, 1001)
    source_file.chmod(0o644)
    cluster.run_client("sync", source_file.parent, "quorumfs:/current")
    status = (mount / "previous" / "file").stat()
    mode = stat.S_IMODE(status.st_mode)
    return check_behavior(
        (status.st_uid, mode) == (0, 0o600),
        f"/previous/file has uid={status.st_uid} mode={mode:04o}",
    )


@pytest.mark.parametrize("case", [Case("sync_linked_file", sync_linked_file)], ids=str)
def test_sync_changes_outside_link(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
