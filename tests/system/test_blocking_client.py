"""The client library's blocking interface."""

import os

from harness import BINARY, Cluster, run_command


def test_blocking_client(cluster: Cluster) -> None:
    environment = os.environ | {"QUORUMFS_CONFIG": str(cluster.config_path)}
    run_command(BINARY.with_name("blocking_client_test"), env=environment)
