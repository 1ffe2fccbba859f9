"""A master whose log still holds every entry must recover from a damaged first leaf.

Steps, with one or three masters and no slave:
1. Write, and stop the masters before their first checkpoint, which would release the log.
2. On each, flip one bit in the leaf that holds the membership. Start them.
Expected: they replay their logs, as in release 0.2.0, and the file is readable.
Control: the bit is in the manifests, which costs the whole tree.
"""

import functools
import os

import pytest

from regressions.support.cluster import MASTERS, create_directory
from regressions.support.node_files import flip_bit
from regressions.support.operated_cluster import OperatedCluster, flip_bit_in_marker
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_recovery(master_count: int, context: Context) -> str:
    names = MASTERS[:master_count]
    cluster = OperatedCluster(context).start_nodes(
        *("--masters", master_count, "--client-timeout", "3s", "--checkpoint-interval", "1h"),
        log_size="64MiB",
    )
    source_directory = create_directory(context.directory / "source")
    for index in range(3000):
        os.symlink(os.urandom(900).hex(), source_directory / str(index))
    cluster.run_client("cp", source_directory, "quorumfs:/links")
    cluster.write_file("/file", b"data")
    cluster.wait_until_replicated()
    cluster.stop_processes(*names)
    for name in names:
        tree_directory = cluster.get_data_directory(name) / "tree"
        if context.is_control:
            for path in tree_directory.glob("manifest.*"):
                if path.stat().st_size:
                    flip_bit(path, 8)
        else:
            flip_bit_in_marker(tree_directory / "pages", b"master-1")
    cluster.start_processes(*names)
    cluster.wait_until_healthy(8, check=False)
    return check_behavior(cluster.read_file("/file") == b"data", cluster.get_status_summary())


@pytest.mark.parametrize(
    "case",
    [
        Case("sole_master", functools.partial(check_recovery, 1)),
        Case("three_masters", functools.partial(check_recovery, 3)),
    ],
    ids=str,
)
def test_damaged_leaf_blocks_log_replay(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
