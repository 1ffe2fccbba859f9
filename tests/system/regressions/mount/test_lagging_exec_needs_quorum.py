"""Without a quorum, a writable lagging mount cannot start a program that it can read.

Steps: copy a program to a writable mount of a slave, and run it. Stop two of three masters. Read
the program, and run it again.
Expected: both succeed.
With --control, the mount is read-only.
"""

import shutil
import subprocess

import pytest

from regressions.support.cluster import Cluster, try_call
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_exec_without_quorum(context: Context) -> str:
    cluster = Cluster(context).start_nodes("--masters", 3, "--client-timeout", "3s", slaves=1)
    shutil.copy("/bin/true", cluster.mount_node() / "program")
    mount_point = cluster.create_mount_point()
    options = [] if context.is_control else ["--writable"]
    cluster.run_client("mount", "--node", "slave-1", *options, mount_point)
    cluster.run_client("wait", mount_point)
    program = mount_point / "program"
    subprocess.run([program], check=True)
    for name in ("master-2", "master-3"):
        cluster.run_control("stop", name)
    assert program.read_bytes()
    result = try_call(subprocess.call, [program])
    return check_behavior(result == 0, f"read succeeded, and execve gave {result}")


@pytest.mark.parametrize("case", [Case("exec", check_exec_without_quorum)], ids=str)
def test_lagging_exec_needs_quorum(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
