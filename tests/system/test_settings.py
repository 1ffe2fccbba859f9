"""A changed setting applies, or is refused with its name."""

import shutil

from harness import BINARY, Cluster, ClusterFactory, run_command, wait_until
from harness.disk import erase_disk, get_data_directory


def change_setting(cluster: Cluster, name: str, key: str, value: str) -> None:
    path = cluster.directory / "nodes" / name / "node.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith(key)]
    path.write_text("\n".join([f'{key} = "{value}"', *lines]))


def test_new_log_size_applies_at_start(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0)
    cluster.run_client_command("snapshot", "create", "kept")
    cluster.stop_node("master-1")
    change_setting(cluster, "master-1", "log_size", "8 MiB")
    cluster.start_node("master-1")
    cluster.run_client_command("status", "--wait=60s")
    assert "kept" in cluster.run_client_command("snapshot", "list").stdout
    path = get_data_directory(cluster, "master-1") / "log/entries"
    wait_until(lambda: path.stat().st_size >> 20 == 8, "the log has its new size")


def test_master_recovers_from_the_loss_of_its_log(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    cluster.run_client_command("snapshot", "create", "kept")
    cluster.wait_for_equal_digests()
    cluster.stop_node("master-1")
    change_setting(cluster, "master-1", "log_size", "8 MiB")
    shutil.rmtree(get_data_directory(cluster, "master-1") / "log")
    cluster.start_node("master-1")
    cluster.run_client_command("status", "--wait=60s")
    assert "kept" in cluster.run_client_command("snapshot", "list").stdout


def test_tree_page_size_is_refused_until_the_tree_is_removed(start_cluster: ClusterFactory) -> None:
    key, value = "tree_page_size", "8 KiB"
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    cluster.run_client_command("snapshot", "create", "kept")
    cluster.wait_for_equal_digests()
    cluster.stop_node("master-1")
    change_setting(cluster, "master-1", key, value)
    config_path = cluster.directory / "nodes/master-1/node.toml"
    result = run_command(BINARY, "serve", "--config", config_path, check=False, timeout=20)
    assert result.returncode == 1 and f"{key} is {value}, but" in result.stderr

    erase_disk(cluster, "master-1")
    cluster.start_node("master-1")
    cluster.run_client_command("status", "--wait=60s")
    assert "kept" in cluster.run_client_command("snapshot", "list").stdout


def test_cluster_up_refuses_another_setting(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0, feed_size="8MiB")
    cluster.start_all_nodes(feed_size="8MiB")
    result = cluster.run_cluster_command("up", "--feed-size=9MiB", check=False)
    assert result.returncode == 1 and "--feed-size differs" in result.stderr
