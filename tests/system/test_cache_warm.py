"""`quorumfs cache warm`."""

import os

from harness import Cluster, ClusterFactory
from harness.disk import LoopDisk


def test_warm_cache_serves_a_tree_without_fetching(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=2)

    def get_fetch_counts(name: str) -> tuple[float, float]:
        metrics = cluster.get_statuses()[name].metrics
        return metrics["chunk_fetched_bytes_total"], metrics["cache_fetched_ranges_total"]

    root = cluster.mount_node().path
    (root / "build/data").mkdir(parents=True)
    (root / "build/link").symlink_to("data")
    files = {f"build/data/{size}": os.urandom(size) for size in [0, 10, 50_000, 5_000_000]}
    for path, contents in files.items():
        (root / path).write_bytes(contents)

    output = cluster.run_client_command("cache", "warm", "--node", "cache-1", "/build").stdout
    assert output.startswith("cache-1: warmed: 4 files")
    assert get_fetch_counts("cache-2")[0] == 0
    cluster.run_client_command("cache", "warm", "/build")
    for name in ["cache-1", "cache-2"]:
        cached_root = cluster.mount_node(name).path
        fetch_counts = get_fetch_counts(name)
        assert fetch_counts[0] >= 5_050_000
        assert all((cached_root / path).read_bytes() == files[path] for path in files)
        assert get_fetch_counts(name) == fetch_counts

    cluster.stop_node("cache-2")
    for arguments, expected_message in [
        (["/absent", "--node", "cache-1"], "No such file"),
        (["/build", "--node", "master-1"], "is not a cache"),
        (["/build"], "cannot warm /build in cache-2"),
    ]:
        result = cluster.run_client_command("cache", "warm", *arguments, check=False)
        assert result.returncode == 1
        assert expected_message in result.stderr


def test_cache_serves_warm_snapshots_without_its_upstream(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=1)
    root = cluster.mount_node().path
    files = {f"{name}/{index}": os.urandom(5000) for name in ["old", "new"] for index in range(200)}
    for path, contents in files.items():
        (root / path).parent.mkdir(exist_ok=True)
        (root / path).write_bytes(contents)
    cluster.run_client_command("snapshot", "create", "monday")
    for index in range(0, 200, 2):
        (root / f"old/{index}").unlink()
        (root / f"old/{index + 1}").write_bytes(b"changed")

    cluster.run_client_command("cache", "warm", "/new")
    output = cluster.run_client_command("cache", "warm", "/.snapshots/monday").stdout
    assert output.startswith("cache-1: warmed: 400 files")
    snapshot = cluster.mount_node("cache-1").path / ".snapshots/monday"
    cluster.kill_nodes(*cluster.get_node_names("master"))
    assert sorted(os.listdir(snapshot / "old")) == sorted(str(index) for index in range(200))
    assert all((snapshot / path).read_bytes() == files[path] for path in files)


def test_warm_fails_unless_all_chunks_are_stored(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=1, cache_size="32MiB")
    root = cluster.mount_node().path
    (root / "small").write_bytes(os.urandom(4 << 20))
    (root / "large").write_bytes(os.urandom(40 << 20))
    cluster.run_client_command("cache", "warm", "/small")
    for _ in range(2):  # The second finds the chunks in memory.
        result = cluster.run_client_command("cache", "warm", "/large", check=False)
        assert result.returncode == 1
        assert "cache_size" in result.stderr
    assert "warmed" in cluster.run_client_command("cache", "warm", "/small").stdout


def test_warm_fails_while_the_disk_stalls(cluster: Cluster, disks: dict[str, LoopDisk]) -> None:
    size = 80 << 20
    (cluster.mount_node().path / "file").write_bytes(os.urandom(size))
    with disks["cache-1"].stall_writes():
        result = cluster.run_client_command("cache", "warm", "/file", check=False)
    assert "too slow" in result.stderr
    cluster.run_client_command("cache", "warm", "/file")
    assert cluster.get_statuses()["cache-1"].metrics["chunk_disk_cache_bytes"] >= size
