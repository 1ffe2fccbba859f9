"""The parents that `sync` creates must get the access that `mkdir -p` gives them under a default
ACL.

Steps: /team has a default ACL that denies others and lets a group write. Run `sync out
quorumfs:/team/parent/build`.
Expected: /team/parent has the mode of a directory that mkdir creates beside it.
Control: there is no default ACL.
"""

import pytest

from regressions.support.cluster import create_directory, run_command
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.master_set import start_cluster, write_files


def check_parent(context: Context) -> str:
    cluster = start_cluster(context)
    directory = create_directory(cluster.mount_node() / "team")
    if not context.is_control:
        run_command("setfacl", "-d", "-m", "o::---,g:77:rwx", directory)
    cluster.run_client(
        "sync",
        write_files(context.directory / "out", {"file": b"data"}),
        "quorumfs:/team/parent/build",
    )
    expected, actual = (
        create_directory(directory / "sibling").stat().st_mode,
        (directory / "parent").stat().st_mode,
    )
    return check_behavior(actual == expected, f"mkdir_mode={expected:o} sync_mode={actual:o}")


@pytest.mark.parametrize("case", [Case("created_parent", check_parent)], ids=str)
def test_sync_parents_ignore_default_acl(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
