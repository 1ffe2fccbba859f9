"""A build that repeats most of an earlier one stores only its new bytes."""

import json
import os
from pathlib import Path

import pytest

from copy_support import MIB, run_sync
from harness import Cluster, ClusterFactory

pytestmark = pytest.mark.needs_root

SIZE = 8 * MIB


def get_live_bytes(cluster: Cluster) -> int:
    status = json.loads(cluster.run_client_command("status", "--json").stdout)
    return int(status["usage"]["live_bytes"])


def test_each_tool_stores_only_the_new_bytes_also_after_a_restart(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    archives = [os.urandom(SIZE)]
    cluster.mount_node().path.joinpath("0").write_bytes(archives[0])
    cluster.wait_for_equal_digests()
    cluster.mounts[0].unmount()
    cluster.stop_all_nodes()
    cluster.start_all_nodes()

    for offset in range(MIB, 5 * MIB, MIB):
        archives.append(archives[-1][:offset] + os.urandom(1001) + archives[-1][offset:])
    root = cluster.mount_node().path
    (root / "1").write_bytes(archives[1])
    with (cluster.mount_node(None, "--writeback").path / "2").open("wb") as file:
        file.write(archives[2])
        os.fsync(file.fileno())
    (scratch_directory / "build").mkdir()
    (scratch_directory / "build/4").write_bytes(archives[3])
    cluster.run_client_command("cp", scratch_directory / "build/4", "quorumfs:/3")
    (scratch_directory / "build/4").write_bytes(archives[4])
    run_sync(cluster, scratch_directory / "build", "quorumfs:/build")

    assert get_live_bytes(cluster) < 1.75 * SIZE
    for name, contents in zip(["0", "1", "2", "3", "build/4"], archives, strict=True):
        assert (root / name).read_bytes() == contents


def test_index_size_of_zero_disables_matching(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0, match_index_size=0)
    root, contents = cluster.mount_node().path, os.urandom(MIB)
    for name in "ab":
        (root / name).write_bytes(contents)
    assert get_live_bytes(cluster) >= 2 * MIB
