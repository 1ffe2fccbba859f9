"""`--offline` must show an acknowledged write that had reached the surviving node.

Steps: with three masters and a slave, write a file, and kill all nodes at once. Start one node, and
copy the file out of it with `cp --offline`. The sequencer has the write in its log, and the slave
had served it.
Expected: the copy equals the file.
With --control, another write follows, and the slave is stopped with SIGTERM.
"""

import functools
import os
import signal

import pytest

from harness import mark_known_bug
from regressions.support.cluster import wait_until
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case, send_signal

pytestmark = mark_known_bug("K5")

DATA = b"acknowledged"


def recover_last_write(role: str, context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes("--masters", 3, slaves=1)
    root = cluster.mount_node()
    descriptor = os.open(root / "file", os.O_WRONLY | os.O_CREAT)
    cluster.stop_processes("slave-1")  # Its checkpoint then has the empty file.
    cluster.start_processes("slave-1")
    cluster.wait_until_replicated()
    nodes = cluster.get_nodes()
    sequencer = next(name for name, node in nodes.items() if node["is_sequencer"])
    survivor = sequencer if role == "master" else "slave-1"
    os.write(descriptor, DATA)
    if role == "slave" or context.is_control:
        cluster.wait_until_replicated()
    if context.is_control:
        (root / "later").mkdir()
        cluster.stop_processes("slave-1")
        del nodes["slave-1"]
    send_signal([node["pid"] for node in reversed(nodes.values())], signal.SIGKILL)
    cluster.kill_processes(*nodes)
    cluster.start_processes(survivor)
    wait_until(
        lambda: cluster.get_nodes()[survivor]["state"] in ("no_quorum", "catching_up"),
        f"{survivor} answers",
    )
    result = cluster.read_file("/file", "--offline", "--node", survivor)
    return check_behavior(result == DATA, f"result={result!r}")


@pytest.mark.parametrize(
    "case",
    [Case(role, functools.partial(recover_last_write, role)) for role in ("master", "slave")],
    ids=str,
)
def test_offline_omits_last_writes(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
