"""On a read-only lagging mount, a removed working directory cannot be left through "..".

Steps: on a read-only mount through a cache, change to /parent/work. Another mount removes that
directory. Wait until the masters have reclaimed it, for up to 15 s. Then read ../file, and call
chdir("..").
Expected: both succeed, as docs/posix.md says and as on strict and writable lagging mounts.
With --control, the lagging mount is writable.
"""

import os
from pathlib import Path

import pytest

from regressions.support.cluster import Cluster, create_directory, poll_until, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.strict_mounts import mount_strict


def check_parent(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, caches=1)
    writer = mount_strict(cluster)
    create_directory(writer / "parent/work")
    (writer / "parent/file").write_bytes(b"data")
    reader = mount_strict(cluster, *(["--writable"] if context.is_control else []), node="cache-1")
    os.getxattr(reader, "quorumfs.newest_txid")
    os.chdir(reader / "parent/work")
    (writer / "parent/work").rmdir()
    poll_until(lambda: try_call(os.stat, ".") == "ESTALE", timeout=15)
    contents = try_call(Path("../file").read_bytes)
    chdir_error = try_call(os.chdir, "..")
    return check_behavior((contents, chdir_error) == (b"data", None), f"{contents=} {chdir_error=}")


@pytest.mark.parametrize("case", [Case("read_only", check_parent)], ids=str)
def test_lagging_removed_directory(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
