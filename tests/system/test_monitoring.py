"""The metrics, the health endpoint and the status page."""

import contextlib
import errno
import http.client
import http.server
import json
import os
import re
import threading
from pathlib import Path

from harness import REPOSITORY_ROOT, Cluster, ClusterFactory, run_command, wait_until
from mount_support import open_descriptor, sum_metrics


def fetch_path(cluster: Cluster, node_name: str, path: str) -> tuple[int, str]:
    address = cluster.get_statuses()[node_name].http_address
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def test_masters_export_every_metric_that_the_alerts_use(cluster: Cluster) -> None:
    _, text = fetch_path(cluster, "master-1", "/metrics")
    exported_names = re.findall(r'^(\w+)\{node="master-1",role="master"\} \S+$', text, re.MULTILINE)
    alerts = (REPOSITORY_ROOT / "packaging/alerts.yml").read_text()
    assert set(re.findall(r"quorumfs_\w+", alerts)) <= set(exported_names)
    assert len(exported_names) == len(set(exported_names))


def test_nodes_count_requests_by_kind(cluster: Cluster) -> None:
    assert sum_metrics(cluster, "mutations_create_snapshot_total") == 0
    cluster.run_client_command("snapshot", "create", "first")
    cluster.run_client_command("snapshot", "list")
    assert sum_metrics(cluster, "mutations_create_snapshot_total") > 0
    assert sum_metrics(cluster, "queries_list_snapshots_total") > 0
    assert sum_metrics(cluster, "mutations_delete_snapshot_total") == 0
    assert sum_metrics(cluster, "messages_mutate_total") > 0
    for node in cluster.get_statuses().values():
        assert node.metrics["messages_get_status_total"] > 0


def test_health_endpoint_fails_without_a_quorum(cluster: Cluster) -> None:
    assert fetch_path(cluster, "master-1", "/health") == (200, "serving\n")
    cluster.kill_nodes("master-3", "master-4", "master-5")
    wait_until(lambda: fetch_path(cluster, "master-1", "/health")[0] == 503, "/health fails")


def test_writes_to_a_full_volume_count_as_errors(start_cluster: ClusterFactory) -> None:
    capacity = 4 * 2**20
    cluster = start_cluster(capacity=capacity)
    root = cluster.mount_node().path
    refused_count = 0
    with open_descriptor(root / "file") as descriptor:
        for _ in range(40):
            try:
                os.write(descriptor, os.urandom(2**19))
            except OSError as error:
                assert error.errno == errno.ENOSPC
                refused_count += 1
    assert sum_metrics(cluster, "mutation_errors_total") >= refused_count > 30
    assert sum_metrics(cluster, "written_bytes_total") <= 2 * capacity  # Allows for hedging.

    def get_fill_ratio() -> float:
        metrics = cluster.get_statuses()["master-1"].metrics
        return metrics["volume_used_bytes"] / metrics["volume_capacity_bytes"]

    wait_until(lambda: get_fill_ratio() > 0.85, "the metrics show a full volume")


def test_requests_without_a_quorum_count_as_errors(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster(client_timeout="2s")
    cluster.kill_nodes("master-3", "master-4", "master-5")
    served_count = sum_metrics(cluster, "mutations_total", "queries_total")
    for command in ["snapshot create a", "snapshot list"]:
        assert cluster.run_client_command(*command.split(), check=False).returncode == 1
    assert sum_metrics(cluster, "mutations_total", "queries_total") == served_count
    assert sum_metrics(cluster, "mutation_errors_total") > 0
    assert sum_metrics(cluster, "query_errors_total") > 0


def test_lag_is_unknown_without_a_quorum(cluster: Cluster) -> None:
    assert cluster.get_statuses()["slave-1"].metrics["lag_transactions"] >= 0
    cluster.kill_nodes("master-2", "master-3", "master-4", "master-5")
    wait_until(
        lambda: all(node.state != "serving" for node in cluster.get_statuses().values()),
        "no node reaches a quorum",
    )
    report = json.loads(cluster.run_client_command("status", "--json", check=False).stdout)
    assert [node["lag"] for node in report["nodes"]] == [None] * 7
    for name in ["master-1", "slave-1", "cache-1"]:
        assert "lag_transactions" not in fetch_path(cluster, name, "/metrics")[1]


def render_page(address: str, scratch_directory: Path, duration_ms: int) -> str:
    return run_command(
        "chromium",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        *"--headless --disable-gpu --disable-quic --disable-sync --no-first-run".split(),
        *"--disable-background-networking --disable-component-update --no-proxy-server".split(),
        f"--user-data-dir={scratch_directory / 'browser'}",
        f"--virtual-time-budget={duration_ms}",
        "--dump-dom",
        f"http://{address}/",
    ).stdout


def test_status_page_shows_a_dead_node(cluster: Cluster, scratch_directory: Path) -> None:
    cluster.kill_nodes("cache-1")
    address = cluster.get_statuses()["master-1"].http_address
    document = render_page(address, scratch_directory, 2500)
    for expected_text in ["Degraded: 5 of 5", "cache-1 is unreachable", "<h3>rack-3", 'd="M']:
        assert expected_text in document
    assert "as master-1 sees it" in document and 'class="stale"' not in document


def test_status_page_marks_its_data_once_its_node_is_dead(
    cluster: Cluster, scratch_directory: Path
) -> None:
    responses = {
        path: fetch_path(cluster, "master-1", path)[1].encode()
        for path in ["/", "/status_page.js", "/status.json"]
    }

    class AnswerOnceHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if body := responses.pop(self.path, None):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), AnswerOnceHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        document = render_page(f"127.0.0.1:{server.server_port}", scratch_directory, 2500)
        server.shutdown()
    for expected_text in ['<body class="stale"', "The data below is from", "<h3>rack-3"]:
        assert expected_text in document
