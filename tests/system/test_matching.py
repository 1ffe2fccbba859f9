"""A build that repeats most of an earlier one stores only its new bytes."""

import json
import os
from pathlib import Path

import pytest

from copy_support import MIB, run_sync
from harness import Cluster, ClusterFactory, wait_until
from mount_support import sum_metrics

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


def test_read_nodes_backups_and_du_keep_the_sharing(start_cluster: ClusterFactory) -> None:
    def count_transferred_bytes() -> float:
        cluster.wait_for_equal_digests()
        wait_until(lambda: sum_metrics(cluster, "missing_chunks") == 0, "backfill has ended")
        nodes = cluster.get_statuses()
        return (
            nodes["slave-1"].metrics["chunk_backfilled_bytes_total"]
            + nodes["cache-1"].metrics["chunk_fetched_bytes_total"]
        )

    def publish_build(name: str, contents: bytes) -> None:
        (root / name).mkdir()
        (root / name / "archive").write_bytes(contents)
        cluster.run_client_command("snapshot", "create", name)
        cluster.wait_for_equal_digests()
        mount = cluster.mount_node("cache-1")
        assert (mount.path / name / "archive").read_bytes() == contents

    def measure_stream(*options: str) -> int:
        path = cluster.directory / f"{len(options)}.backup"
        cluster.run_client_command("backup", "send", "new", *options, "--file", path)
        return path.stat().st_size

    cluster = start_cluster(masters=3, slaves=1, caches=1)
    root, contents = cluster.mount_node().path, os.urandom(SIZE)
    publish_build("old", contents)
    initial_size = count_transferred_bytes()
    publish_build("new", contents[:MIB] + os.urandom(100_000) + contents[MIB:])
    assert count_transferred_bytes() - initial_size < SIZE / 2
    assert measure_stream() < 1.25 * SIZE
    assert measure_stream("--base", "old") < SIZE / 4
    cluster.run_client_command("snapshot", "delete", "new")
    output = cluster.run_client_command("du", "--unique", "--json", "/new").stdout
    assert 100_000 <= json.loads(output)["directories"][0]["unique_bytes"] < SIZE / 4


def test_index_size_of_zero_disables_matching(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0, match_index_size=0)
    root, contents = cluster.mount_node().path, os.urandom(MIB)
    for name in "ab":
        (root / name).write_bytes(contents)
    assert get_live_bytes(cluster) >= 2 * MIB
