"""`quorumfs cluster`, `node` and `status`."""

import concurrent.futures
import json
import os
import random
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import pytest

from harness import BINARY, Cluster, ClusterFactory, run_command, run_quorumfs, wait_until


def test_down_keeps_the_data_and_up_restarts(cluster: Cluster) -> None:
    cluster.run_client_command("snapshot", "create", "before")
    cluster.stop_all_nodes()
    for node in cluster.get_statuses().values():
        assert (node.pid, node.state) == (None, "unreachable")
    cluster.start_all_nodes()
    assert "before" in cluster.run_client_command("snapshot", "list").stdout


def test_status_answers_within_2_seconds_while_all_nodes_are_paused(cluster: Cluster) -> None:
    for name in cluster.get_node_names():
        cluster.pause_node(name)
    result = run_command(BINARY, "cluster", "status", "--dir", cluster.directory, timeout=2)
    assert result.stdout.count("unreachable") == 7


def test_start_replaces_only_a_killed_process(cluster: Cluster) -> None:
    old_pid = cluster.get_pid("master-2")
    cluster.start_node("master-2")
    assert cluster.get_pid("master-2") == old_pid
    os.kill(old_pid, signal.SIGKILL)
    cluster.start_node("master-2")
    assert cluster.get_pid("master-2") != old_pid
    cluster.wait_until_serving()


def test_wiped_master_never_bootstraps(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=1, slaves=0, caches=0, client_timeout="2s")
    master = cluster.get_statuses()["master-1"]
    cluster.stop_all_nodes()
    shutil.rmtree(master.data_directory)
    shutil.rmtree(master.runtime_directory)
    cluster.start_node("master-1")
    wait_until(lambda: cluster.get_statuses()["master-1"].state != "unreachable", "it answers")
    assert cluster.run_client_command("snapshot", "create", "a", check=False).returncode == 1
    assert cluster.get_statuses()["master-1"].state != "serving"


def test_status_counts_the_remaining_failures(cluster: Cluster) -> None:
    def wait_for_health(level: str, tolerated_failure_count: int) -> None:
        def has_expected_health() -> bool:
            report = json.loads(cluster.run_client_command("status", "--json", check=False).stdout)
            actual = (report["health"], report["tolerated_failure_count"])
            return actual == (level, tolerated_failure_count)

        wait_until(has_expected_health, f"the cluster is {level}")

    wait_for_health("healthy", 2)
    cluster.kill_nodes("master-1", "master-2")
    wait_for_health("degraded", 0)
    cluster.kill_nodes("master-3")
    result = cluster.run_client_command("status", check=False)
    assert result.returncode == 1
    assert result.stdout.startswith("Unavailable") and "master-3 is unreachable" in result.stdout


def test_status_counts_only_voters(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    cluster.run_cluster_command("add", "master")
    # The other masters refuse it, so its addition cannot finish.
    run_quorumfs("credential", "revoke", "master-4", "--dir", cluster.directory)
    (cluster.directory / "clients/admin/credential/revoked").unlink()
    command = [str(BINARY), "node", "add", "master-4", f"--config={cluster.config_path}"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: "master-4" in cluster.run_client_command("status").stdout,
                "master-4 is a member",
            )
        finally:
            process.kill()
    cluster.kill_nodes("master-3")
    cluster.run_client_command("snapshot", "create", "written")
    assert cluster.run_client_command("status").stdout.startswith("Degraded: 2 of 3 masters")


def test_dead_master_is_replaced(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(masters=3, slaves=0, caches=0)
    contents = random.randbytes(3_000_000)
    (cluster.mount_node().path / "file").write_bytes(contents)
    cluster.kill_nodes("master-1")
    cluster.run_client_command("node", "remove", "master-1")
    assert cluster.run_cluster_command("add", "master").stdout == "master-4\n"
    cluster.run_client_command("node", "add", "master-4", timeout=60)
    cluster.wait_for_equal_digests("master-2", "master-3", "master-4")
    assert "3 of 3 masters" in cluster.run_client_command("status").stdout

    cluster.stop_all_nodes()
    cluster.start_node("master-2")
    wait_until(lambda: cluster.get_statuses()["master-2"].state != "unreachable", "it answers")
    assert "master-4 is unreachable" in cluster.run_client_command("status", check=False).stdout
    cluster.start_all_nodes()
    cluster.kill_nodes("master-2")
    assert (cluster.mount_node("master-4").path / "file").read_bytes() == contents


def publish_files(directory: Path, stop_event: threading.Event) -> int:
    directory.mkdir()
    file_count = 0
    while not stop_event.is_set():
        contents = random.Random(file_count).randbytes(200_000 if file_count % 16 == 0 else 500)
        (directory / "staging").write_bytes(contents)
        assert (directory / "staging").rename(directory / str(file_count)).read_bytes() == contents
        file_count += 1
    assert len(os.listdir(directory)) == file_count
    return file_count


@pytest.mark.slow
def test_rolling_restart_under_load_causes_no_client_error(cluster: Cluster) -> None:
    names = ["master-1", "master-4", "slave-1", "cache-1"]
    directories = [cluster.mount_node(name, "--writable").path / name for name in names]
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
        writers = [executor.submit(publish_files, path, stop_event) for path in directories]
        try:
            for name in cluster.get_node_names() * 2:
                cluster.stop_node(name)
                cluster.start_node(name)
                cluster.run_client_command("status", "--wait", "60s")
        finally:
            stop_event.set()
        assert all(writer.result() > 0 for writer in writers)
    cluster.wait_for_equal_digests()
    cluster.run_client_command("scrub")


def test_errors_name_their_cause(cluster: Cluster, scratch_directory: Path) -> None:
    for result, expected_message in [
        (run_quorumfs("cluster", "down", "--dir", scratch_directory, check=False), "no cluster"),
        (cluster.run_cluster_command("stop", "master-9", check=False), '"master-9"'),
        (cluster.run_cluster_command("up", "--log-size=1KiB", check=False), "below the minimum"),
        (cluster.run_client_command("node", "remove", "cache-1", check=False), "is a cache"),
        (cluster.run_client_command("snapshot", "delete", "a", check=False), "does not exist"),
    ]:
        assert result.returncode != 0 and expected_message in result.stderr
