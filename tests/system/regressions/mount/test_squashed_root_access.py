"""On a lagging mount, root keeps its capabilities in the kernel's checks although the credential
squashes it.

1. Uid 1001 owns a 0600 file, a 0700 directory and a 0600 FIFO.
2. Root uses them through a mount of a slave whose credential does not allow root.

Expected: root counts as uid 65534, so access(R_OK) is false, and chdir and the FIFO's open fail
with EACCES, as the file's open does. The control mounts a master with the same credential.
"""

import os

import pytest

from harness import mark_known_bug
from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case

pytestmark = mark_known_bug("2.33", is_deterministic=True)


def check_squashed_root(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, slaves=1)
    admin_root = cluster.mount_node()
    (admin_root / "file").touch(0o600)
    os.mkdir(admin_root / "directory", 0o700)
    os.mkfifo(admin_root / "fifo", 0o600)
    for path in admin_root.iterdir():
        os.chown(path, 1001, 1001)
    root = cluster.mount_node(
        "master-1" if context.is_control else "slave-1", cluster.issue_credential("squashed")
    )
    cluster.run_client("wait", root)
    assert try_call(os.open, root / "file", os.O_RDONLY) == "EACCES"
    results = [
        os.access(root / "file", os.R_OK),
        try_call(os.chdir, root / "directory"),
        try_call(lambda: os.close(os.open(root / "fifo", os.O_RDWR))),
    ]
    return check_behavior(
        results == [False, "EACCES", "EACCES"],
        "is_readable={} chdir_error={} fifo_error={}".format(*results),
    )


@pytest.mark.parametrize("case", [Case("check_squashed_root", check_squashed_root)], ids=str)
def test_squashed_root_access(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
