"""`scrub` must not report a master without the volume's data as ok.

Steps, with three masters:
1. Write more small files than the log holds, and stop the masters.
2. Flip one bit in the manifest of master-1, and start only that master. Its tree is now empty.
3. Run `quorumfs scrub --node master-1`.
Expected: it fails, since no majority confirms the tree. Control: no flipped bit.
"""

import os

import pytest

from regressions.support.cluster import MASTERS, create_directory, wait_until
from regressions.support.node_files import flip_bit
from regressions.support.operated_cluster import OperatedCluster
from regressions.support.runner import Case, Context, check_behavior, run_case


def check_scrub(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--client-timeout", "3s", log_size="4MiB"
    )
    source_directory = create_directory(context.directory / "source")
    for index in range(300):
        (source_directory / str(index)).write_bytes(os.urandom(30_000))
    cluster.run_client("cp", source_directory, "quorumfs:/files")
    cluster.wait_until_replicated()
    cluster.stop_processes(*MASTERS[:3])
    if not context.is_control:
        for path in cluster.get_data_directory("master-1").glob("tree/manifest.*"):
            flip_bit(path, 8)  # Only one of the two files is in use.
    cluster.start_processes("master-1")
    wait_until(lambda: cluster.get_nodes()["master-1"]["state"] != "unreachable", "it answers")
    result = cluster.run_client("scrub", "--node", "master-1", check=False)
    return check_behavior(result.status == 1, f"{result} {result.stdout}")


@pytest.mark.parametrize("case", [Case("empty_master", check_scrub)], ids=str)
def test_scrub_accepts_empty_master(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
