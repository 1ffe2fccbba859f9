"""Sparse files whose sizes add up to more than 64 bits."""

import json
import os

from harness import Cluster

MAX_FILE_SIZE = 2**63 - 1


def test_du_and_the_xattr_report_the_exact_size(cluster: Cluster) -> None:
    directory = cluster.mount_node().path / "sparse"
    directory.mkdir()
    for name in "abc":
        (directory / name).touch()
        os.truncate(directory / name, MAX_FILE_SIZE)
    assert int(os.getxattr(directory, "quorumfs.byte_count")) == 3 * MAX_FILE_SIZE
    report = json.loads(cluster.run_client_command("du", "--json", "/").stdout)
    assert int(report["directories"][0]["byte_count"]) == 3 * MAX_FILE_SIZE
    assert "24.0 EiB" in cluster.run_client_command("du", "/").stdout
