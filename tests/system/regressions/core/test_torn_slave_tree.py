"""A slave whose tree/pages is a torn copy must not count as healthy.

Steps:
1. Create 60 directories of 100 symbolic links, and read one part of the slave's tree/pages.
2. Create 60 more, and read the rest of the file. So the header is newer than one leaf, as in a
   copy whose parts are read in parallel. (A sequential copy has the oldest header, and the
   catch-up then finds the damage.)
3. Start the slave with that file. Wait until `status` says Healthy.
4. Stop all masters, and copy the tree out with `cp --offline --node slave-1`.
Expected: `status` does not say Healthy, or the copy succeeds.
Control: the slave keeps its own file.
"""

import os

import pytest

from regressions.support.cluster import MASTERS, create_directory
from regressions.support.runner import Case, Context, check_behavior, run_case
from regressions.support.operated_cluster import OperatedCluster

PAGE_SIZE = 16384


def create_links(context: Context, cluster: OperatedCluster, name: str) -> None:
    """Returns with the slave stopped after a checkpoint."""
    for index in range(6000):
        directory = create_directory(context.directory / name / f"{index // 100:02d}")
        os.symlink(f"{name}-{index:04d}" + "x" * 200, directory / str(index))
    cluster.run_client("cp", context.directory / name, f"quorumfs:/{name}")
    cluster.wait_until_replicated()
    cluster.stop_processes("slave-1")


def check_torn_copy(context: Context) -> str:
    cluster = OperatedCluster(context).start_nodes(
        "--masters", 3, "--client-timeout", "3s", slaves=1
    )
    pages_path = cluster.get_data_directory("slave-1") / "tree/pages"
    create_links(context, cluster, "first")
    early_contents = pages_path.read_bytes()
    cluster.start_processes("slave-1")
    create_links(context, cluster, "second")
    contents = bytearray(pages_path.read_bytes())
    offset = contents.index(b"second-3000") // PAGE_SIZE * PAGE_SIZE
    if not context.is_control:
        contents[offset : offset + PAGE_SIZE] = early_contents[offset : offset + PAGE_SIZE].ljust(
            PAGE_SIZE, b"\0"
        )
        pages_path.write_bytes(contents)
    cluster.start_processes("slave-1")
    if cluster.wait_until_healthy(check=False).status != 0:
        return "the cluster is not Healthy"
    cluster.stop_processes(*MASTERS[:3])
    result = cluster.run_client(
        "cp",
        "--offline",
        "--node",
        "slave-1",
        "quorumfs:/",
        context.directory / "recovered",
        check=False,
    )
    return check_behavior(result.status == 0, f"cp --offline after status said Healthy: {result}")


@pytest.mark.parametrize("case", [Case("torn_copy", check_torn_copy, timeout=120)], ids=str)
def test_torn_slave_tree(case: Case, is_control: bool) -> None:
    run_case(case, is_control)
