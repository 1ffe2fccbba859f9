"""The client library's blocking interface."""

import os

from harness import BINARY, Cluster, run_command


def test_blocking_client(cluster: Cluster) -> None:
    # The library cannot create what BlockingClientTest.FollowsSymbolicLinks needs.
    builds = cluster.mount_node().path / "builds"
    (builds / "42").mkdir(parents=True)
    (builds / "42/game.pak").write_text("old")
    (builds / "latest").symlink_to("42")
    (builds / "pak").symlink_to("latest/game.pak")
    cluster.run_client_command("snapshot", "create", "before")
    environment = os.environ | {"QUORUMFS_CONFIG": str(cluster.config_path)}
    run_command(BINARY.with_name("blocking_client_test"), env=environment)
