"""A real tree goes in through one master and comes back identical through every node."""

from pathlib import Path

from harness import Cluster, run_command

SOURCE_TREE = Path("/usr/include/linux")


def test_tree_is_identical_through_every_node(cluster: Cluster) -> None:
    run_command("cp", "-a", SOURCE_TREE, cluster.mount_node().path / "tree")
    cluster.wait_for_equal_digests()
    for name in cluster.get_node_names():
        run_command("diff", "-r", SOURCE_TREE, cluster.mount_node(name).path / "tree")
    assert cluster.run_client_command("scrub").stdout.count(": ok: ") == 7
